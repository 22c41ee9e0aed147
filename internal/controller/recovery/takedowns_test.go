package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestSnapshotOfAnUnfinishedRebuildDeletesNoLaterUpload(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		deleted := f.uploadVideo("pilot", 1, 0)
		store := f.startEmptyCatalog()
		f.catalog = store.ConnectExternal()
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		f.registerNodes()
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrNotFound)
		snapshot := store.GetHistory()
		require.Nil(f, f.runRebuilder())
		later := f.uploadVideo("pilot", 1, 0)
		store.Reset(snapshot)
		require.Nil(f, f.runRebuilder())
		f.requireCurrent(later)
		f.requireRevoked(deleted)
	})
}

func TestDeleteBetweenTwoLossesSurvivesAStepOfTheClustersTime(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		for _, id := range []string{"before-any-rebuild", "after-a-rebuild"} {
			f.catalog.SetClock(func() time.Time { return time.Now().Add(time.Hour) })
			f.uploadVideo(id, 1, time.Hour)
			time.Sleep(time.Minute)
			f.replaceCatalog(nil)
			require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), id), catalog.ErrNotFound)
			for range 2 {
				f.recoverWithoutNodes(0, 0)
				require.Equal(f, "absent", f.describeVideo(id))
			}
			later := f.uploadVideo(id, 1, 0)
			f.recoverWithoutNodes(0, 0)
			f.requireCurrent(later)
		}
	})
}

func TestUnreadTakedownOfAHigherIncarnationDeletesNoLaterUpload(t *testing.T) {
	for markedCount, expected := range map[video.NodeID]error{4: catalog.ErrTooFewMarkers, 5: catalog.ErrNotFound} {
		t.Run(fmt.Sprint(markedCount), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				f.setDownNodes(markedCount+1, nodeCount)
				require.NoError(f, f.catalog.BeginIncarnationAfter(f.Context(), uint64(time.Now().Add(25*time.Hour).Unix())))
				f.attachGateway()
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), expected)
				if markedCount == 4 {
					f.recoverWithoutNodes(1, markedCount)
				} else {
					f.recoverWithLostNodes(markedCount)
				}
				later := f.uploadVideo("pilot", 1, 0)
				f.recoverWithoutNodes(0, 0)
				f.requireCurrent(later)
			})
		})
	}
}

func TestAppliedTakedownDeletesNoLaterUploadAfterTheLossOfAllRosters(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.replaceCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrNotFound)
		require.Nil(f, f.runRebuilder())
		later := f.uploadVideo("pilot", 1, 0)
		for _, node := range f.nodes {
			require.NoError(f, os.Remove(filepath.Join(node.directory, "roster")))
		}
		f.recoverWithoutNodes(0, 0)
		f.requireCurrent(later)
	})
}
