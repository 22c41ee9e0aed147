package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestNodeWithAHighIDDoesNotRestartTheRebuild(t *testing.T) {
	for _, name := range []string{"unknown", "replaced"} {
		t.Run(name, func(t *testing.T) {
			client, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
			_, err := registerStorage(ctx, client, "replaced", 0)
			require.NoError(t, err)
			require.NoError(t, client.BeginIncarnation(ctx))
			leadership := electRebuildController(t, client)
			require.NoError(t, leadership.UpdateRebuildState(ctx, func(state *registry.RebuildState) { state.PartitionCount, state.AppliedPartitionCount = 5, 3 }))

			_, err = registerStorage(ctx, client, name, 2013)
			require.NoError(t, err)
			state, err := client.GetRebuildState(ctx)
			require.NoError(t, err)
			require.Equal(t, 3, state.AppliedPartitionCount)
			require.GreaterOrEqual(t, state.LastNodeID, video.NodeID(2013))

			require.NoError(t, leadership.CompleteRebuild(ctx, nil, 0))
			added, err := registerStorage(ctx, client, "added", 0)
			require.NoError(t, err)
			require.Greater(t, added.ID, video.NodeID(2013))
		})
	}
}

func TestForcedRecoveryAssignsNoNodeID(t *testing.T) {
	store, ctx := memoryetcd.Start(t, 2), t.Context()
	client := store.Connect()
	store.CloseShards()
	_, err := registerStorage(ctx, client, "added", 0)
	require.ErrorIs(t, err, registry.ErrRebuilding)
	_, err = registerStorage(ctx, client, "intact", 7)
	require.NoError(t, err)
	require.NoError(t, client.BeginIncarnation(ctx))
	catalogtest.CompleteRebuild(t, client)
	added, err := registerStorage(ctx, client, "added", 0)
	require.NoError(t, err)
	require.Greater(t, added.ID, video.NodeID(1007))
}

func TestConcurrentRegistrationsNeverShareAnID(t *testing.T) {
	store, ctx := memoryetcd.Start(t, 1), t.Context()
	client := store.Connect()
	require.NoError(t, client.BeginIncarnation(ctx))
	client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
		_, err := registerStorage(ctx, store.Connect(), "first", 1)
		require.NoError(t, err)
		send()
	})
	_, err := registerStorage(ctx, client, "second", 1)
	require.ErrorIs(t, err, registry.ErrNodeConflict)
	nodes, err := client.ListNodes(ctx)
	require.NoError(t, err)
	require.Len(t, nodes, 1)
}
