package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestPlaybackRatesExcludeTimeWithoutLeader(t *testing.T) {
	var window playbackWindow
	now := time.Unix(1e9, 0)
	for _, segmentCount := range []int{600, 100, 100} {
		now = now.Add(time.Second)
		window.add(now, "gateway-0", control.PlaybackCounters{Viewers: 400, Segments: segmentCount})
		window.add(now, "gateway-1", control.PlaybackCounters{Viewers: 200, Segments: segmentCount / 2})
	}
	status := window.summarize(now)
	assert.Equal(t, 600, status.Viewers)
	assert.InDelta(t, 150, status.SegmentsPerSecond, 1e-9)
	assert.Zero(t, window.summarize(now.Add(2*playbackWindowDuration)))
}

func TestStallRatioIsAFractionOfTheWatchTime(t *testing.T) {
	var window playbackWindow
	now := time.Unix(1e9, 0)
	window.add(now, "gateway-0", control.PlaybackCounters{LateSeconds: 12, MediaSeconds: 4})
	assert.InDelta(t, 0.75, window.summarize(now).StallRatio, 1e-9)
}
