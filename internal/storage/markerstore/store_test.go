package markerstore

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func newStoreWithTwoDisks(t *testing.T) *Store {
	return New(Config{
		Directories: []string{t.TempDir(), t.TempDir()}, Now: time.Now, Logger: slog.Default(),
		LocateCopy:     func(video.CopyKey) (int, bool) { return 0, false },
		GetDiskStates:  func() []api.DiskState { return []api.DiskState{api.DiskHealthy, api.DiskHealthy} },
		GetIncarnation: func() uint64 { return 0 },
		ScheduleSync:   func(context.Context, int, func()) error { return nil },
	})
}

func TestWriteFailsUnlessItsMarkersAreSynced(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	store.config.ScheduleSync = func(_ context.Context, diskIndex int, sync func()) error {
		defer sync()
		return os.RemoveAll(store.config.Directories[diskIndex])
	}
	_, err := store.WriteMarkers(t.Context(), &control.WriteMarkersRequest{Markers: []video.Marker{{VideoID: "pilot"}}})
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestReplacedDiskIsNewUntilItsMarkersArePublished(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	writeRoster := func(awaitsMarkers bool) {
		_, err := store.WriteRoster(t.Context(), &cluster.Roster{Names: map[video.NodeID]string{1: "storage-1"}, LastNodeID: 1, AwaitsMarkers: awaitsMarkers})
		require.NoError(t, err)
	}
	hasNewDisk := func() bool { return new(store.readRoster()).IsOfNewDisk() }
	writeRoster(false)
	writeRoster(true)
	require.False(t, hasNewDisk())
	require.NoError(t, os.Remove(filepath.Join(store.config.Directories[0], "roster")))
	require.True(t, hasNewDisk())
	writeRoster(true)
	require.True(t, hasNewDisk())
	writeRoster(false)
	require.False(t, hasNewDisk())
}
