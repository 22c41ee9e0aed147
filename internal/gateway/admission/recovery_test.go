package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/demand"
)

// waitForSegments returns a function that ends the requests of viewerCount stalled viewers.
func (f *fixture) waitForSegments(viewerCount int) (deliver func()) {
	var requests []demand.Request
	for range viewerCount {
		requests = append(requests, f.config.Tracker.BeginRequest(f.placement, demand.SegmentRequest{ArrivedAt: f.now, PlayedAt: f.now}))
	}
	return func() {
		for _, request := range requests {
			f.config.Tracker.EndRequest(request)
		}
	}
}

func TestWindowsGrowSlowlyAfterAllViewersHaveStalled(t *testing.T) {
	f := newFixture()
	deliver := f.waitForSegments(200)
	f.playViewers(0, 0, 20*time.Second)
	assert.Equal(t, firstWindowLength, f.LimitWindowLength(0))
	assert.Equal(t, 2, f.LimitWindowLength(2))
	assert.Zero(t, f.countAdmitted(10), "no request has ended late yet, and the servers report no load")
	deliver()
	f.playViewers(200, 0, 40*time.Second)
	assert.Equal(t, 10, f.countAdmitted(10))
	assert.Equal(t, firstWindowLength+3, f.LimitWindowLength(100))
	f.playViewers(200, 0, time.Minute)
	assert.Zero(t, f.LimitWindowLength(0))
}

func TestSurgeOrFewStallsLeaveWindowsUnlimited(t *testing.T) {
	f := newFixture()
	f.waitForSegments(f.countAdmitted(200))
	f.playViewers(0, 0, 3*time.Second)
	assert.Zero(t, f.LimitWindowLength(0))

	f = newFixture()
	f.playViewers(400, 0, 10*time.Second)
	f.waitForSegments(200)
	f.playViewers(400, 0, 10*time.Second)
	assert.Zero(t, f.LimitWindowLength(0))
}
