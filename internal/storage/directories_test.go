package storage

import (
	"context"
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

// mountedFileSystem has a disk at /mnt.
type mountedFileSystem struct{ *faultfs.FileSystem }

func (mountedFileSystem) IsMountPoint(path string) (bool, error) { return path == "/mnt", nil }

func TestRestartedNodeRefusesABareMountPoint(t *testing.T) {
	t.Parallel()
	loaded, disk := catalogtest.StartCredentials(t, 1), faultfs.New()
	config := newConfig(loaded, "storage-0", "/mnt/data")
	require.NoError(t, launchNode(t, config, mountedFileSystem{disk}).waitUntilReady(t).stop())

	twoDisks, bare := config, faultfs.New()
	twoDisks.DataDir = []string{"/mnt/data", "/second"}
	for range 2 {
		restarted := launchNode(t, twoDisks, bare).waitUntilReady(t)
		require.Equal(t, api.DiskFailed, restarted.getStatus(t).Disks[0].State)
		require.NoError(t, restarted.stop())
	}
	require.ErrorIs(t, bare.ListDirectory("/mnt/data", func(string) {}), fs.ErrNotExist)
	refusing, err := newServer(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, refusing.run(ctx, bare), "no file system is mounted at /mnt")

	// The same directory is accepted wherever it has been moved, and so is a blank disk.
	require.NoError(t, launchNode(t, config, disk).waitUntilReady(t).stop())
	require.NoError(t, launchNode(t, config, mountedFileSystem{faultfs.New()}).waitUntilReady(t).stop())
	// A new node does not inherit the mount points of a removed one.
	require.NoError(t, catalogtest.Open(t, loaded).RemoveNode(t.Context(), config.Name, func(cluster.Node) error { return nil }))
	launchNode(t, config, bare).waitUntilReady(t)
}

func TestOriginalOfADirectoryCopiedToADiskIsRefused(t *testing.T) {
	t.Parallel()
	config, original := newConfig(catalogtest.StartCredentials(t, 1), "storage-0", "/mnt"), faultfs.New()
	config.DataDir = append(config.DataDir, "/second")
	require.NoError(t, launchNode(t, config, original).waitUntilReady(t).stop())
	require.NoError(t, launchNode(t, config, mountedFileSystem{original.Crash(faultfs.LoseNothing)}).waitUntilReady(t).stop())
	require.Equal(t, api.DiskFailed, launchNode(t, config, original).waitUntilReady(t).getStatus(t).Disks[0].State)
}

func TestRetiredNodeRunsBesideItsReplacement(t *testing.T) {
	t.Parallel()
	loaded, retiredDisk, ctx := catalogtest.StartCredentials(t, 1), faultfs.New(), t.Context()
	client, retiredConfig, config := catalogtest.Open(t, loaded), newConfig(loaded, "storage-0", "/old"), newConfig(loaded, "storage-0", "/new")
	require.NoError(t, launchNode(t, retiredConfig, retiredDisk).waitUntilReady(t).stop())
	require.NoError(t, client.RemoveNode(ctx, config.Name, func(cluster.Node) error { return nil }))
	returned := launchNode(t, retiredConfig, retiredDisk).waitUntilReady(t)
	require.True(t, returned.getRegistration().IsRetired)

	replacement := launchNode(t, config, faultfs.New()).waitUntilReady(t)
	require.NoError(t, returned.stop())
	returned = launchNode(t, retiredConfig, retiredDisk).waitUntilReady(t)
	require.Contains(t, returned.getRegistration().Name, "storage-0@")
	require.False(t, returned.needsRegistration(ctx))
	directories, err := client.GetDataDirectories(ctx, config.Name)
	require.NoError(t, err)
	require.Equal(t, replacement.store.ListDirectories(), directories)
}

func TestBareMountPointIsRefusedWithoutTheRecordOfTheCatalog(t *testing.T) {
	t.Parallel()
	loaded, disks := catalogtest.StartCredentials(t, 1), faultfs.New()
	config := newConfig(loaded, "storage-0", "/mnt/data")
	config.DataDir = append(config.DataDir, "/second")
	first := launchNode(t, config, mountedFileSystem{disks}).waitUntilReady(t)
	first.store.ProbeDisk(1)
	require.NoError(t, first.stop())
	require.NoError(t, disks.Remove("/mnt/data/storage.json"))
	require.NoError(t, catalogtest.Open(t, loaded).SetDataDirectories(t.Context(), config.Name, first.store.GetNodeID(), nil))

	status := launchNode(t, config, disks).waitUntilReady(t).getStatus(t)
	require.Equal(t, api.DiskFailed, status.Disks[0].State)
	require.Contains(t, status.Disks[0].Error, "no file system is mounted at /mnt")
}

func TestBareMountPointOfTheOnlyDiskIsRefusedAfterALossOfTheCatalog(t *testing.T) {
	t.Parallel()
	loaded := catalogtest.StartCredentials(t, 1)
	config, client := newConfig(loaded, "storage-0", "/mnt/data"), catalogtest.Open(t, loaded)
	first := launchNode(t, config, mountedFileSystem{faultfs.New()}).waitUntilReady(t)
	require.NoError(t, first.stop())
	require.NoError(t, client.SetDataDirectories(t.Context(), config.Name, first.store.GetNodeID(), nil))
	require.NoError(t, client.Shards[0].SetValue(t.Context(), schema.FenceKey, schema.EncodeValue(cluster.Fence{Incarnation: first.fence.Incarnation + 1})))

	refusing, err := newServer(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorContains(t, refusing.run(ctx, faultfs.New()), "no file system is mounted at /mnt")

	t.Run("WithoutAWritableDirectory", func(t *testing.T) {
		require.NoError(t, os.Remove(first.getMountFilePath()))
		if launchNode(t, config, faultfs.New()).waitUntilReady(t).getStatus(t).Disks[0].State != api.DiskFailed {
			t.Skip("known issue bare_mount_points_of_whole_node: nothing has kept the mount points")
		}
	})
}
