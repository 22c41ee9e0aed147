package markerlog

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestDirectoryIsSyncedAfterEachChangeOfTheEntry(t *testing.T) {
	directory := t.TempDir()
	var log *Log
	var syncCount int
	var syncErr error
	openLog := func() {
		log = New(directory)
		log.syncDirectory = func() error { syncCount++; return syncErr }
	}
	requireSyncCount := func(expected int, event string) {
		group, err := log.Append(t.Context(), []video.Marker{{VideoID: "a"}})
		require.NoError(t, err)
		require.Equal(t, syncErr, log.Sync(t.Context(), group, func(sync func()) error { sync(); return nil }), event)
		require.Equal(t, expected, syncCount, event)
	}
	openLog()
	requireSyncCount(1, "creation")
	requireSyncCount(1, "append")
	require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool { return false }))
	requireSyncCount(2, "compaction")
	require.NoError(t, os.Remove(log.path))
	requireSyncCount(3, "new disk")
	openLog()
	syncErr = syscall.EIO
	requireSyncCount(4, "restart")
	syncErr = nil
	requireSyncCount(5, "failed sync")
}
