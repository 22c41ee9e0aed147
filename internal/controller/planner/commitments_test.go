package planner

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model"
)

func TestOnlyWindowsBeyondTheRecentWasteHaveNoViewers(t *testing.T) {
	p := &Planner{videos: videoTable{age: 100}}
	p.fleet.upCount = 12
	p.videos.reads.delivered = model.Traffic{Requests: 3000, Misses: 3300}
	assert.Equal(t, 1.0, p.computeWatchedShare(model.Traffic{Requests: 100, Misses: 150}))
	assert.InDelta(t, 0.2, p.computeWatchedShare(model.Traffic{Requests: 10, Misses: 100}), 1e-6, "most viewers have left")
	p.videos.reads.delivered.Misses = 12000
	assert.Equal(t, 1.0, p.computeWatchedShare(model.Traffic{Requests: 100, Misses: 400}), "viewers switch so often that they play a quarter of each window")
}
