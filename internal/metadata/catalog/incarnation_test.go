package catalog_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func cancelAfterNextWrite(t *testing.T, store *memoryetcd.Store) context.Context {
	ctx, cancel := context.WithCancel(t.Context())
	store.LosesNextResponse.Store(new(func(context.Context) bool {
		cancel()
		return true
	}))
	return ctx
}

func interruptRebuildCommand(t *testing.T, store *memoryetcd.Store) {
	require.Error(t, store.Connect().BeginIncarnation(cancelAfterNextWrite(t, store)))
}

func electRebuildController(t *testing.T, client *catalog.Catalog) *catalog.Leadership {
	leadership, err := client.Campaign(t.Context(), cluster.Node{Name: "controller"})
	require.NoError(t, err)
	return leadership
}

func countTakedowns(t *testing.T, client *catalog.Catalog) (count int) {
	for shardIndex := range client.ShardCount() {
		takedowns, err := client.ListTakedowns(t.Context(), shardIndex)
		require.NoError(t, err)
		count += len(takedowns)
	}
	return count
}

func beginRebuildWithTakedowns(t *testing.T, client *catalog.Catalog, count int) {
	require.NoError(t, client.BeginIncarnation(t.Context()))
	for index := range count {
		require.ErrorIs(t, client.DeleteVideo(t.Context(), fmt.Sprint("video-", index)), kv.ErrNotFound)
	}
	require.Equal(t, count, countTakedowns(t, client))
}

func TestInterruptedCommandKeepsOnlyTakedownsOfAnIncompleteRebuild(t *testing.T) {
	store := memoryetcd.Start(t, 3)
	client := store.Connect()
	beginRebuildWithTakedowns(t, client, 10)
	interruptRebuildCommand(t, store)
	require.NoError(t, client.BeginIncarnation(t.Context()))
	require.Equal(t, 10, countTakedowns(t, client))

	catalogtest.CompleteRebuild(t, client)
	interruptRebuildCommand(t, store)
	require.NoError(t, client.BeginIncarnation(t.Context()))
	require.Zero(t, countTakedowns(t, client))
}

func TestFirstWriteOfAnIncarnationDeposesTheController(t *testing.T) {
	store := memoryetcd.Start(t, 2)
	client := store.Connect()
	require.NoError(t, client.BeginIncarnation(t.Context()))
	leadership := electRebuildController(t, client)
	require.NoError(t, leadership.UpdateRebuildState(t.Context(), func(state *registry.RebuildState) { state.PartitionCount = 5 }))
	interruptRebuildCommand(t, store)
	err := leadership.UpdateRebuildState(t.Context(), func(state *registry.RebuildState) { state.AppliedPartitionCount = 3 })
	require.ErrorIs(t, err, election.ErrDeposed)
}

func TestNoNodeIsDrainedOrRemovableDuringARecovery(t *testing.T) {
	store, ctx := memoryetcd.Start(t, 1), t.Context()
	client := store.Connect()
	_, err := registerStorage(ctx, client, "storage-0", 0)
	require.NoError(t, err)
	_, err = client.UpdateNode(ctx, "storage-0", func(node *cluster.Node) error { node.Mode = cluster.ModeDrained; return nil })
	require.NoError(t, err)
	store.CloseShards()
	require.ErrorIs(t, client.RemoveNode(ctx, "storage-0", func(cluster.Node) error { return nil }), registry.ErrRebuilding)
	require.NoError(t, client.BeginIncarnation(ctx))
	node, err := client.GetNode(ctx, "storage-0")
	require.NoError(t, err)
	require.Equal(t, cluster.ModeDraining, node.Mode)
}

func TestRebuildRefusesAnIncompleteRestore(t *testing.T) {
	var archive bytes.Buffer
	_, err := backup.Write(t.Context(), memoryetcd.Start(t, 1).Connect(), "cluster", &archive)
	require.NoError(t, err)
	store := memoryetcd.Start(t, 1)
	_, err = backup.Restore(cancelAfterNextWrite(t, store), store.Connect(), "cluster", &archive)
	require.Error(t, err)
	require.ErrorContains(t, store.Connect().BeginIncarnation(t.Context()), "initialize empty data directories")
}
