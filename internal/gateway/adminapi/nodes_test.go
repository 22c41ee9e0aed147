package adminapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/membership"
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
	admin := &Server{Nodes: membership.NewTable(), Fence: &membership.Fence{}, Node: &node.Node{Client: server.Client()}, Catalog: memoryetcd.Start(t, 1).Connect()}
	admin.Nodes.Set([]cluster.Node{{Role: cluster.RoleController, Address: server.Listener.Addr().String()}})
	require.NoError(t, admin.Catalog.BeginIncarnation(ctx))
	leadership, err := admin.Catalog.Campaign(ctx, cluster.Node{Name: "controller"})
	require.NoError(t, err)
	require.NoError(t, leadership.UpdateRebuildState(ctx, func(state *registry.RebuildState) { state.UnreadNodes = map[video.NodeID]string{1: "absent"} }))
	require.NoError(t, leadership.CompleteRebuild(ctx, nil, 0))

	for expected, durability := range map[string]api.DurabilityStatus{"not counted yet": {Stale: true}, "3 video versions": {DegradedVideos: 3}} {
		responses <- durability
		require.ErrorContains(t, admin.removeUnreadNode(ctx, "absent"), expected)
	}
	responses <- api.DurabilityStatus{}
	require.NoError(t, admin.removeUnreadNode(ctx, "absent"))
	require.ErrorIs(t, admin.removeUnreadNode(ctx, "absent"), kv.ErrNotFound)
}
