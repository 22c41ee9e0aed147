package parallel

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChunksCoverEachItemOnceInOrder(t *testing.T) {
	for _, length := range []int{0, 1, 2*minChunkLength + 1, 3*minChunkLength*maxChunkCount + 5} {
		items := make([]int, length)
		for index := range items {
			items[index] = index
		}
		for _, isAtItsIndex := range MapChunks(items, func(firstIndex int, chunk []int) bool { return len(chunk) == 0 || chunk[0] == firstIndex }) {
			require.True(t, isAtItsIndex)
		}
		isOdd := func(item int) bool { return item%2 == 1 }
		expected := slices.DeleteFunc(slices.Clone(items), func(item int) bool { return !isOdd(item) })
		require.True(t, slices.Equal(expected, Filter(items, isOdd)), "length %d", length)
	}
}
