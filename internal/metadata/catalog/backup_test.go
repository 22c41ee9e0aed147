package catalog_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRestoreIntoMoreShards(t *testing.T) {
	source, target, ctx := catalogtest.Start(t, 2), catalogtest.Start(t, 3), t.Context()
	const bulkCount = 20_000 // more than one block of the compressed stream
	require.NoError(t, backup.LoadRecords(ctx, source, func(yield func(*video.Record) bool) {
		for index := 0; index < bulkCount && yield(catalogtest.NewRecord(fmt.Sprint("clip-", index), 1)); index++ {
		}
	}))
	replaced, current, deleted, pending := catalogtest.NewRecord("a", 1), catalogtest.NewRecord("a", 2), catalogtest.NewRecord("b", 1), catalogtest.NewRecord("c", 1)
	for _, record := range []*video.Record{replaced, current, deleted} {
		require.NoError(t, catalogtest.Commit(ctx, source, record))
	}
	require.NoError(t, source.SetExtras(ctx, current.Reference(), []video.Copy{{Node: 20, ID: 5}}))
	require.NoError(t, source.DeleteVideo(ctx, deleted.ID))
	require.NoError(t, source.BeginUpload(ctx, pending.Reference(), pending.Homes[:]))
	premiere := video.Premiere{VideoID: "a", StartsAt: time.Now().UTC(), ExpectedViewers: 5}
	require.NoError(t, source.PutPremiere(ctx, premiere))
	oldNode, err := registerStorage(ctx, source, "storage-0", 0)
	require.NoError(t, err)

	var archive bytes.Buffer
	written, err := backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	require.EqualValues(t, bulkCount+1, written.VideoCount)
	laterNode, err := registerStorage(ctx, source, "storage-1", 0)
	require.NoError(t, err)

	_, err = backup.Restore(ctx, source, "cluster", bytes.NewReader(archive.Bytes()))
	require.ErrorContains(t, err, "expected an empty catalog")
	_, err = backup.Restore(ctx, target, "another", bytes.NewReader(archive.Bytes()))
	require.ErrorContains(t, err, `is of cluster "cluster"`)
	corrupt := bytes.Clone(archive.Bytes())
	corrupt[len(corrupt)-100] ^= 1
	for _, damaged := range [][]byte{archive.Bytes()[:archive.Len()-100], corrupt} {
		_, err = backup.Restore(ctx, target, "cluster", bytes.NewReader(damaged))
		require.ErrorContains(t, err, "truncated or corrupt")
		_, err = registerStorage(ctx, target, oldNode.Name, oldNode.ID)
		require.ErrorContains(t, err, "restore of a backup is incomplete")
	}
	restored, err := backup.Restore(ctx, target, "cluster", &archive)
	require.NoError(t, err)
	require.Equal(t, written, restored)
	catalogtest.CompleteRebuild(t, target)

	for _, after := range []string{"", "clip-18999"} {
		expected, err := source.ListVideos(ctx, after, "", catalog.MaxListLimit)
		require.NoError(t, err)
		actual, err := target.ListVideos(ctx, after, "", catalog.MaxListLimit)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireCurrent(t, target, current)
	_, err = target.GetVersion(ctx, replaced.Reference())
	require.NoError(t, err)
	requireRetired(t, target, deleted, deleted.Homes[:])
	var premieres []video.Premiere
	err = target.ScanPremieres(ctx, func(restored video.Premiere) error {
		premieres = append(premieres, restored)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []video.Premiere{premiere}, premieres)

	// The pending upload may have committed after the backup, so its copies are never retired.
	require.NoError(t, target.ExpireUpload(ctx, pending.Reference(), time.Now().Add(time.Hour)))
	requireRetired(t, target, pending, nil)
	for index := range target.ShardCount() {
		isSuspended, err := target.IsDeletionSuspended(ctx, index)
		require.NoError(t, err)
		require.True(t, isSuspended)
	}
	fence, err := target.GetFence(ctx)
	require.NoError(t, err)
	require.Positive(t, fence.Incarnation)
	newNode, err := registerStorage(ctx, target, "storage-2", 0)
	require.NoError(t, err)
	require.Greater(t, newNode.ID, laterNode.ID)
	_, err = registerStorage(ctx, target, laterNode.Name, laterNode.ID)
	require.NoError(t, err)
}

func TestBackupOlderThanTheDeletionMarkersNeedsConsent(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	var archive bytes.Buffer
	_, err := backup.Write(ctx, client, "cluster", &archive)
	require.NoError(t, err)
	client.SetClock(func() time.Time { return time.Now().Add(catalog.DeletionRetention + time.Hour) })
	_, err = backup.Restore(ctx, client, "cluster", bytes.NewReader(archive.Bytes()))
	require.ErrorIs(t, err, backup.ErrTooOld)
	_, err = backup.RestoreAnyAge(ctx, client, "cluster", &archive)
	require.NoError(t, err)
}

func TestRestoreKeepsMountPoints(t *testing.T) {
	source, target, ctx := memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 7).Connect(), t.Context()
	node, err := registerStorage(ctx, source, "storage-0", 0)
	require.NoError(t, err)
	require.NotZero(t, target.GetShardIndex(node.Name))
	expected := map[string]cluster.DataDirectory{"/srv/disk/data": {ID: "directory", MountPoint: "/srv/disk"}}
	require.NoError(t, source.SetDataDirectories(ctx, node.Name, node.ID, expected))
	var archive bytes.Buffer
	_, err = backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	_, err = backup.Restore(ctx, target, "cluster", &archive)
	require.NoError(t, err)
	actual, err := target.GetDataDirectories(ctx, node.Name)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestRestoreIgnoresNodeKeysInOtherShards(t *testing.T) {
	for _, key := range []string{"directories/storage-0", "removed-node/storage-1"} {
		// Only a real member refuses a transaction that writes a key twice.
		source, target, ctx := memoryetcd.Start(t, 2).Connect(), catalogtest.Open(t, catalogtest.StartCredentials(t, 1)), t.Context()
		for _, name := range []string{"storage-0", "storage-1"} {
			node, err := registerStorage(ctx, source, name, 0)
			require.NoError(t, err)
			require.NoError(t, source.SetDataDirectories(ctx, name, node.ID, nil))
		}
		require.NoError(t, source.RemoveNode(ctx, "storage-1", func(cluster.Node) error { return nil }))
		require.NoError(t, source.CopyKeyToShard(ctx, key, 1))
		var archive bytes.Buffer
		_, err := backup.Write(ctx, source, "cluster", &archive)
		require.NoError(t, err)
		_, err = backup.Restore(ctx, target, "cluster", &archive)
		require.NoError(t, err, key)
	}
}

func TestCompletedRestoreCanBeRepeatedUntilItsRebuildEnds(t *testing.T) {
	source, target, ctx := memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 2).Connect(), t.Context()
	require.NoError(t, catalogtest.Commit(ctx, source, catalogtest.NewRecord("pilot", 1)))
	var archive, otherBackup bytes.Buffer
	written, err := backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	_, err = backup.Write(ctx, source, "cluster", &otherBackup)
	require.NoError(t, err)
	var fences [2]cluster.Fence
	for index := range fences {
		restored, err := backup.Restore(ctx, target, "cluster", bytes.NewReader(archive.Bytes()))
		require.NoError(t, err)
		require.Equal(t, written, restored)
		fences[index], err = target.GetFence(ctx)
		require.NoError(t, err)
	}
	require.Equal(t, fences[0], fences[1])
	_, err = backup.Restore(ctx, target, "cluster", &otherBackup)
	require.ErrorContains(t, err, "expected an empty catalog")
	catalogtest.CompleteRebuild(t, target)
	_, err = backup.Restore(ctx, target, "cluster", &archive)
	require.ErrorContains(t, err, "expected an empty catalog")
}

// A controller with an outdated registry would otherwise report the nodes in the reserved range as removed.
func TestLastNodeIDIsUnavailableDuringARebuild(t *testing.T) {
	store, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
	previousID, err := store.GetLastNodeID(ctx)
	require.NoError(t, err)
	require.NoError(t, store.BeginIncarnation(ctx))
	_, err = store.GetLastNodeID(ctx)
	require.ErrorIs(t, err, registry.ErrRebuilding)
	catalogtest.CompleteRebuild(t, store)
	lastID, err := store.GetLastNodeID(ctx)
	require.NoError(t, err)
	require.Greater(t, lastID, previousID)
}

func TestRepeatedRestoreRefusesAnEmptiedShard(t *testing.T) {
	source, store, ctx := memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 2), t.Context()
	require.NoError(t, catalogtest.Commit(ctx, source, catalogtest.NewRecord("pilot", 1)))
	var archive bytes.Buffer
	_, err := backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	history := store.GetHistory()
	_, err = backup.Restore(ctx, store.Connect(), "cluster", bytes.NewReader(archive.Bytes()))
	require.NoError(t, err)
	history[0] = store.GetHistory()[0]
	store.Reset(history)
	_, err = backup.Restore(ctx, store.Connect(), "cluster", &archive)
	require.ErrorContains(t, err, "expected an empty catalog")
}
