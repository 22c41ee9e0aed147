package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestControllerOfAnotherCatalogIsRefused(t *testing.T) {
	g := &gateway{catalog: catalogtest.Start(t, 1)}
	g.fence.Initialize(cluster.Fence{})
	notifyGateway := func(incarnation uint64) error {
		_, err := g.handleNotification(t.Context(), &control.GatewayPoll{Fence: cluster.Fence{Incarnation: incarnation, Epoch: 1}})
		return err
	}
	require.ErrorContains(t, notifyGateway(1), "another catalog")
	require.NoError(t, notifyGateway(0))
	require.NoError(t, g.catalog.BeginIncarnation(t.Context()))
	require.NoError(t, notifyGateway(1))
}
