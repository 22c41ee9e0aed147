package controller

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

// startZonedCluster puts each node into the zone that one letter of zones names.
func startZonedCluster(t *testing.T, zones string) *fakeCluster {
	c := startFakeCluster(t, 0, 1)
	for _, zone := range zones {
		c.addNode(string(zone))
	}
	return c
}

func (c *fakeCluster) waitUntilSpread(record *video.Record, expected ...int) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		counts := map[string]int{}
		for _, home := range c.getPlacement(record).Homes {
			counts[c.getNode(home.Node).Zone]++
		}
		require.Equal(t, expected, slices.Sorted(maps.Values(counts)))
	})
}

func TestZoneRuleIsRestoredAndKept(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, "aaaaaabbbbbbcccccc")
	var records []*video.Record
	for index := range 5 {
		records = append(records, c.upload(fmt.Sprint("video-", index), 1))
	}
	waitForAll := func() {
		for _, record := range records {
			c.waitUntilSpread(record, 4, 4, 4)
		}
	}
	c.startLeader()
	waitForAll()
	c.drain(2)
	c.waitUntilConverged(0)
	waitForAll()
	require.EqualValues(t, 5*5, c.pullCount.Load(), "4 corrections and 1 drained fragment for each video")
}

func TestStoredVideoIsSpreadEvenly(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, "aaaabbbbcccdcddd")
	record := c.upload("pilot", 1)
	c.startLeader()
	c.waitUntilSpread(record, 3, 3, 3, 3)
	require.EqualValues(t, 2, c.pullCount.Load())
}

func TestReturningZoneGetsItsIntactHomesBackWithoutCopying(t *testing.T) {
	t.Parallel()
	c := startZonedCluster(t, "abcabcabcabcabcabc")
	c.settings.RepairDelay = 0
	record, zone := c.upload("pilot", 1), []video.NodeID{1, 4, 7, 10, 13, 16}
	term, _ := c.startLeader()
	c.setDown(true, zone...)
	c.waitUntilSpread(record, 6, 6)
	require.Len(t, c.getPlacement(record).Extras, 4)
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, 1, term.getStatus().Durability.ZoneExcessVideos) })

	c.update(func() { c.getNode(1).isCorrupt[record.Homes[0].Key(record.Version)] = true })
	c.setDown(false, zone...)
	c.waitUntilSpread(record, 4, 4, 4)
	c.waitUntil(func(t *assert.CollectT) {
		require.Empty(t, c.getPlacement(record).Extras)
		require.Empty(t, term.getStatus().Warnings)
	})
	c.waitUntilConverged(0)
	require.EqualValues(t, 4+1, c.pullCount.Load(), "only the corrupt home is copied again")
}
