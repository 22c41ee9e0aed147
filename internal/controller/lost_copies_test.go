package controller

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// countIntactHomes returns the intact homes on running nodes of each video that lacks one.
func (c *fakeCluster) countIntactHomes(records []*video.Record) map[string]int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := map[string]int{}
	for _, record := range records {
		for _, home := range record.Homes {
			if c.isIntact(record.Version, home) && !c.getNode(home.Node).isDown {
				counts[record.ID]++
			}
		}
		if counts[record.ID] == video.TotalFragments {
			delete(counts, record.ID)
		}
	}
	return counts
}

// No repair finishes, so most versions wait in the queue, and only scans can count them.
func TestHealthAndRiskListMatchTheFilesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	const nodeCount, videoCount, faultKindCount = 14, 150, 5
	c, random := startFakeCluster(t, nodeCount, 2), rand.New(rand.NewPCG(1, 1))
	c.settings.Rebalance = false
	c.onStep.Store(new(func(string, *fakeNode) error {
		<-t.Context().Done()
		return t.Context().Err()
	}))
	var records []*video.Record
	for index := range videoCount {
		records = append(records, c.upload(fmt.Sprint("video-", index), video.NodeID(1+index%3)))
	}
	term, _ := c.startLeader()
	var emptied, stopped *fakeNode
	for step := range 2 * faultKindCount {
		node := c.getNode(video.NodeID(1 + random.IntN(nodeCount)))
		// changeFiles applies change to a random share of the node's homes.
		changeFiles := func(node *fakeNode, share float64, change func(record *video.Record, key video.CopyKey)) {
			for _, record := range records {
				for _, home := range record.Homes {
					if home.Node == node.ID && random.Float64() < share {
						change(record, home.Key(record.Version))
					}
				}
			}
		}
		c.update(func() {
			switch step % faultKindCount {
			case 0:
				emptied, node.damaged = node, nil
				changeFiles(node, 1, func(_ *video.Record, key video.CopyKey) { delete(node.isCorrupt, key) })
				node.inventoryID++
			case 1:
				stopped, node.isDown = node, true
			case 2:
				changeFiles(node, 0.5, func(record *video.Record, key video.CopyKey) {
					if c.isIntact(record.Version, record.Homes[key.Fragment]) {
						node.isCorrupt[key], node.damaged = true, append(node.damaged, control.StoredCopy{Key: key, VideoID: record.ID})
					}
				})
			case 3:
				stopped.isDown = false
			case 4: // An operator copies files back, without a restart.
				changeFiles(emptied, 0.5, func(_ *video.Record, key video.CopyKey) { emptied.isCorrupt[key] = false })
			}
		})
		expected, expectedHistogram := c.countIntactHomes(records), map[int]int{}
		for _, intactCount := range expected {
			expectedHistogram[video.TotalFragments-intactCount]++
		}
		c.waitUntil(func(collected *assert.CollectT) {
			durability := term.getStatus().Durability
			require.False(collected, durability.Stale)
			require.Equal(collected, expectedHistogram, durability.ByMissingFragments, "step %d", step)
			list, err := term.serveVideosAtRisk(t.Context(), &control.RiskRequest{Limit: videoCount})
			require.NoError(collected, err)
			listed := map[string]int{}
			for _, risk := range list.Videos {
				listed[risk.ID] = risk.AvailableFragments
			}
			require.Equal(collected, expected, listed, "step %d", step)
		})
	}
}
