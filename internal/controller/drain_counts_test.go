package controller

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// An audit reads the inventories first, so it takes a home that a running task has just committed for absent.
func TestHomeThatARunningDrainHasMovedIsNotCountedAsMissing(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 14, 1)
	record := c.upload("pilot", 1)
	c.settings.Rebalance = false
	c.onStep.Store(new(func(step string, node *fakeNode) error {
		if step == "before pull" && node.ID == 14 {
			<-t.Context().Done()
		}
		return nil
	}))
	c.drain(1)
	c.drain(2)
	term, _ := c.startLeader()
	var moved video.Copy
	c.waitUntil(func(t *assert.CollectT) {
		for _, home := range c.getPlacement(record).Homes[:2] {
			if home.Node == 13 {
				moved = home
			}
		}
		assert.NotZero(t, moved.Node)
	})
	placement := c.getPlacement(record)
	placement.CreatedAt = placement.CreatedAt.AddDate(0, 0, -1)
	term.repairer.StartScan(term.fleet.GetView(), nil).Visit(t.Context(), placement, []video.Copy{moved}, nil)
	require.Zero(t, term.repairer.GetDurability().DegradedVideos)
}

func TestHomesOfFinishedMovesAreNotCountedAsMissing(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	placement, term := c.getPlacement(c.upload("pilot", 1)), c.newIdleLeader()
	placement.CreatedAt = placement.CreatedAt.AddDate(0, 0, -1)
	require.Zero(t, term.repairer.StartScan(term.fleet.GetView(), nil).Visit(t.Context(), placement, placement.Homes[:5], nil))
	require.Zero(t, term.repairer.GetDurability().DegradedVideos)
}

func TestDrainOfANodeThatIsDownIsMarkedAsUnconfirmed(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 14, 1)
	c.setDown(true, 13)
	c.drain(13)
	c.drain(14)
	c.startLeader()
	c.waitUntilConverged(0)
	for id, expected := range map[video.NodeID]bool{13: true, 14: false} {
		node, err := c.catalog.GetNode(t.Context(), c.getNode(id).Name)
		require.NoError(t, err)
		require.Equal(t, expected, node.MayMissDrain, node.Name)
	}
}
