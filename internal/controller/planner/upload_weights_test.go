package planner

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// Each upload needs one of the 5 small nodes, which have room for 1,200 copies.
func TestUploadsFillNodesOfDifferentSizesTogether(t *testing.T) {
	const smallCopyCount, largeCopyCount = 240, 960
	servers := make([]Server, 16)
	for index := range servers {
		servers[index] = Server{Node: cluster.Node{ID: video.NodeID(index), Mode: cluster.ModeActive}, Up: true}
		if servers[index].Status.FreeBytes = largeCopyCount; index < 5 {
			servers[index].Status.FreeBytes = smallCopyCount
		}
	}
	var nodes fleet
	for uploadCount, random := 0, rand.New(rand.NewPCG(1, 1)); ; uploadCount++ {
		nodes.update(servers, 1)
		var candidates []optimizer.Candidate
		for index, weight := range nodes.computeUploadWeights(true) {
			candidates = append(candidates, optimizer.Candidate{Node: video.NodeID(index), Weight: weight})
		}
		chosen, err := optimizer.ChooseServers(candidates, nil, video.TotalFragments, random)
		if err != nil {
			require.Greater(t, uploadCount, largeCopyCount*98/100)
			return
		}
		for _, server := range chosen {
			servers[server.Node].Status.FreeBytes--
			servers[server.Node].Status.StoredBytes++
		}
	}
}
