package controller

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestIsolatedLeaderResignsAlthoughDrainedNodesAreStopped(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 7, 1)
	nodes, err := c.catalog.ListNodes(t.Context())
	require.NoError(t, err)
	isStopped := map[string]bool{}
	for _, node := range nodes[3:] {
		_, err := c.catalog.UpdateNode(t.Context(), node.Name, func(stored *cluster.Node) error {
			stored.Mode = cluster.ModeDrained
			return nil
		})
		require.NoError(t, err)
		isStopped[node.Address] = true
		c.setDown(true, node.ID)
	}
	mux := http.NewServeMux()
	control.ProbeNodes.Handle(mux, func(_ context.Context, request *control.ProbeRequest) (*control.ProbeResult, error) {
		reachable := slices.DeleteFunc(request.Addresses, func(address string) bool { return isStopped[address] })
		return &control.ProbeResult{ReachableCount: len(reachable)}, nil
	})
	c.addPeer("controller-1", cluster.RoleController, mux)
	c.setDown(true, nodes[0].ID, nodes[1].ID)
	term, result := c.electLeader(), make(chan error, 1)
	c.runUntilCleanup(func(ctx context.Context) { result <- term.run(ctx, func() {}) })
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, result, 1) })
	require.ErrorIs(t, <-result, errIsolated)
}
