package fragmentstore_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// hangCalls blocks the calls on paths with prefix until resume is called.
func hangCalls(t *testing.T, fileSystem *faultfs.FileSystem, prefix string) (resume func()) {
	resumed := make(chan struct{})
	fileSystem.SetHook(func(_, path string) error {
		if strings.HasPrefix(path, prefix) {
			<-resumed
		}
		return nil
	})
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(resume)
	return resume
}

// fillTwoDisks writes copies until both disks of store have at least two.
func fillTwoDisks(t *testing.T, store *fragmentstore.Store) (copies [2][]*testCopy, keys [2][]video.CopyKey) {
	for min(len(keys[0]), len(keys[1])) < 2 {
		written := newWholeCopy()
		require.NoError(t, written.writeTo(store))
		diskIndex, _ := store.Locate(written.Key)
		copies[diskIndex], keys[diskIndex] = append(copies[diskIndex], written), append(keys[diskIndex], written.Key)
	}
	return copies, keys
}

func requireDiskStates(t *testing.T, store *fragmentstore.Store, expected ...api.DiskState) {
	t.Helper()
	for index, disk := range store.GetStatus().Disks {
		require.Equal(t, expected[index], disk.State, "disk %d: %v", index, disk.Error)
	}
}

func TestHungDiskBlocksNoInventoryOrDeletionAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.New()
		store := openStore(t, fileSystem, "/a", "/b")
		copies, keys := fillTwoDisks(t, store)
		resume := hangCalls(t, fileSystem, "/a")

		listed, _, err := store.ListCopies(t.Context())
		require.NoError(t, err)
		require.Len(t, listed, len(keys[0])+len(keys[1]))
		requireDiskStates(t, store, api.DiskHung, api.DiskHealthy)
		require.ElementsMatch(t, keys[0], store.ListUnavailableCopies()[0])
		require.NoError(t, store.Delete(t.Context(), []video.CopyKey{keys[0][0], keys[1][0]}))
		for range 20 {
			require.NoError(t, newWholeCopy().writeTo(store))
		}
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskHung, api.DiskHealthy)

		inventoryID := store.GetStatus().InventoryID
		resume()
		synctest.Wait()
		requireDiskStates(t, store, api.DiskHealthy, api.DiskHealthy)
		require.NotEqual(t, inventoryID, store.GetStatus().InventoryID)
		require.NoError(t, copies[0][1].compareWith(store))
		require.Empty(t, listFiles(t, fileSystem, "/a", keys[0][0].String()), "the deletion that the disk missed")
	})
}

func TestDiskReturnsAlthoughItsStuckCallsNeverDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, stored := faultfs.New(), newWholeCopy()
		store := openStore(t, fileSystem)
		require.NoError(t, stored.writeTo(store))
		hangCalls(t, fileSystem, listFiles(t, fileSystem, dataDirectory, "")[0])
		_, err := fragmentstore.RunOnCopy(t.Context(), store, stored.Key, func() (bool, error) { return true, stored.compareWith(store) })
		require.ErrorIs(t, err, fragmentstore.ErrDiskHung)
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskHung)

		fileSystem.SetHook(nil)
		store.ProbeDisk(0)
		time.Sleep(time.Minute)
		requireDiskStates(t, store, api.DiskHealthy)
		require.NoError(t, stored.compareWith(store))
	})
}

func TestStoreOpensWithOneHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := faultfs.New()
		copies, _ := fillTwoDisks(t, openStore(t, fileSystem, "/a", "/b"))
		resume := hangCalls(t, fileSystem, "/a")
		store := openStore(t, fileSystem, "/a", "/b")
		store.SetNodeID(3)
		requireDiskStates(t, store, api.DiskHung, api.DiskHealthy)
		require.NoError(t, copies[1][0].compareWith(store))
		resume()
		synctest.Wait()
		store.ProbeDisk(0)
		require.NoError(t, copies[0][0].compareWith(store))
	})
}

func TestReadErrorsOfAFailedDiskDamageNoCopy(t *testing.T) {
	fileSystem, stored := faultfs.New(), newWholeCopy()
	store := openStore(t, fileSystem)
	require.NoError(t, stored.writeTo(store))
	fileSystem.SetHook(func(string, string) error { return syscall.EIO })
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskFailed)
	require.ErrorIs(t, stored.compareWith(store), fragmentstore.ErrDiskFailed)
	fileSystem.SetHook(nil)
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskHealthy)
	require.Empty(t, store.ListDamaged(1))
}

