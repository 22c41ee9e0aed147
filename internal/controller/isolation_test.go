package controller

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestCountsAreStaleUntilEveryNodeHasBeenPolled(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	term := c.electLeader()
	nodes, err := c.catalog.ListNodes(t.Context())
	require.NoError(t, err)
	term.fleet.SetNodes(t.Context(), nodes)
	require.True(t, term.getStatus().Durability.Stale)
	list, err := term.serveVideosAtRisk(t.Context(), &control.RiskRequest{Limit: 1})
	require.NoError(t, err)
	require.True(t, list.Stale)
}

func TestLeaderWithoutHalfOfTheNodesResignsOnlyForABetterStandby(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 4, 1)
	nodes, err := c.catalog.ListNodes(t.Context())
	require.NoError(t, err)
	var requestCount atomic.Int32
	var reachesAll atomic.Bool
	mux := http.NewServeMux()
	control.ProbeNodes.Handle(mux, func(_ context.Context, request *control.ProbeRequest) (*control.ProbeResult, error) {
		if !reachesAll.Load() && !slices.Contains(request.Addresses, nodes[0].Address) {
			return &control.ProbeResult{}, nil
		}
		requestCount.Add(1)
		return &control.ProbeResult{ReachableCount: len(request.Addresses)}, nil
	})
	c.addPeer("controller-1", cluster.RoleController, mux)
	c.setDown(true, nodes[0].ID, nodes[1].ID)
	result := make(chan error, 1)
	term := c.electLeader()
	c.runUntilCleanup(func(ctx context.Context) { result <- term.run(ctx, func() {}) })
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, requestCount.Load(), int32(isolatedPollCount)) })
	require.Empty(t, result)
	reachesAll.Store(true)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, result, 1) })
	require.ErrorIs(t, <-result, errIsolated)
}
