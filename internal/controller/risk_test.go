package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestVideosWithoutRedundancyAreCriticalAndListed(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 2)
	retained, current := c.upload("pilot", 1), c.upload("pilot", 1)
	term, _ := c.startLeader()
	c.setDown(true, 1, 2, 3)
	c.waitUntilDegraded(term, map[int]int{3: 2})
	c.waitUntil(func(t *assert.CollectT) { // a poll of a running node may have timed out
		require.Equal(t, "2 videos lack fragments", term.getStatus().Health.Conditions[2].Message)
	})

	c.setDown(true, 4)
	c.waitUntilDegraded(term, map[int]int{4: 2})
	c.waitUntil(func(t *assert.CollectT) {
		require.Equal(t, api.Condition{Level: api.HealthCritical, Message: "2 videos stop playing with one more failure", VideosAtRisk: true}, term.getStatus().Health.Conditions[0])
		list, err := term.serveVideosAtRisk(c.t.Context(), &control.RiskRequest{Limit: 2})
		require.NoError(t, err)
		down := []string{"storage-1", "storage-2", "storage-3", "storage-4"}
		require.ElementsMatch(t, []api.VideoAtRisk{
			{ID: "pilot", Version: retained.Version.String(), AvailableFragments: 8, UnavailableNodes: down},
			{ID: "pilot", Version: current.Version.String(), AvailableFragments: 8, UnavailableNodes: down, Current: true},
		}, list.Videos)
		require.Empty(t, list.NextAfter)
	})
}

func TestVideoThatDependsOnAZoneIsListedOnce(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 0, 1)
	for index := range video.TotalFragments {
		c.addNode(fmt.Sprint("zone-", index/7))
	}
	expected := api.VideoAtRisk{ID: "pilot", Version: c.upload("pilot", 1).Version.String(), Current: true, AvailableFragments: 12, RequiredZone: "zone-0"}
	term, _ := c.startLeader()
	checkList := func(collected *assert.CollectT) {
		list, err := term.serveVideosAtRisk(t.Context(), &control.RiskRequest{Limit: 10})
		require.NoError(collected, err)
		require.Equal(collected, &api.RiskList{Videos: []api.VideoAtRisk{expected}}, list)
	}
	c.waitUntil(checkList)
	c.setDown(true, 1)
	expected.AvailableFragments, expected.UnavailableNodes = 11, []string{"storage-1"}
	c.waitUntil(checkList)
}

func TestCountsAreStaleUntilANewLeaderHasScanned(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.upload("pilot", 1)
	c.setDown(true, 1)
	require.True(t, c.newIdleLeader().getStatus().Durability.Stale)
}
