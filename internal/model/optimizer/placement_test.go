package optimizer

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func createCandidates(count, zoneCount int) []Candidate {
	candidates := make([]Candidate, count)
	for i := range candidates {
		candidates[i] = Candidate{Node: video.NodeID(i + 1), Zone: fmt.Sprint(i % zoneCount), Weight: 1}
	}
	return candidates
}

func TestChooseServersLimitsZones(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for zoneCount, limit := range map[int]int{1: 12, 2: 6, 3: 4, 5: 4} {
		candidates := createCandidates(30, zoneCount)
		candidates[0].Weight = 0
		for range 100 {
			chosen, err := ChooseServers(candidates, nil, 9, random)
			require.NoError(t, err)
			replacements, err := ChooseServers(candidates, chosen, 3, random)
			require.NoError(t, err)
			nodes, zones := map[video.NodeID]bool{}, map[string]int{}
			for _, server := range append(chosen, replacements...) {
				nodes[server.Node] = true
				zones[server.Zone]++
				require.LessOrEqual(t, zones[server.Zone], limit)
			}
			require.Len(t, nodes, 12)
			require.NotContains(t, nodes, candidates[0].Node)
		}
	}
}

func TestChooseServersFollowsWeights(t *testing.T) {
	random, candidates := rand.New(rand.NewPCG(1, 3)), createCandidates(24, 24)
	for i := range 12 {
		candidates[i].Weight = 3
	}
	heavyCount := 0
	for range 500 {
		chosen, err := ChooseServers(candidates, nil, 12, random)
		require.NoError(t, err)
		for _, server := range chosen {
			if server.Weight == 3 {
				heavyCount++
			}
		}
	}
	assert.InDelta(t, 0.75, float64(heavyCount)/(500*12), 0.015)
}

func TestChooseServersRefusesTooFew(t *testing.T) {
	_, err := ChooseServers(createCandidates(11, 1), nil, 12, nil)
	assert.ErrorIs(t, err, ErrTooFewServers)
}
