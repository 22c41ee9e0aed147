package optimizer

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func createZones(sizes ...int) (candidates []Candidate) {
	for zoneIndex, size := range sizes {
		for range size {
			candidates = append(candidates, Candidate{Node: video.NodeID(len(candidates) + 1), Zone: fmt.Sprint("zone-", zoneIndex), Weight: 1})
		}
	}
	return candidates
}

func countByZone(servers []Candidate) ZoneSizes {
	counts := ZoneSizes{}
	for _, server := range servers {
		counts[server.Zone]++
	}
	return counts
}

func TestChooseServersSpreadsEvenlyOverZones(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct{ sizes, expected []int }{
		{[]int{9, 9}, []int{6, 6}},
		{[]int{6, 6, 6}, []int{4, 4, 4}},
		{[]int{4, 50, 50}, []int{4, 4, 4}},
		{[]int{5, 5, 5, 5}, []int{3, 3, 3, 3}},
		{[]int{3, 6, 6, 6}, []int{3, 3, 3, 3}},
		{slices.Repeat([]int{20}, 5), []int{2, 2, 2, 3, 3}},
		{slices.Repeat([]int{10}, 20), slices.Repeat([]int{1}, 12)},
	} {
		candidates := createZones(test.sizes...)
		for range 50 {
			chosen, err := ChooseServers(candidates, nil, video.TotalFragments, random)
			require.NoError(t, err)
			require.Equal(t, test.expected, slices.Sorted(maps.Values(countByZone(chosen))), "zone sizes %v", test.sizes)
			replacements, err := ChooseServers(candidates, chosen[2:], 2, random)
			require.NoError(t, err)
			require.Equal(t, test.expected, slices.Sorted(maps.Values(countByZone(append(replacements, chosen[2:]...)))), "zone sizes %v", test.sizes)
		}
	}
}

func TestSmallZoneGetsOnlyItsShare(t *testing.T) {
	const videoCount = 2000
	random, candidates, count := rand.New(rand.NewPCG(1, 2)), createZones(3, 39, 39, 39), 0
	for range videoCount {
		chosen, err := ChooseServers(candidates, nil, video.TotalFragments, random)
		require.NoError(t, err)
		count += countByZone(chosen)["zone-0"]
	}
	require.Less(t, count, maxZoneOverload*videoCount*video.TotalFragments*3/len(candidates))
}
