package replicas

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestCacheKeepsAssignedRangesAgainstSlightlyBetterOnes(t *testing.T) {
	o := New(Config{})
	assign := func(scores ...float32) (starts []int64) {
		list := &cacheList{capacityBytes: 20, previous: o.caches.getAssignment(1)}
		for index, score := range scores {
			list.offerRange(cacheEntry{start: 10 * int64(index), bytes: 10, score: score}, 100)
		}
		o.caches.setLists(map[video.NodeID]*cacheList{1: list}, 0.5)
		for _, assigned := range o.caches.getAssignment(1).listRanges() {
			starts = append(starts, assigned.Start)
		}
		return starts
	}
	require.Empty(t, assign(0, 0))
	require.Equal(t, []int64{50, 0}, assign(4, 1, 2, 3, 1, 9))
	require.Equal(t, []int64{50, 0}, assign(4, 5, 5, 5, 5, 9))
	require.Equal(t, []int64{50, 20}, assign(4, 5, 8.5, 5, 5, 9))
}

// assignCatalog runs a pass over nodes with the given caches, and returns the replicas by key.
func assignCatalog(t *testing.T, c *syntheticCatalog, memoryBytes, flashBytes int64) map[video.CopyKey]video.Copy {
	for _, server := range c.view.Registered {
		server.Status.MemoryBytes, server.Status.FlashBytes = memoryBytes, flashBytes
	}
	c.fleet.Store(&fleetState{fleetSummary: fleetSummary{spaceBytes: 1e18, savedDisk: hardDisk}})
	c.applied = c.rankVideos(t, c.lastPass.Load().ranking)
	ranked := c.rankVideos(t, c.applied)
	c.comparePass(t, ranked)
	replicas := map[video.CopyKey]video.Copy{}
	for index := range c.videoCount {
		placement := c.generatePlacement(index)
		for _, extra := range placement.Extras {
			replicas[extra.Key(placement.Version)] = extra
		}
	}
	return replicas
}

func TestMemoryAndFlashAreAssignedPartsOfPrimaryReplicas(t *testing.T) {
	const nodeCount = 12
	for name, test := range map[string]struct {
		memoryBytes, flashBytes int64
		expectedBytes           float64
	}{
		"memory":             {24e9, 0, 0.95 * (24e9 - 1.96e9)},
		"flash":              {4e9, 20e9, 0.98 * 20e9},
		"memory for windows": {1e9, 0, 0},
	} {
		c := newSyntheticCatalog(6000, 1, nodeCount)
		replicas := assignCatalog(t, c, test.memoryBytes, test.flashBytes)
		var assignedBytes, alternateCount int64
		for _, server := range c.view.Registered {
			for _, assigned := range c.caches.getAssignment(server.ID).listRanges() {
				require.Equal(t, server.ID, replicas[assigned.Key].Node, name)
				require.False(t, replicas[assigned.Key].IsAlternate(), name)
				assignedBytes += assigned.GetLength()
			}
		}
		for _, stored := range replicas {
			if stored.IsAlternate() {
				alternateCount++
			}
		}
		require.Positive(t, alternateCount, name)
		require.InDelta(t, 0.975*test.expectedBytes, float64(assignedBytes)/nodeCount, 0.025*test.expectedBytes, name)
	}
}
