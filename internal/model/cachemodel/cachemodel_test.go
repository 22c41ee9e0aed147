package cachemodel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMissRatioMatchesLRU(t *testing.T) {
	const objectCount, cachedCount, requestCount = 2000, 100, 100_000
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 5, objectCount-1)
	var requestCounts [objectCount]float64
	var cached []uint64 // the least recently used first
	missCount := 0.0
	for range requestCount {
		object := popularity.Uint64()
		requestCounts[object]++
		if index := slices.Index(cached, object); index >= 0 {
			cached = slices.Delete(cached, index, index+1)
		} else {
			missCount++
		}
		cached = append(cached[max(0, len(cached)+1-cachedCount):], object)
	}
	var demand Demand
	for _, count := range requestCounts {
		demand.Add(1e6, count/requestCount)
	}
	assert.InDelta(t, missCount/requestCount, demand.ComputeMissRatio(demand.FindResidence(cachedCount*1e6)), 0.01)
}
