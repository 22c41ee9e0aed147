package markers

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestRangeStartChangesForEveryNewWitness(t *testing.T) {
	for _, nodeCount := range []int{13, 14, 100} {
		nodes := make([]cluster.Node, nodeCount)
		for index := range nodes {
			nodes[index] = cluster.Node{ID: video.NodeID(index + 1), Role: cluster.RoleStorage, Mode: cluster.ModeActive}
		}
		before := NewRing(nodes)
		nodes[3].Mode = cluster.ModeDraining
		after := NewRing(nodes)
		startsBefore, startsAfter := before.GetRangeStarts(), after.GetRangeStarts()
		for index := range 1000 {
			id := fmt.Sprint("video-", index)
			witnesses := after.ListWitnesses(id)
			require.Len(t, witnesses, witnessCount)
			require.NotContains(t, witnesses, nodes[3].ID)
			for _, node := range witnesses {
				require.True(t, slices.Contains(before.ListWitnesses(id), node) || startsBefore[node] != startsAfter[node], "node %d of %d", node, nodeCount)
			}
		}
	}
}
