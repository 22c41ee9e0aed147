package fragmentstore_test

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestKeepFilesOpenOpensEveryFileAndYieldsTheDiskAfterEachSeek(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, sliceCount := &seekingFileSystem{FileSystem: faultfs.New()}, 0
		config := newConfig(fileSystem)
		config.ScheduleMetadataRead = func(_ context.Context, _ int, _ bool, read func()) error {
			sliceCount++
			read()
			return nil
		}
		store, err := fragmentstore.Open(config)
		require.NoError(t, err)
		defer store.Close()
		for range 5 {
			require.NoError(t, newWholeCopy().writeTo(store))
		}
		fileSystem.openedPaths = nil
		require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
		require.ElementsMatch(t, listFiles(t, fileSystem, dataDirectory, ""), fileSystem.openedPaths)
		require.GreaterOrEqual(t, sliceCount, 5)
		require.Equal(t, config.MaxOpenFiles, store.GetStatus().OpenFileCount)
	})
}

// seekingFileSystem makes each open take the time of a seek.
type seekingFileSystem struct {
	fragmentstore.FileSystem
	openedPaths []string
}

func (f *seekingFileSystem) Open(path string) (fragmentstore.File, error) {
	time.Sleep(12 * time.Millisecond)
	f.openedPaths = append(f.openedPaths, path)
	return f.FileSystem.Open(path)
}

func makeFilesIdle(store *fragmentstore.Store) {
	for range 10 {
		store.CloseStaleFiles(0)
	}
}

func isOpenedByRead(t *testing.T, store *fragmentstore.Store, written *testCopy) bool {
	t.Helper()
	_, usage, err := store.ReadRange(fragmentstore.Range{Key: written.Key, Length: len(written.blocks[0]), VideoIDLength: uint8(len(written.VideoID))})
	require.NoError(t, err)
	return usage.IsOpened
}

func TestIdleFilesStayOpenOnlyAfterKeepFilesOpen(t *testing.T) {
	store, early, late := openStore(t, fragmentstore.OSFileSystem{}, t.TempDir()), newWholeCopy(), newWholeCopy()
	require.NoError(t, early.writeTo(store))
	require.True(t, isOpenedByRead(t, store, early))
	makeFilesIdle(store)
	require.Zero(t, store.GetStatus().OpenFileCount)

	require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
	require.NoError(t, late.writeTo(store))
	for range 2 {
		require.False(t, isOpenedByRead(t, store, early))
		require.False(t, isOpenedByRead(t, store, late))
		require.NoError(t, early.verifyIn(store))
		makeFilesIdle(store)
	}
	require.NoError(t, late.deleteFrom(store))
	require.ErrorIs(t, late.compareWith(store), fragmentstore.ErrNotFound)
	require.Equal(t, 1, store.GetStatus().OpenFileCount)
}

func TestChangesToIdleFilesAreNoticed(t *testing.T) {
	root := t.TempDir()
	store := openStore(t, fragmentstore.OSFileSystem{}, root)
	require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
	removed, replaced, unread := newWholeCopy(), newWholeCopy(), newWholeCopy()
	paths := writeAndReadCopies(t, store, root, removed, replaced, unread)
	makeFilesIdle(store)
	require.NoError(t, os.Rename(paths[removed], paths[replaced]))
	require.NoError(t, os.Remove(paths[unread]))
	require.ErrorIs(t, removed.compareWith(store), fragmentstore.ErrNotFound)
	require.ErrorIs(t, replaced.compareWith(store), fragmentstore.ErrDamaged)

	require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
	_, isIndexed := store.Locate(unread.Key)
	require.False(t, isIndexed)
}

func TestFilesInUseDisplaceIdleFiles(t *testing.T) {
	store, copies := openStore(t, fragmentstore.OSFileSystem{}, t.TempDir()), make([]*testCopy, 8)
	require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
	for index := range copies {
		copies[index] = newWholeCopy()
		require.NoError(t, copies[index].writeTo(store))
	}
	for _, isFirstRead := range []bool{true, false} {
		for _, written := range copies[4:] { // MaxOpenFiles is 4.
			require.Equal(t, isFirstRead, isOpenedByRead(t, store, written))
		}
		require.NoError(t, store.KeepFilesOpen(t.Context(), 0))
		require.Equal(t, 4, store.GetStatus().OpenFileCount)
	}
}
