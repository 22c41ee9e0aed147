package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model"
)

// setSeekingDisk gives the node a disk that is fast enough for the test not to wait for the pacing of moves.
func (n *fakeNode) setSeekingDisk() {
	n.model, n.disk.FreeBytes = model.Disk{Positioning: model.Service{Channels: 1, Shift: 0.001}, SecondsPerByte: 1e-11}, 1<<44
}

func TestReplicasFollowTheFleet(t *testing.T) {
	t.Parallel()
	const videoCount, nodeCount = 48, 15
	c := startFakeCluster(t, nodeCount, 1)
	c.settings.Rebalance, c.settings.RepairDelay = false, 0
	for _, node := range c.nodes {
		node.setSeekingDisk()
	}
	// Each video has one small run, which gets a replica and an alternate. Nodes 13 to 15 hold no homes.
	section := schema.EncodeReplicaSection(&video.Placement{Runs: []video.Run{{Segments: video.ObjectRange{First: 1, Count: 150}, SegmentBytes: 64_000, IsAuxiliary: true}}})
	require.NoError(t, backup.LoadRecords(t.Context(), c.catalog, func(yield func(*video.Record) bool) {
		for index := range videoCount {
			record := catalogtest.NewRecord(fmt.Sprint("video-", index), 1)
			record.ReplicaSection = section
			if c.writeFiles(record); !yield(record) {
				return
			}
		}
	}))
	// waitForReplicas waits until every video has both on different nodes, and node has from minCount to maxCount of them.
	waitForReplicas := func(node video.NodeID, minCount, maxCount int) {
		t.Helper()
		c.waitUntil(func(t *assert.CollectT) {
			heldCount := 0
			assert.NoError(t, c.catalog.ScanPlacements(c.t.Context(), 0, func(placement *video.Placement) error {
				if extras := placement.Extras; assert.Len(t, extras, 2) {
					assert.True(t, extras[0].IsAlternate() != extras[1].IsAlternate() && extras[0].Node != extras[1].Node, "%v", extras)
					if extras[0].Node == node || extras[1].Node == node {
						heldCount++
					}
				}
				return nil
			}))
			assert.True(t, minCount <= heldCount && heldCount <= maxCount, "node %d holds %d replicas", node, heldCount)
		})
	}
	c.startLeader()
	waitForReplicas(13, 6, 8) // No replica moves between 80% and 125% of the mean of 6.4.

	added := c.addNode("")
	c.update(added.setSeekingDisk)
	waitForReplicas(added.ID, 6, 6)

	c.drain(13)
	c.setDown(true, 14)
	for _, node := range []video.NodeID{13, 14} {
		waitForReplicas(node, 0, 0)
	}
	c.waitUntilConverged(0)
}
