package catalog_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRemovedNodeReturnsAsRetiredUnlessItsDirectoriesAreEmpty(t *testing.T) {
	client, restored, ctx := memoryetcd.Start(t, 1).Connect(), memoryetcd.Start(t, 7).Connect(), t.Context()
	for _, name := range []string{"rebooted", "replaced"} {
		_, err := registerStorage(ctx, client, name, 0)
		require.NoError(t, err)
		require.NoError(t, client.RemoveNode(ctx, name, func(cluster.Node) error { return nil }))
	}
	var archive bytes.Buffer
	_, err := backup.Write(ctx, client, "cluster", &archive)
	require.NoError(t, err)
	_, err = backup.Restore(ctx, restored, "cluster", &archive)
	require.NoError(t, err)

	for _, store := range []*catalog.Catalog{client, restored} {
		rebooted, err := registerStorage(ctx, store, "rebooted", 1)
		require.NoError(t, err)
		require.Equal(t, cluster.ModeRetired, rebooted.Mode)
	}
	replaced, err := registerStorage(ctx, client, "replaced", 0)
	require.NoError(t, err)
	require.Equal(t, cluster.ModeActive, replaced.Mode)
	for range 2 {
		predecessor, err := registerStorage(ctx, client, "replaced", 2)
		require.NoError(t, err)
		require.Equal(t, []any{"replaced@2", cluster.ModeRetired}, []any{predecessor.Name, predecessor.Mode})
	}
	formatted, err := registerStorage(ctx, client, "rebooted", 0)
	require.NoError(t, err)
	require.Equal(t, []any{replaced.ID + 1, cluster.ModeActive, false}, []any{formatted.ID, formatted.Mode, formatted.IsRetired})
}

func TestRemovedNodeIsNoLongerUnread(t *testing.T) {
	client, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
	_, err := registerStorage(ctx, client, "removed", 0)
	require.NoError(t, err)
	require.NoError(t, client.BeginIncarnation(ctx))
	leadership := electRebuildController(t, client)
	require.NoError(t, leadership.UpdateRebuildState(ctx, func(state *registry.RebuildState) {
		state.UnreadNodes = map[video.NodeID]string{1: "removed", 2: "absent"}
	}))
	require.ErrorIs(t, client.RemoveUnreadNode(ctx, "absent", func() error { return nil }), registry.ErrRebuilding)
	require.NoError(t, leadership.CompleteRebuild(ctx, nil, 0))
	require.NoError(t, client.RemoveNode(ctx, "removed", func(cluster.Node) error { return nil }))
	state, err := client.GetRebuildState(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"absent"}, state.ListAwaitedNodes())

	require.NoError(t, client.RemoveUnreadNode(ctx, "absent", func() error { return nil }))
	require.ErrorIs(t, client.RemoveUnreadNode(ctx, "absent", func() error { return nil }), kv.ErrNotFound)
	state, err = client.GetRebuildState(ctx)
	require.NoError(t, err)
	require.Empty(t, state.UnreadNodes)
}

func TestUnreadNodeKeepsItsIDIfItStartsWithoutItsDisk(t *testing.T) {
	client, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
	require.NoError(t, client.BeginIncarnation(ctx))
	leadership := electRebuildController(t, client)
	require.NoError(t, leadership.UpdateRebuildState(ctx, func(state *registry.RebuildState) {
		state.UnreadNodes = map[video.NodeID]string{3: "unmounted", 4: "removed", 5: "node-5", 6: "renamed"}
	}))
	require.NoError(t, leadership.CompleteRebuild(ctx, nil, 6))
	require.NoError(t, client.RemoveUnreadNode(ctx, "removed", func() error { return nil }))
	_, err := registerStorage(ctx, client, "new-name", 6)
	require.NoError(t, err)

	for _, storedID := range []video.NodeID{0, 3} {
		node, err := registerStorage(ctx, client, "unmounted", storedID)
		require.NoError(t, err)
		require.EqualValues(t, 3, node.ID)
	}
	for _, name := range []string{"removed", "node-5", "renamed"} {
		node, err := registerStorage(ctx, client, name, 0)
		require.NoError(t, err)
		require.Greater(t, node.ID, video.NodeID(6))
	}
}
