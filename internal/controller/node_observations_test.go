package controller

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestNodeThatOnlyTheGatewaysReachIsUpInThePlan(t *testing.T) {
	t.Parallel()
	term := startFakeCluster(t, 0, 1).newIdleLeader()
	view := &health.View{Registered: []*health.Server{{
		Node: cluster.Node{ID: 1}, Liveness: health.Liveness{Level: health.Down, FailureCount: 2}, Status: control.StorageStatus{FreeBytes: 1 << 30},
	}}}
	assert.Equal(t, []video.NodeID{1}, listUnreachableNodes(view))
	applyReport := func(gatewayName string, reachable map[video.NodeID]control.NodeObservation) planner.Server {
		term.applyGatewayReport(gatewayName, &control.GatewayReport{ReachableNodes: reachable})
		return term.planning.takeInput(view).Servers[0]
	}
	synctest.Test(t, func(t *testing.T) {
		recent := map[video.NodeID]control.NodeObservation{1: {AgeSeconds: 1, Utilization: 0.5, BacklogSeconds: 2}}
		assert.False(t, applyReport("first", map[video.NodeID]control.NodeObservation{1: {AgeSeconds: 60}}).Up, "no gateway has a recent response")
		planned := applyReport("second", recent)
		assert.True(t, planned.Up)
		assert.Equal(t, planner.ServerStatus{Utilization: 0.5, BacklogSeconds: 2}, planned.Status)
		assert.False(t, applyReport("first", nil).Up, "a gateway suspects the node")
		time.Sleep(2 * maxObservationAge)
		assert.True(t, applyReport("second", recent).Up, "that gateway no longer reports")
		time.Sleep(2 * maxObservationAge)
		assert.False(t, term.planning.takeInput(view).Servers[0].Up, "no gateway reports")
	})
}