func TestDiskIsReplacedWithoutReopeningTheStore(t *testing.T) {
	root := filepath.Join(t.TempDir(), "disk")
	store := openStore(t, fragmentstore.OSFileSystem{}, root, t.TempDir())
	copies, keys := fillTwoDisks(t, store)
	require.NoError(t, copies[0][0].compareWith(store))
	require.NoError(t, os.RemoveAll(root))
	for range 2 {
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskFailed, api.DiskHealthy)
		require.NoDirExists(t, root)
	}

	require.NoError(t, os.Mkdir(root, 0o700))
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskHealthy, api.DiskHealthy)
	require.Equal(t, len(keys[1]), store.GetStatus().CopyCount)
	require.ErrorIs(t, copies[0][0].compareWith(store), fragmentstore.ErrNotFound)
	fillTwoDisks(t, store)
	_, err := fragmentstore.Open(newConfig(fragmentstore.OSFileSystem{}, root))
	require.ErrorIs(t, err, fragmentstore.ErrLocked)
}

type mountedFileSystem struct {
	fragmentstore.OSFileSystem
	isMounted bool
}

func (f *mountedFileSystem) IsMountPoint(string) (bool, error) { return f.isMounted, nil }

func TestBareMountPointIsNotTakenForANewDisk(t *testing.T) {
	root, fileSystem := t.TempDir(), &mountedFileSystem{isMounted: true}
	store := openStore(t, fileSystem, root)
	fileSystem.isMounted = false
	require.NoError(t, os.RemoveAll(root))
	require.NoError(t, os.Mkdir(root, 0o700))
	for range 2 {
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskFailed)
	}
	fileSystem.isMounted = true
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskHealthy)
}

// deadDeviceFileSystem answers reads only from the page cache while isDead is set.
type deadDeviceFileSystem struct {
	*faultfs.FileSystem
	isDead atomic.Bool
}

type deadDeviceFile struct {
	fragmentstore.File
	fileSystem *deadDeviceFileSystem
	isCached   bool
}

func (f *deadDeviceFileSystem) Open(path string) (fragmentstore.File, error) {
	file, err := f.FileSystem.Open(path)
	return &deadDeviceFile{file, f, filepath.Ext(path) == ".json"}, err
}

func (f *deadDeviceFile) Evict(int64, int64) { f.isCached = false }

func (f *deadDeviceFile) ReadAt(destination []byte, offset int64) (int, error) {
	if f.fileSystem.isDead.Load() && !f.isCached {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(destination, offset)
}

func (f *deadDeviceFile) ReadVectorAt(destinations [][]byte, offset int64) error {
	if f.fileSystem.isDead.Load() && !f.isCached {
		return syscall.EIO
	}
	return f.File.ReadVectorAt(destinations, offset)
}

func TestDeadDeviceFailsAlthoughThePageCacheAnswers(t *testing.T) {
	for name, probeCount := range map[string]int{"idle": 15, "read": 1} {
		t.Run(name, func(t *testing.T) {
			fileSystem, stored := &deadDeviceFileSystem{FileSystem: faultfs.New()}, newWholeCopy()
			store := openStore(t, fileSystem)
			require.NoError(t, stored.writeTo(store))
			fileSystem.isDead.Store(true)
			if name == "read" {
				require.Error(t, stored.verifyIn(store))
			}
			for range probeCount {
				store.ProbeDisk(0)
			}
			for range 3 {
				requireDiskStates(t, store, api.DiskFailed)
				store.ProbeDisk(0)
			}
			require.Equal(t, []video.CopyKey{stored.Key}, store.ListUnavailableCopies()[0])
			fileSystem.isDead.Store(false)
			store.ProbeDisk(0)
			requireDiskStates(t, store, api.DiskHealthy)
		})
	}
}

func TestUnavailableDiskReportsItsPresentCause(t *testing.T) {
	fileSystem := faultfs.New()
	store := openStore(t, fileSystem)
	for _, cause := range []error{syscall.EIO, syscall.EACCES} {
		fileSystem.SetHook(func(string, string) error { return cause })
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskFailed)
		require.ErrorIs(t, store.GetStatus().Disks[0].Error, cause)
	}
}
