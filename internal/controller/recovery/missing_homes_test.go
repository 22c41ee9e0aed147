package recovery

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func TestRebuiltRecordNamesNoCopyThatHasMovedToAnUnreadNode(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		f.moveFragment(record, 3, 13, true)
		record.Homes[3] = video.Copy{Fragment: 3}
		f.setDownNodes(13, 13)
		for _, restored := range [][]byte{nil, backup} {
			f.recoverCatalog(restored)
			require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
		}
	})
}

func TestRebuiltRecordNamesNoSourceOfAMoveBetweenUnreadNodes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		for _, move := range []video.Copy{{Fragment: 3, Node: 13}, {Fragment: 4, Node: 15}, {Fragment: 3, Node: 14}} {
			f.moveFragment(record, move.Fragment, move.Node, true)
			require.Empty(f, PublishMoves(f.Context(), f.pollFleet(), []*video.Record{record}))
		}
		markerCount := 0
		log := markerlog.New(f.nodes[1].directory)
		require.NoError(f, log.Compact(f.Context(), time.Now(), func(*video.Marker) bool { markerCount++; return false }))
		require.Equal(f, 2, markerCount, "a home keeps the markers of the commit and of the last move")
		f.setDownNodes(13, 14)
		for _, restored := range [][]byte{nil, backup} {
			f.recoverCatalog(restored)
			require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
		}
		f.setDownNodes(1, 10)
		require.True(f, PublishMoves(f.Context(), f.pollFleet(), []*video.Record{record})[record.Version])
	})
}

func TestRecordKeepsTheMissingHomesWithoutWhichItIsUnreadable(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		for _, home := range record.Homes[:video.ParityFragments+1] {
			f.nodes[home.Node].files.Delete(home.Key(record.Version))
		}
		f.recoverCatalog(f.writeBackup())
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
	})
}

// addExtraCopies stores and commits copies of record.
func (f *fixture) addExtraCopies(record *video.Record, copies ...video.Copy) {
	leadership := f.electController()
	for _, extra := range copies {
		f.nodes[extra.Node].files.Store(extra.Key(record.Version), true)
		for _, kind := range []catalog.EditKind{catalog.BeginCopy, catalog.CommitExtra} {
			_, results, err := leadership.EditPlacement(f.Context(), record.Reference(), []catalog.Edit{{Kind: kind, Copy: extra}}, 0)
			require.NoError(f, errors.Join(append(results, err)...))
		}
	}
}

// newExtraCopies returns a read replica, a whole copy and a partial copy on node.
func newExtraCopies(node video.NodeID) []video.Copy {
	objects := video.ObjectRange{Count: 2}
	return []video.Copy{
		{Node: node, Fragment: video.ReplicaFragment, ID: video.NewCopyID(), Range: objects, Objects: video.NewObjectSet(objects)},
		{Node: node, Fragment: 1, ID: video.NewCopyID()},
		{Node: node, Fragment: 2, ID: video.NewCopyID(), Range: objects},
	}
}

func (f *fixture) deleteFiles(record *video.Record, copies []video.Copy) {
	for _, deleted := range copies {
		f.nodes[deleted.Node].files.Delete(deleted.Key(record.Version))
	}
}

func TestRestoredRecordNamesNoDeletedExtraCopy(t *testing.T) {
	t.Parallel()
	const intactNode, unreadNode, partlyReadNode, emptiedNode = 13, 14, 15, 16
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		retained, current := f.uploadVideo("pilot", 1, 0), f.uploadVideo("pilot", 1, 0)
		remainingCopies := map[*video.Record][]video.Copy{
			retained: newExtraCopies(intactNode),
			current:  newExtraCopies(intactNode),
		}
		remainingCopies[f.uploadVideo("finale", 1, 0)] = nil
		deleted := slices.Concat(newExtraCopies(emptiedNode), newExtraCopies(unreadNode), newExtraCopies(partlyReadNode))
		for record, remaining := range remainingCopies {
			f.addExtraCopies(record, slices.Concat(deleted, remaining)...)
		}
		backup := f.writeBackup()
		for record := range remainingCopies {
			f.deleteFiles(record, deleted)
		}
		f.nodes[partlyReadNode].hasFailedDisk.Store(true)
		f.setDownNodes(unreadNode, unreadNode)
		f.recoverCatalog(backup)
		for record, remaining := range remainingCopies {
			placement, err := f.catalog.GetVersion(f.Context(), record.Reference())
			require.NoError(f, err)
			require.ElementsMatch(f, remaining, placement.Extras)
			require.Equal(f, record.Homes, placement.Homes)
		}
		recovered := f.requireCurrent(current)
		f.recoverCatalog(f.writeBackup())
		require.Equal(f, recovered, f.requireCurrent(current), "a pass must be idempotent")
	})
}

func TestUnreadableRecordKeepsItsMissingExtraCopies(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record, extras := f.uploadVideo("pilot", 1, 0), newExtraCopies(13)
		f.addExtraCopies(record, extras...)
		f.deleteFiles(record, slices.Concat(extras, record.Homes[:video.ParityFragments+1]))
		f.recoverCatalog(f.writeBackup())
		require.ElementsMatch(f, extras, f.requireCurrent(record).Extras)
	})
}
