package controller

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestOnlyTheCopiesOfAnUnavailableDiskAreRepaired(t *testing.T) {
	t.Parallel()
	for _, lost := range []control.DiskStatus{{State: api.DiskHung, UnavailableFor: time.Hour}, {State: api.DiskFailed}} {
		c := startFakeCluster(t, 13, 1)
		affected, other := c.upload("affected", 1), c.upload("other", 1)
		term, _ := c.startLeader()
		node := c.getNode(1)
		c.update(func() {
			node.disk = control.DiskStatus{Path: "/disk", State: api.DiskHung}
			node.unavailableKeys = []video.CopyKey{affected.Homes[0].Key(affected.Version)}
			node.inventoryID++
		})
		c.waitUntilDegraded(term, map[int]int{1: 1})
		c.waitUntil(func(t *assert.CollectT) { // a poll of a running node may have timed out
			require.Equal(t, []string{"disk /disk of storage-1 is hung"}, term.getStatus().Warnings)
			require.Equal(t, api.Health{Level: api.HealthWarning, Conditions: []api.Condition{
				{Level: api.HealthWarning, Message: "1 hung disk", Nodes: []string{"storage-1"}}, {Level: api.HealthWarning, Message: "1 video lacks fragments", VideosAtRisk: true},
			}}, term.getStatus().Health)
		})
		require.Zero(t, c.pullCount.Load(), "a hung disk has the repair delay")

		c.update(func() { node.disk = lost })
		c.waitUntilDegraded(term, map[int]int{})
		require.NotEqual(t, affected.Homes[0], c.getPlacement(affected).Homes[0])
		require.Equal(t, other.Homes, c.getPlacement(other).Homes)
		require.EqualValues(t, 1, c.pullCount.Load())
	}
}

func TestPullThatIsStuckOnAHungDiskIsRepeated(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 13, 1)
	c.upload("pilot", 1)
	var hasHung atomic.Bool
	onStep := func(step string, node *fakeNode) error {
		if step == "before pull" && !hasHung.Swap(true) {
			c.update(func() { node.disk.State = api.DiskHung })
			<-t.Context().Done()
		}
		return t.Context().Err()
	}
	c.onStep.Store(&onStep)
	c.startLeader()
	c.drain(1)
	c.waitUntilConverged(0)
}

func TestStatusNamesUnreadableVideos(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 17, 1)
	c.settings.RepairDelay = 0
	c.upload("lost", 1)
	c.upload("intact", 6)
	for id := video.NodeID(1); id <= 5; id++ {
		clear(c.getNode(id).isCorrupt)
	}
	term, _ := c.startLeader()
	c.waitUntilDegraded(term, map[int]int{5: 1})
	status := term.getStatus()
	require.Equal(t, []string{"lost"}, status.Durability.UnreadableVideoIDs)
	require.Equal(t, api.Condition{Level: api.HealthCritical, Message: "1 video cannot be played", Videos: []string{"lost"}, VideosAtRisk: true}, status.Health.Conditions[0])
	require.Contains(t, status.Warnings, "1 video versions have fewer than 8 available fragments, among them lost")
}

func (c *fakeCluster) countScannedRecords() int {
	var metric dto.Metric
	require.NoError(c.t, c.metrics.scannedRecords.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

func TestFlappingNodeCostsOnlyItsOwnRecords(t *testing.T) {
	t.Parallel()
	const otherCount = 100
	c := startFakeCluster(t, 13, 1)
	c.settings.Rebalance = false
	c.upload("pilot", 1)
	for index := range otherCount {
		c.upload(fmt.Sprint("other-", index), 2)
	}
	term, _ := c.startLeader()
	c.waitUntil(func(t *assert.CollectT) {
		require.EqualValues(t, otherCount+1, c.countScannedRecords())
	})
	for range 2 {
		c.setDown(true, 1)
		c.waitUntilDegraded(term, map[int]int{1: 1})
		c.setDown(false, 1)
		c.waitUntilDegraded(term, map[int]int{})
	}
	require.Less(t, c.countScannedRecords(), 2*otherCount)
}
