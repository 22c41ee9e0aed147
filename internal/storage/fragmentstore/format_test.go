package fragmentstore_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func openWithoutAutoFormat(t *testing.T, fileSystem fragmentstore.FileSystem, directories ...string) (*fragmentstore.Store, error) {
	config := newConfig(fileSystem, directories...)
	config.AutoFormat = false
	store, err := fragmentstore.Open(config)
	if err == nil {
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		store.SetNodeID(1)
	}
	return store, err
}

func TestFirstStartRefusesAnUnconfiguredMountThatIsMissing(t *testing.T) {
	for _, directory := range []string{"/a", "/a/data"} {
		fileSystem := faultfs.New()
		require.NoError(t, fileSystem.MakeDirectory("/a"))
		_, err := openWithoutAutoFormat(t, fileSystem, directory)
		require.ErrorIs(t, err, fragmentstore.ErrUnformatted)
		require.ErrorContains(t, err, "vodstore storage format "+directory)
		require.NoError(t, fileSystem.ListDirectory("/a", func(name string) { t.Errorf("%s was created below the bare mount point", name) }))
	}
}

func TestRunningNodeUsesADirectoryOnceItIsFormatted(t *testing.T) {
	first, second, stored := t.TempDir(), filepath.Join(t.TempDir(), "disk", "data"), newWholeCopy()
	require.NoError(t, fragmentstore.Format(first))
	store, err := openWithoutAutoFormat(t, fragmentstore.OSFileSystem{}, first, second)
	require.NoError(t, err)
	requireStatesAfterProbes := func(states ...api.DiskState) {
		t.Helper()
		for index := range 4 {
			store.ProbeDisk(index % 2)
		}
		requireDiskStates(t, store, states...)
	}
	requireStatesAfterProbes(api.DiskHealthy, api.DiskFailed)
	require.NoDirExists(t, second)
	require.NoError(t, stored.writeTo(store))
	require.NoError(t, fragmentstore.Format(second))
	requireStatesAfterProbes(api.DiskHealthy, api.DiskHealthy)

	require.NoError(t, os.RemoveAll(first))
	require.NoError(t, os.Mkdir(first, 0o700))
	requireStatesAfterProbes(api.DiskFailed, api.DiskHealthy)
	require.NoError(t, fragmentstore.Format(first))
	requireStatesAfterProbes(api.DiskHealthy, api.DiskHealthy)
	require.ErrorIs(t, stored.compareWith(store), fragmentstore.ErrNotFound)
}

func TestFormatDeletesNothing(t *testing.T) {
	directory, stored := t.TempDir(), newWholeCopy()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	require.NoError(t, fragmentstore.Format(directory))
	require.NoError(t, fragmentstore.Format(directory))
	store, err := openWithoutAutoFormat(t, fragmentstore.OSFileSystem{}, directory)
	require.NoError(t, err)
	require.NoError(t, stored.writeTo(store))
	require.ErrorIs(t, fragmentstore.Format(directory), fragmentstore.ErrLocked)
	require.NoError(t, store.Close())
	require.ErrorContains(t, fragmentstore.Format(directory), `belongs to node "storage-0"`)

	require.NoError(t, os.Rename(filepath.Join(directory, "storage.json"), filepath.Join(directory, "markers.log")))
	require.ErrorContains(t, fragmentstore.Format(directory), `contains "markers.log"`)
	require.NoError(t, os.Remove(filepath.Join(directory, "markers.log")))
	require.NoError(t, fragmentstore.Format(directory))
	store, err = openWithoutAutoFormat(t, fragmentstore.OSFileSystem{}, directory)
	require.NoError(t, err)
	require.NoError(t, stored.compareWith(store))
}

func TestFormatByRootLeavesTheFileToTheDirectorysOwner(t *testing.T) {
	const userID = 12345
	directory := t.TempDir()
	if os.Chown(directory, userID, userID) != nil {
		t.Skip("needs root")
	}
	require.NoError(t, fragmentstore.Format(directory))
	info, err := os.Stat(filepath.Join(directory, "storage.json"))
	require.NoError(t, err)
	require.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid)
}
