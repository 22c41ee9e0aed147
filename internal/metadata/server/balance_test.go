package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSelectShardToLead(t *testing.T) {
	const self, none = 0, -1
	for name, test := range map[string]struct {
		leaders        []int
		expectedSource int
	}{
		"one shard":              {[]int{1}, none},
		"difference of 1":        {[]int{0, 1, 1, 2, 2}, none},
		"self leads the most":    {[]int{0, 0, 0, 1}, none},
		"shard without a leader": {[]int{1, 1, 1, -1}, none},
		"busiest member":         {[]int{1, 1, 2, 2, 2}, 2},
	} {
		source := none
		if shardIndex, isFound := selectShardToLead(test.leaders, self); isFound {
			source = test.leaders[shardIndex]
		}
		require.Equal(t, test.expectedSource, source, name)
	}
}
