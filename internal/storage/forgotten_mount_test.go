package storage

import (
	"context"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/fragmentstore/faultfs"
)

func TestBareMountPointIsRefusedAfterARebuildWithoutABackup(t *testing.T) {
	t.Parallel()
	loaded, disks := catalogtest.StartCredentials(t, 1), faultfs.New()
	client, config := catalogtest.Open(t, loaded), newConfig(loaded, "storage-0", "/mnt/data")
	config.DataDir = append(config.DataDir, "/second")
	require.NoError(t, launchNode(t, config, mountedFileSystem{disks}).waitUntilReady(t).stop())

	// Such a rebuild recovers the registration, but no directories.
	registered, err := client.GetNode(t.Context(), config.Name)
	require.NoError(t, err)
	require.NoError(t, client.SetDataDirectories(t.Context(), config.Name, registered.ID, nil))
	unmounted := disks.Crash(faultfs.LoseNothing)
	require.NoError(t, unmounted.Remove("/mnt/data"))
	status := launchNode(t, config, unmounted).waitUntilReady(t).getStatus(t)
	require.Equal(t, api.DiskFailed, status.Disks[0].State)
	require.Equal(t, api.DiskHealthy, status.Disks[1].State)
}

func TestBareMountPointIsRefusedAfterARestoreOfAnOutdatedBackup(t *testing.T) {
	t.Parallel()
	loaded, disks := catalogtest.StartCredentials(t, 1), faultfs.New()
	client, config := catalogtest.Open(t, loaded), newConfig(loaded, "storage-0", "/mnt/data")
	config.DataDir = append(config.DataDir, "/second")
	require.NoError(t, launchNode(t, config, disks).waitUntilReady(t).stop())
	backedUp, err := client.GetDataDirectories(t.Context(), config.Name)
	require.NoError(t, err)

	// The first directory moves to a disk after the backup.
	disks = disks.Crash(faultfs.LoseNothing)
	moved := launchNode(t, config, mountedFileSystem{disks}).waitUntilReady(t)
	require.NoError(t, moved.stop())
	require.NoError(t, client.SetDataDirectories(t.Context(), config.Name, moved.getRegistration().ID, backedUp))
	unmounted := disks.Crash(faultfs.LoseNothing)
	require.NoError(t, unmounted.Remove("/mnt/data"))
	require.Equal(t, api.DiskFailed, launchNode(t, config, unmounted).waitUntilReady(t).getStatus(t).Disks[0].State)
}

// mountedAtPath has a disk at mountPoint.
type mountedAtPath struct {
	*faultfs.FileSystem
	mountPoint string
}

func (f mountedAtPath) IsMountPoint(path string) (bool, error) { return path == f.mountPoint, nil }

// replicateMountPoint returns a stopped node whose only data directory is a mount point that a running peer has recorded.
func replicateMountPoint(t *testing.T) (*catalog.Catalog, Config, video.NodeID) {
	loaded := catalogtest.StartCredentials(t, 1)
	mountPoint := t.TempDir() // The roster is on the real file system.
	client, config := catalogtest.Open(t, loaded), newConfig(loaded, "storage-1", mountPoint)
	peer := startNodes(t, loaded, 1)[0]
	original := launchNode(t, config, mountedAtPath{faultfs.New(), mountPoint}).waitUntilReady(t)
	id := original.getRegistration().ID
	_, err := call(t.Context(), original, control.WriteRoster, cluster.Roster{Names: map[video.NodeID]string{peer.getRegistration().ID: peer.Name, id: config.Name}})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		record, err := call(t.Context(), peer, control.ReadDirectoryRecord, config.Name)
		return err == nil && len(record.ByPath) > 0
	}, testTimeout, pollInterval)
	require.NoError(t, original.stop())
	return client, config, id
}

func TestNodeThatABackupRegistersLearnsTheMountPointFromItsPeers(t *testing.T) {
	t.Parallel()
	client, config, id := replicateMountPoint(t)
	mountPoint, bare := config.DataDir[0], faultfs.New()

	// A backup registers the node, without directories or with those from before a move.
	require.NoError(t, client.BeginIncarnation(t.Context()))
	for _, backedUp := range []map[string]cluster.DataDirectory{nil, {mountPoint: {NodeID: id}}} {
		require.NoError(t, client.SetDataDirectories(t.Context(), config.Name, id, backedUp))
		restored, err := newServer(config)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.ErrorContains(t, restored.run(ctx, bare), "no file system is mounted at "+mountPoint)
	}
}

func TestNodeWithoutItsOnlyDiskLearnsTheMountPointFromItsPeers(t *testing.T) {
	t.Parallel()
	client, config, id := replicateMountPoint(t)
	mountPoint, bare := config.DataDir[0], faultfs.New()

	// The rebuild knows the node only from a roster.
	require.NoError(t, client.RemoveNode(t.Context(), config.Name, func(cluster.Node) error { return nil }))
	require.NoError(t, client.BeginIncarnation(t.Context()))
	refusing, err := newServer(config)
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- refusing.run(ctx, bare) }()
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.UpdateRebuildState(t.Context(), func(state *catalog.RebuildState) { state.UnreadNodes = map[video.NodeID]string{id: config.Name} }))
	require.NoError(t, leadership.CompleteRebuild(t.Context(), []video.NodeID{id}, id))
	require.ErrorContains(t, <-result, "no file system is mounted at "+mountPoint)
	require.ErrorIs(t, bare.ListDirectory(mountPoint, func(string) {}), fs.ErrNotExist)

	// A new node does not inherit the mount points of a removed one.
	require.NoError(t, client.RemoveUnreadNode(t.Context(), config.Name, func() error { return nil }))
	launchNode(t, config, bare).waitUntilReady(t)
}
