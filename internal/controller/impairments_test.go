package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestStoppedDrainedNodesSuspendNeitherRepairNorPlans(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 27, 1)
	c.settings.RepairDelay = 0
	record := c.upload("pilot", 1)
	for id := video.NodeID(14); id <= 27; id++ {
		_, err := c.catalog.UpdateNode(t.Context(), c.getNode(id).Name, func(stored *cluster.Node) error {
			stored.Mode = cluster.ModeDrained
			return nil
		})
		require.NoError(t, err)
		c.setDown(true, id)
	}
	term, _ := c.startLeader()
	c.setDown(true, 1)
	c.waitUntil(func(t *assert.CollectT) {
		assert.EqualValues(t, 13, c.getPlacement(record).Homes[0].Node)
		assert.NotNil(t, term.planning.plan.Load())
	})
}

func TestNodeWhoseReadsAreStuckIsDownInThePlan(t *testing.T) {
	t.Parallel()
	term := startFakeCluster(t, 0, 1).newIdleLeader()
	isPlannedAsUp := func(backlogSeconds float64, states ...api.DiskState) bool {
		server := &health.Server{Liveness: health.Liveness{Level: health.Up}}
		for _, state := range states {
			server.Status.Disks = append(server.Status.Disks, control.DiskStatus{State: state})
			server.Status.Queues = append(server.Status.Queues, model.DiskLoad{BacklogSeconds: backlogSeconds})
		}
		return term.planning.takeInput(&health.View{Registered: []*health.Server{server}}).Servers[0].Up
	}
	require.False(t, isPlannedAsUp(11, api.DiskHung))
	require.True(t, isPlannedAsUp(11, api.DiskHealthy))
	require.True(t, isPlannedAsUp(11, api.DiskHung, api.DiskHealthy))
	require.True(t, isPlannedAsUp(0, api.DiskHung), "only its writes are stuck")
}

func TestStuckDisksAreDownInThePlanBeforeTheyCountAsHung(t *testing.T) {
	t.Parallel()
	disks := []control.DiskStatus{{State: api.DiskHealthy}, {State: api.DiskHealthy}}
	require.True(t, areReadsStuck(&control.StorageStatus{Disks: disks, Queues: []model.DiskLoad{{IsStuck: true}, {IsStuck: true}}}))
	require.False(t, areReadsStuck(&control.StorageStatus{Disks: disks, Queues: []model.DiskLoad{{IsStuck: true}, {}}}))
}

func TestLeaderWithoutCatalogReportsThatNothingIsRepaired(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	term, _ := c.startLeader()
	waitForLevel := func(expected api.HealthLevel) {
		c.waitUntil(func(t *assert.CollectT) { assert.Equal(t, expected, term.getStatus().Health.Level) })
	}
	waitForLevel(api.HealthOK)
	c.catalog.Close()
	waitForLevel(api.HealthWarning)
	c.setDown(true, 1, 2, 3, 4, 5)
	waitForLevel(api.HealthCritical)
}
