package fragmentstore_test

import (
	"context"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestSlowListingAnswersFromTheIndexAndReportsALossLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, written := faultfs.New(), newWholeCopy()
		config := newConfig(fileSystem)
		config.ScheduleMetadataRead = func(_ context.Context, _ int, _ bool, read func()) error {
			time.Sleep(time.Minute)
			read()
			return nil
		}
		store, err := fragmentstore.Open(config)
		require.NoError(t, err)
		defer store.Close()
		require.NoError(t, written.writeTo(store))
		require.NoError(t, fileSystem.Remove(listFiles(t, fileSystem, dataDirectory, written.Key.String())[0]))
		before := store.GetStatus()

		keys, _, err := store.ListCopies(t.Context())
		require.NoError(t, err)
		require.Equal(t, []video.CopyKey{written.Key}, keys)
		time.Sleep(time.Minute)
		after := store.GetStatus()
		require.Zero(t, after.CopyCount)
		require.NotEqual(t, before.InventoryID, after.InventoryID)
		require.NoError(t, after.Disks[0].Error)
	})
}

func TestReadsDoNotWriteTheAccessTime(t *testing.T) {
	directory, written := t.TempDir(), newWholeCopy()
	store := openStore(t, fragmentstore.OSFileSystem{}, directory)
	require.NoError(t, written.writeTo(store))
	path := listFiles(t, fragmentstore.OSFileSystem{}, directory, written.Key.String())[0]
	require.NoError(t, os.Chtimes(path, time.Unix(1000, 0), time.Time{}))
	require.NoError(t, written.compareWith(store))
	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.EqualValues(t, 1000, status.Atim.Sec)
}

func TestScrubResumesAtItsCursorAfterARestart(t *testing.T) {
	fileSystem, keys := faultfs.New(), make([]video.CopyKey, 1000)
	for index := range keys {
		keys[index].Version = video.NewVersion()
	}
	first := openStore(t, fileSystem)
	order := first.OrderForScrub(0, keys)
	require.NoError(t, first.SaveScrubCursor(0, order[300]))
	require.NoError(t, first.Close())
	require.Equal(t, slices.Concat(order[300:], order[:300]), openStore(t, fileSystem).OrderForScrub(0, keys))
}
