package gateway

import (
	"log/slog"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestRestartedGatewayRefusesADeposedController(t *testing.T) {
	store := catalogtest.Open(t, catalogtest.StartCredentials(t, 1))
	var fences []cluster.Fence
	for range 2 {
		leadership, err := store.Campaign(t.Context(), cluster.Node{Name: "controller-0"})
		require.NoError(t, err)
		require.NoError(t, leadership.Resign(t.Context()))
		fences = append(fences, leadership.Fence)
	}
	g := &gateway{catalog: store, node: &node.Node{Name: "gateway-0", Logger: slog.New(slog.DiscardHandler)}}
	g.videos = &service.Service{Config: service.Config{Uploader: &ingest.Uploader{}}}
	notifyGateway := func(fence cluster.Fence) error {
		_, err := g.handleNotification(t.Context(), &control.GatewayPoll{Fence: fence})
		return err
	}
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(notifyGateway(fences[0])))
	require.NoError(t, g.register(t.Context()))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(notifyGateway(fences[0])))
	require.NoError(t, notifyGateway(fences[1]))
}
