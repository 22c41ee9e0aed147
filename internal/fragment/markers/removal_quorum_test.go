package markers

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestNewNodesDisplaceNoNodeOfARangeUntilItsReadersCanLearnOfThem(t *testing.T) {
	const limit = 100
	nodes := make([]cluster.Node, 3*limit)
	for index := range nodes {
		nodes[index] = cluster.Node{ID: video.NodeID(index + 1), Role: cluster.RoleStorage, Mode: cluster.ModeActive}
	}
	before, after := NewRemovalRing(nodes[:limit]), NewRemovalRing(nodes)
	for partition := 0; partition < PartitionCount; partition += 100 {
		require.Subset(t, after.ListRange(partition, limit), before.ListRange(partition, 0))
	}
	require.False(t, after.HasQuorumInEveryRange(limit, func(id video.NodeID) bool { return id > limit-10 }))
	require.True(t, after.HasQuorumInEveryRange(limit, func(id video.NodeID) bool { return id > maxMissedNodes }))
}
