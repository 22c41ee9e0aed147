// Package parallel divides a pass over a long slice among several cores.
//
// The chunks depend only on the slice's length, so a result is the same on every machine. A short slice is one chunk.
package parallel

import (
	"slices"
	"sync"
)

const minChunkLength, maxChunkCount = 20_000, 8

// MapChunks calls process concurrently with each chunk and the index of its first item, and returns the results in order.
// There is at least one chunk.
func MapChunks[Item, Result any](items []Item, process func(firstIndex int, chunk []Item) Result) []Result {
	results := make([]Result, min(max(len(items)/minChunkLength, 1), maxChunkCount))
	processChunk := func(index int) {
		first, end := index*len(items)/len(results), (index+1)*len(items)/len(results)
		results[index] = process(first, items[first:end])
	}
	var group sync.WaitGroup
	for index := 1; index < len(results); index++ {
		group.Go(func() { processChunk(index) })
	}
	processChunk(0)
	group.Wait()
	return results
}

// Filter returns the items for which isSelected is true, in order. Its calls are concurrent.
func Filter[Item any](items []Item, isSelected func(Item) bool) []Item {
	return slices.Concat(MapChunks(items, func(_ int, chunk []Item) (selected []Item) {
		for _, item := range chunk {
			if isSelected(item) {
				selected = append(selected, item)
			}
		}
		return selected
	})...)
}
