package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// recoverWithLostNodes rebuilds an empty catalog after nodes 1 to last are declared lost. They return afterwards.
func (f *fixture) recoverWithLostNodes(last video.NodeID) {
	f.setDownNodes(1, last)
	f.replaceCatalog(nil)
	require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
	require.Nil(f, f.runRebuilder())
	f.setDownNodes(0, 0)
	f.registerNodes()
}

func TestVersionOfReturnedLostNodesStaysRetained(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.recoverWithLostNodes(12)
		later := f.uploadVideo("pilot", 13, 0)
		f.salvageAll()
		require.Len(f, f.listVersions(), 2)
		for _, lastUnread := range []video.NodeID{16, 4, 0} {
			f.recoverWithoutNodes(1, lastUnread)
			f.requireCurrent(later)
			require.Len(f, f.listVersions(), 2)
		}
		f.deleteVideo("pilot")
		f.recoverWithoutNodes(0, 0)
		require.Empty(f, f.listVersions())
	})
}

func (f *fixture) rebuildRunningCatalog() {
	require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
	require.Nil(f, f.runRebuilder())
}

func TestVersionsOfReturnedLostNodesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(13, nodeCount)
		first := f.uploadVideo("pilot", 1, 0)
		var expected []video.Version
		for range 5 {
			expected = append(expected, f.uploadVideo("pilot", 1, 0).Version)
		}
		_, _, err := f.catalog.RollBack(f.Context(), first.Reference(), video.Precondition{}, time.Hour)
		require.NoError(f, err)
		f.recoverWithLostNodes(12)
		expected = append(expected, first.Version, f.uploadVideo("pilot", 13, 0).Version)
		f.uploadVideo("pilot", 13, 0)
		for _, rebuildCatalog := range []func(){f.salvageAll, f.rebuildRunningCatalog, func() { f.recoverWithoutNodes(0, 0) }} {
			rebuildCatalog()
			_, retained, err := f.catalog.ListVersions(f.Context(), "pilot")
			require.NoError(f, err)
			var actual []video.Version
			for _, record := range slices.Backward(retained) {
				actual = append(actual, record.Version)
			}
			require.Equal(f, expected, actual)
		}
	})
}

func TestVersionOfReturnedLostNodesSurvivesABackupFromBeforeTheirLoss(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		backup := f.writeBackup()
		f.recoverWithLostNodes(12)
		later := f.uploadVideo("pilot", 13, 0)
		f.salvageAll()
		f.recoverCatalog(backup)
		f.requireCurrent(later)
		require.Len(f, f.listVersions(), 2)
	})
}

// A gateway that is cut off with the lost nodes could still start the first version.
func TestUploadIsRefusedWhileLostNodesMayFormAQuorum(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		const lostCount = nodeCount - markers.MaxUnreadNodes
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.setDownNodes(1, lostCount)
		f.replaceCatalog(nil)
		require.NoError(f, f.catalog.DeclareNodesLost(f.Context(), f.runRebuilder().AwaitedNodes))
		require.Nil(f, f.runRebuilder())
		record := catalogtest.NewRecord("pilot", lostCount+1)
		require.ErrorContains(f, catalogtest.Commit(f.Context(), f.catalog, record), "accepts no new version")
		require.Equal(f, "absent", f.describeVideo("pilot"))
		time.Sleep(markers.RetirementDelay)
		require.NoError(f, f.catalog.BeginUpload(f.Context(), record.Reference(), record.Homes[:]))
	})
}

func TestWriteAfterARebuildReloadsAnOutdatedRegistry(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		f.recoverCatalog(nil)
		writer := markers.Attach(f.catalog, f.network.NewClient())
		writer.SetNodes(f.registered[:markers.MaxUnreadNodes])
		f.catalog.SetNodeRefresher(f.catalog.NewNodeWatcher(writer.SetNodes).Refresh)
		f.deleteVideo("pilot")
		require.Equal(f, "absent", f.describeVideo("pilot"))
	})
}
