package recovery

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// recoverWithoutNodes rebuilds an empty catalog while the nodes first to last are down.
func (f *fixture) recoverWithoutNodes(first, last video.NodeID) {
	f.setDownNodes(first, last)
	time.Sleep(time.Second)
	f.recoverCatalog(nil)
	f.setDownNodes(0, 0)
	f.registerNodes()
}

// describeVideo returns the current version and its public files.
func (f *fixture) describeVideo(id string) string {
	placement, err := f.catalog.GetVideo(f.Context(), id)
	if errors.Is(err, kv.ErrNotFound) {
		return "absent"
	}
	require.NoError(f, err)
	return fmt.Sprint(placement.Version, f.getPatterns(&placement.Record))
}

func TestFirstRebuildDecidesAFailedWrite(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]func(*fixture) error{
		"upload": func(f *fixture) error {
			return catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", 1)))
		},
		"delete": func(f *fixture) error { return f.catalog.DeleteVideo(f.Context(), "pilot") },
		"public files": func(f *fixture) error {
			return f.catalog.SetPublicPatterns(f.Context(), "pilot", video.Precondition{}, []string{"poster.jpg"})
		},
	} {
		for _, unreadCounts := range [][2]video.NodeID{{4, 0}, {0, 4}} {
			t.Run(fmt.Sprint(name, unreadCounts), func(t *testing.T) {
				runWithFixture(t, func(f *fixture) {
					f.publishMarkers()
					f.uploadVideo("pilot", 1, 0)
					before := f.describeVideo("pilot")
					f.setDownNodes(5, nodeCount)
					require.ErrorIs(f, write(f), catalog.ErrTooFewMarkers)
					f.recoverWithoutNodes(1, unreadCounts[0])
					expected := f.describeVideo("pilot")
					require.Equal(f, unreadCounts[0] > 0, expected == before)
					f.recoverWithoutNodes(1, unreadCounts[1])
					require.Equal(f, expected, f.describeVideo("pilot"))
				})
			})
		}
	}
}

func TestDiscardingEveryLogInTurnLosesNoAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		kept, deleted := f.uploadVideo("kept", 1, 0), f.uploadVideo("deleted", 1, 0)
		f.setDownNodes(6, nodeCount)
		f.setPatterns(kept, "poster.jpg")
		f.deleteVideo(deleted.ID)
		for first := video.NodeID(1); first <= nodeCount; first += 4 {
			f.recoverWithoutNodes(first, first+3)
			require.Equal(f, kept.Homes, f.requireCurrent(kept).Homes)
			require.Equal(f, []string{"poster.jpg"}, f.getPatterns(kept))
			f.requireRevoked(deleted)
		}
	})
}

func TestRebuildReplacesTheDiscardedMarkersOfHomes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		kept := f.uploadVideo("kept", 1, 0)
		f.recoverWithoutNodes(1, 4)
		f.recoverWithoutNodes(0, 0)
		state, err := f.catalog.GetRebuildState(f.Context())
		require.NoError(f, err)
		for _, home := range kept.Homes {
			list, err := f.nodes[home.Node].ListMarkers(f.Context(), &control.ListMarkersRequest{PartitionCount: 1, DiscardedLogs: state.DiscardedLogs.SelectNode(home.Node)})
			require.NoError(f, err)
			evidence := evidenceSet{}
			for index := range list.Stored {
				evidence.addMarker(home.Node, &list.Stored[index], true)
			}
			require.NotNil(f, evidence[kept.ID].versions[kept.Version].record, "node %d has no marker that never expires", home.Node)
		}
	})
}

func TestIncarnationsIncreaseWhateverTheOperatorsClockSays(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(1, 4)
		require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(25*time.Hour).Unix())))
		require.Nil(f, f.runRebuilder())
		f.setDownNodes(0, 0)
		f.recoverCatalog(nil)
		f.attachGateway()
		record := f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(6, nodeCount)
		f.deleteVideo("pilot")
		f.setDownNodes(5, 5)
		f.recoverCatalog(nil)
		f.requireRevoked(record)
	})
}

func TestUnreadTakedownDeletesNoLaterUploadWhateverItsOrderIs(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(5, nodeCount)
		f.replaceCatalog(nil)
		f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.recoverWithoutNodes(1, 4)
		record := f.uploadVideo("pilot", 1, 0)
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(record)
	})
}

func TestHidingInAnIncarnationFromAWrongClockIsNotDiscarded(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		record := f.uploadVideo("pilot", 1, 0)
		f.setPatterns(record, "poster.jpg")
		f.setDownNodes(1, 4)
		require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(25*time.Hour).Unix())))
		require.Nil(f, f.runRebuilder())
		f.setDownNodes(0, 0)
		f.publishMarkers()
		f.setDownNodes(6, nodeCount)
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.HideDuringRebuild(f.Context(), "pilot", []string{"poster.jpg"}))
		f.setDownNodes(5, 5)
		require.Nil(f, f.runRebuilder())
		require.False(f, f.isServed(record, "poster.jpg"))
	})
}

func TestUploadThatOnlyTheCatalogKnowsSurvivesTheNextRebuild(t *testing.T) {
	t.Parallel()
	for _, firstMarkedNode := range []video.NodeID{1, 20} { // 4 homes, and 4 other nodes
		t.Run(fmt.Sprint(firstMarkedNode), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.setDownNodes(1, nodeCount)
				for offset := range video.NodeID(4) {
					f.nodes[firstMarkedNode+offset].isDown.Store(false)
				}
				current, retained := f.storeFiles(catalogtest.NewRecord("film", 1)), f.storeFiles(catalogtest.NewRecord("pilot", 1))
				for _, record := range []*video.Record{current, retained} {
					require.NoError(f, f.catalog.BeginUpload(f.Context(), record.Reference(), record.Homes[:]))
					_, err := f.catalog.CommitUploadWithOptions(f.Context(), record, catalog.CommitOptions{PublicPatterns: []string{"poster.jpg"}})
					require.ErrorIs(f, err, catalog.ErrTooFewMarkers)
				}
				f.setDownNodes(firstMarkedNode, firstMarkedNode+3)
				f.uploadVideo("pilot", 5, 0)
				f.recoverCatalog(f.writeBackup())
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, current.Homes, f.requireCurrent(current).Homes)
				require.Equal(f, []string{"poster.jpg"}, f.getPatterns(current))
				require.Contains(f, f.listVersions(), retained.Reference())
			})
		})
	}
}
