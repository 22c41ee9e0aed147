package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// moveFragment changes record and the nodes, but not the catalog.
func (f *fixture) moveFragment(record *video.Record, fragment uint8, node video.NodeID, deletesSource bool) video.Copy {
	target, source := video.Copy{Node: node, Fragment: fragment, ID: video.NewCopyID()}, record.Homes[fragment]
	f.nodes[node].files.Store(target.Key(record.Version), true)
	f.nodes[node].MarkPulledCopy(f.Context(), &control.PullRequest{Placement: video.Placement{Record: *record}, Target: target})
	if deletesSource {
		f.nodes[source.Node].files.Delete(source.Key(record.Version))
	}
	record.Homes[fragment] = target
	record.Generation++
	return target
}

func TestRebuildRecoversLostMovesAndRetiresNothing(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		backup, backedUp := f.writeBackup(), record.Homes
		for fragment := range uint8(video.ParityFragments + 1) {
			f.moveFragment(record, fragment, 13+video.NodeID(fragment), true)
		}
		f.moveFragment(record, 0, 18, false) // a second move
		f.moveFragment(record, 5, 1, true)   // to the recorded node of fragment 0
		f.moveFragment(record, 6, 7, false)  // a repair on the same node
		for _, restored := range [][]byte{nil, backup} {
			f.recoverCatalog(restored)
			require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
		}
		recovered := f.requireCurrent(record)
		f.recoverCatalog(f.writeBackup())
		require.Equal(f, recovered, f.requireCurrent(record), "a pass must be idempotent")

		f.setDownNodes(3, 3)
		f.nodes[14].isDown.Store(true)
		f.recoverCatalog(backup)
		require.NotEqual(f, backedUp[1], record.Homes[1])
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes, "a later marker's record names the copy on the unread node 14")
		require.NoError(f, f.catalog.ScanRetirements(f.Context(), f.catalog.GetShardIndex(record.ID), func(retirement catalog.StoredRetirement) error {
			require.Empty(f, retirement.Copies)
			return nil
		}))
	})
}

func TestRebuildReferencesNoCopyThatMayBeDeleted(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		ctx, record := f.Context(), f.uploadVideo("pilot", 1, 0)
		expected := record.Homes
		record.Generation += 10
		applyEdit := func(kind catalog.EditKind, target video.Copy) error {
			_, results, err := f.electController().EditPlacement(ctx, record.Reference(), []catalog.Edit{{Kind: kind, Home: expected[target.Fragment], Copy: target}}, time.Hour)
			return errors.Join(append(results, err)...)
		}
		retired := f.moveFragment(record, 0, 13, false)
		require.NoError(f, applyEdit(catalog.RetireUnreferenced, retired))
		f.recoverCatalog(f.writeBackup())
		require.Equal(f, expected, f.requireCurrent(record).Homes)

		intended, unreferenced := f.moveFragment(record, 1, 14, true), f.moveFragment(record, 2, 15, true)
		require.NoError(f, applyEdit(catalog.BeginCopy, intended))
		require.NoError(f, f.catalog.BeginIncarnation(ctx))
		require.ErrorIs(f, applyEdit(catalog.RetireUnreferenced, unreferenced), registry.ErrRebuilding)
		require.Nil(f, f.runRebuilder())
		require.ErrorIs(f, applyEdit(catalog.RetireUnreferenced, unreferenced), catalog.ErrEditConflict)
		require.NoError(f, f.electController().AbortCopy(ctx, catalog.CopyIntent{Reference: record.Reference(), Copy: intended}))
		expected[1], expected[2] = intended, unreferenced

		shardIndex := f.catalog.GetShardIndex(record.ID)
		require.NoError(f, f.electController().ResumeDeletion(ctx, shardIndex))
		f.moveFragment(record, 3, 16, true)
		require.Nil(f, f.runRebuilder())
		require.Equal(f, expected, f.requireCurrent(record).Homes, "no pass may run once deletion has resumed")
		var retiredCopies []video.Copy
		require.NoError(f, f.catalog.ScanRetirements(ctx, shardIndex, func(retirement catalog.StoredRetirement) error {
			retiredCopies = append(retiredCopies, retirement.Copies...)
			return nil
		}))
		require.Equal(f, []video.Copy{retired}, retiredCopies)
	})
}

func TestRebuildDoesNotReduceTheAvailableHomes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		backup, expected := f.writeBackup(), record.Homes
		f.moveFragment(record, 0, 13, false)
		f.moveFragment(record, 1, 1, false)
		f.setDownNodes(13, 13)
		f.recoverCatalog(backup)
		require.Equal(f, expected, f.requireCurrent(record).Homes)
	})
}

func TestChosenHomesAreOnDistinctNodes(t *testing.T) {
	t.Parallel()
	recorded := catalogtest.NewRecord("pilot", 1).Homes
	moved, extra := video.Copy{Node: 2, Fragment: 0, ID: 7}, video.Copy{Node: 3, Fragment: 1, ID: 9}
	expected := recorded
	expected[0], expected[1] = moved, video.Copy{Fragment: 1}
	require.Equal(t, expected, chooseHomes(recorded[:], append(recorded[2:10:10], extra, moved)))
}

func TestLatestCopyGivesWayToATwelfthHome(t *testing.T) {
	t.Parallel()
	expected := catalogtest.NewRecord("pilot", 1).Homes
	latest := []video.Copy{{Node: 2, Fragment: 0, ID: 7}, {Node: 1, Fragment: 2, ID: 8}}
	require.Equal(t, expected, chooseHomes(nil, append(latest, expected[:]...)))
}
