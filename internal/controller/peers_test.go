package controller

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func (c *fakeCluster) addPeer(name string, role cluster.Role, mux *http.ServeMux) {
	_, _, err := c.catalog.RegisterNode(c.t.Context(), cluster.Node{Name: name, Role: role, Address: c.serve(mux)})
	require.NoError(c.t, err)
}

func TestGatewayReceivesTheChangesThatItMissed(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	record := c.upload("pilot", 1)
	expected := control.PlacementChange{Version: record.Version, Generation: record.Generation + 1}
	var attemptCount, planCount atomic.Int32
	mux := http.NewServeMux()
	control.PollGateway.Handle(mux, func(_ context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
		if slices.Contains(poll.Changes, expected) && attemptCount.Add(1) == 1 {
			return nil, errors.New("connection lost")
		}
		if attemptCount.Load() > 0 && poll.Plan != nil {
			planCount.Add(1)
		}
		return &control.GatewayReport{}, nil
	})
	c.addPeer("gateway-0", cluster.RoleGateway, mux)
	c.startLeader()
	c.drain(1)
	c.waitUntil(func(t *assert.CollectT) { require.GreaterOrEqual(t, planCount.Load(), int32(3)) })
	require.EqualValues(t, 2, attemptCount.Load(), "a change is repeated until it is delivered, and no longer")
}

func TestLeaderResignsOnlyIfAStandbyReachesItsDownNodes(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 3, 1)
	var requestCount, reachableCount atomic.Int32
	mux := http.NewServeMux()
	control.ProbeNodes.Handle(mux, func(_ context.Context, request *control.ProbeRequest) (*control.ProbeResult, error) {
		if len(request.Addresses) == 2 {
			requestCount.Add(1)
		}
		return &control.ProbeResult{ReachableCount: int(reachableCount.Load())}, nil
	})
	c.addPeer("controller-1", cluster.RoleController, mux)
	c.setDown(true, 1, 2)
	result := make(chan error, 1)
	go func() { result <- c.electLeader().run(t.Context(), func() {}) }()
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, requestCount.Load(), int32(isolatedPollCount)) })
	require.Empty(t, result)
	reachableCount.Store(2)
	c.waitUntil(func(t *assert.CollectT) { require.Len(t, result, 1) })
	require.ErrorIs(t, <-result, errIsolated)
}
