package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestUnreadNodeIsRemovedOnlyAfterRepair(t *testing.T) {
	mux, ctx, responses := http.NewServeMux(), t.Context(), make(chan api.DurabilityStatus, 1)
	control.GetStatus.Handle(mux, func(context.Context, *control.Empty) (*api.Status, error) {
		return &api.Status{Durability: <-responses}, nil
	})
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	g := &gateway{node: &node.Node{Client: server.Client()}, catalog: memoryetcd.Start(t, 1).Connect()}
	g.registry.Store(&nodeSnapshot{nodes: []cluster.Node{{Role: cluster.RoleController, Address: server.Listener.Addr().String()}}})
	require.NoError(t, g.catalog.BeginIncarnation(ctx))
	leadership, err := g.catalog.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.UpdateRebuildState(ctx, func(state *registry.RebuildState) { state.UnreadNodes = map[video.NodeID]string{1: "absent"} }))
	require.NoError(t, leadership.CompleteRebuild(ctx, nil, 0))

	for expected, durability := range map[string]api.DurabilityStatus{"not counted yet": {Stale: true}, "3 video versions": {DegradedVideos: 3}} {
		responses <- durability
		require.ErrorContains(t, g.removeUnreadNode(ctx, "absent"), expected)
	}
	responses <- api.DurabilityStatus{}
	require.NoError(t, g.removeUnreadNode(ctx, "absent"))
	require.ErrorIs(t, g.removeUnreadNode(ctx, "absent"), kv.ErrNotFound)
}
