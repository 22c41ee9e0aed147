package fragmentstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// switchedFileSystem is whichever file system is mounted at the data directory now.
type switchedFileSystem struct {
	*faultfs.FileSystem
	mountPoint string
}

// boundFileSystem has a bind mount at mountPoint.
type boundFileSystem struct {
	switchedFileSystem
	bindRoot string
}

func (f *boundFileSystem) GetBindRoot(string) (string, error) { return f.bindRoot, nil }

func (f *switchedFileSystem) IsMountPoint(path string) (bool, error) {
	_, err := f.FileSystem.IsMountPoint(path)
	return path == f.mountPoint, err
}

func TestDiskThatFailedAtTheStartLeavesNoBareMountPoint(t *testing.T) {
	fileSystem := &switchedFileSystem{faultfs.New(), "/a"}
	require.NoError(t, fileSystem.MakeDirectory("/a"))
	fileSystem.SetHook(func(call, path string) error {
		if call == "LockDirectory" && path == "/a" {
			return syscall.EIO
		}
		return nil
	})
	store := openStore(t, fileSystem, "/a", "/b")
	fileSystem.SetHook(nil)
	fileSystem.mountPoint = ""
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskFailed, api.DiskHealthy)
}

func TestDirectoryBelowAnUnmountedDiskIsRefused(t *testing.T) {
	hidden := faultfs.New()
	openStore(t, hidden)
	fileSystem := &switchedFileSystem{faultfs.New(), "/var"}
	store := openStore(t, fileSystem)
	fileSystem.FileSystem, fileSystem.mountPoint = hidden, ""
	for range 2 {
		store.ProbeDisk(0)
		requireDiskStates(t, store, api.DiskFailed)
	}
}

func TestDeletionsDoNotApplyToADiskThatIsMountedLater(t *testing.T) {
	original, stored := faultfs.New(), newWholeCopy()
	require.NoError(t, stored.writeTo(openStore(t, original)))
	fileSystem := &switchedFileSystem{FileSystem: faultfs.New()}
	store := openStore(t, fileSystem)
	require.NoError(t, stored.deleteFrom(store))
	require.ErrorIs(t, stored.compareWith(store), fragmentstore.ErrNotFound)

	fileSystem.FileSystem = original
	_, _, err := store.ListCopies(t.Context())
	require.NoError(t, err)
	store.ProbeDisk(0)
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskHealthy)
	require.NoError(t, stored.compareWith(store))
}

func TestBindMountOfABareMountPointIsRefused(t *testing.T) {
	for _, bindRoot := range []string{"", "/data"} {
		fileSystem := &boundFileSystem{switchedFileSystem{faultfs.New(), "/a"}, bindRoot}
		require.NoError(t, fileSystem.MakeDirectory("/a"))
		store := openStore(t, fileSystem, "/a")
		bindEmptyDirectory := func(bindRoot string) {
			fileSystem.FileSystem, fileSystem.bindRoot = faultfs.New(), bindRoot
			require.NoError(t, fileSystem.MakeDirectory("/a"))
			store.ProbeDisk(0)
			store.ProbeDisk(0)
		}
		bindEmptyDirectory("/mnt/disk" + bindRoot)
		requireDiskStates(t, store, api.DiskFailed)
		bindEmptyDirectory(bindRoot)
		requireDiskStates(t, store, api.DiskHealthy)
	}
}

func TestMountPointOfAnEarlierNodeRefusesNoDirectoryOfItsSuccessor(t *testing.T) {
	original := &switchedFileSystem{faultfs.New(), "/a"}
	require.NoError(t, original.MakeDirectory("/a"))
	earlier := openStore(t, original, "/a")
	earlier.SetNodeID(2)
	for nodeID, expected := range map[video.NodeID]api.DiskState{1: api.DiskFailed, 2: api.DiskFailed, 3: api.DiskHealthy} {
		config := newConfig(faultfs.New(), "/a", "/b")
		openStore(t, config.FileSystem, "/a", "/b").SetNodeID(nodeID)
		config.LoadKnownDirectories = func(func() bool) (map[string]cluster.DataDirectory, error) { return earlier.ListDirectories(), nil }
		store, err := fragmentstore.Open(config)
		require.NoError(t, err)
		requireDiskStates(t, store, expected, api.DiskHealthy)
		require.NoError(t, store.Close())
	}
}

// hostFileSystem is the real file system with one simulated mount point.
type hostFileSystem struct {
	fragmentstore.OSFileSystem
	mountPoint string
}

func (f *hostFileSystem) IsMountPoint(path string) (bool, error) { return path == f.mountPoint, nil }

func TestSymbolicLinkBelowAnUnmountedDiskIsRefused(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	fileSystem := &hostFileSystem{}
	linkDisk := func(name string) {
		fileSystem.mountPoint = filepath.Join(root, name)
		require.NoError(t, os.MkdirAll(fileSystem.mountPoint+"/data", 0o700))
		require.NoError(t, os.RemoveAll(root+"/link"))
		require.NoError(t, os.Symlink(name+"/data", root+"/link"))
	}
	linkDisk("original-disk")
	store := openStore(t, fileSystem, root+"/link")
	fileSystem.mountPoint = ""
	require.NoError(t, os.Rename(root+"/original-disk", root+"/unmounted"))
	require.NoError(t, os.MkdirAll(root+"/original-disk/data", 0o700))
	for range 3 {
		store.ProbeDisk(0)
	}
	requireDiskStates(t, store, api.DiskFailed)

	linkDisk("new-disk")
	store.ProbeDisk(0)
	requireDiskStates(t, store, api.DiskHealthy)
}
