package controller

import (
	"fmt"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func (c *fakeCluster) waitUntil(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, convergenceTimeout, 50*time.Millisecond)
}

// waitUntilConverged waits until every version has 12 intact homes on distinct active nodes that
// are up, no intent or retirement is open, and those nodes hold no other files than unknownCount unknown ones.
func (c *fakeCluster) waitUntilConverged(unknownCount int) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		nodes, err := c.catalog.ListNodes(c.t.Context())
		require.NoError(t, err)
		modes := map[video.NodeID]cluster.Mode{}
		for _, node := range nodes {
			require.NotEqual(t, cluster.ModeDraining, node.Mode)
			modes[node.ID] = node.Mode
		}
		expectedCount, fileCount := unknownCount, 0
		for shardIndex := range c.catalog.ShardCount() {
			require.NoError(t, c.catalog.ScanCopyIntents(c.t.Context(), shardIndex, func(intent catalog.CopyIntent) error {
				return fmt.Errorf("open intent %+v", intent)
			}))
			require.NoError(t, c.catalog.ScanRetirements(c.t.Context(), shardIndex, func(retirement catalog.StoredRetirement) error {
				return fmt.Errorf("open retirement %+v", retirement)
			}))
			require.NoError(t, c.catalog.ScanPlacements(c.t.Context(), shardIndex, func(placement *video.Placement) error {
				c.mutex.Lock()
				defer c.mutex.Unlock()
				isUsed := map[video.NodeID]bool{}
				for _, home := range placement.Homes {
					if !c.isIntact(placement.Version, home) || c.getNode(home.Node).isDown || modes[home.Node] != cluster.ModeActive || isUsed[home.Node] {
						return fmt.Errorf("video %s has the bad home %+v", placement.ID, home)
					}
					isUsed[home.Node] = true
				}
				expectedCount += len(placement.ListCopies())
				return nil
			}))
		}
		c.update(func() {
			for _, node := range c.nodes {
				if !node.isDown {
					fileCount += len(node.isCorrupt)
				}
			}
		})
		require.Equal(t, expectedCount, fileCount, "files")
	})
}
