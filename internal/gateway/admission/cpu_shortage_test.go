package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/demand"
)

func TestRefusalsEndWithAShortageOfCPUTime(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.playViewers(400, 0, time.Minute)
	f.playViewers(80, 100, time.Minute) // Other processes take the processors.
	f.playViewers(80, 0, time.Minute)
	assert.Equal(t, 100, f.countAdmitted(100))
}

func TestSaturationWithoutViewersLeavesNoLimit(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.playViewers(0, 100, time.Minute) // Uploads take the processors.
	assert.True(t, f.IsAtGatewayLimit())
	f.playViewers(0, 0, 4*time.Second)
	assert.False(t, f.IsAtGatewayLimit())
	assert.Equal(t, 1000, f.countAdmitted(1000))
}

func TestStartsThatFillBuffersRaiseTheLimitAfterAShortageOfCPUTime(t *testing.T) {
	const startsPerSecond, bufferSegmentCount = 10, 7
	f, viewerCount := newFixture(), 80
	f.setStates(ServerState{})
	f.playViewers(400, 0, time.Minute)
	f.playViewers(viewerCount, 100, time.Minute)
	for second := range 32 {
		admittedCount := f.countAdmitted(startsPerSecond)
		if viewerCount += admittedCount; second >= 10 {
			assert.Equal(t, startsPerSecond, admittedCount, "%d s after the shortage", second)
		}
		for range bufferSegmentCount * admittedCount {
			f.config.Tracker.RecordDelivery(f.placement, demand.Delivery{PlayedAt: f.now.Add(30 * time.Second)})
		}
		f.playViewers(viewerCount, 0, time.Second)
	}
}

// countRefusalsAfterSlowdown offers 10 starts a second from 10 s after a saturation at 70% of the usual throughput.
// From its end, the gateway has the given wake-up delay. Each admitted start fills a buffer.
func countRefusalsAfterSlowdown(wakeupDelay time.Duration) (refusedCount int) {
	const startsPerSecond, bufferSegmentCount = 10, 7
	f, viewerCount := newFixture(), 280
	f.setStates(ServerState{})
	f.playViewers(400, 0, time.Minute)
	f.wakeupDelay = 200 * time.Millisecond
	f.playViewers(viewerCount, 0, time.Minute)
	f.wakeupDelay = wakeupDelay
	f.playViewers(viewerCount, 0, 10400*time.Millisecond) // At whole seconds, the tracker's slots omit the latest viewers.
	for range 10 {
		admittedCount := f.countAdmitted(startsPerSecond)
		viewerCount, refusedCount = viewerCount+admittedCount, refusedCount+startsPerSecond-admittedCount
		for range bufferSegmentCount * admittedCount {
			f.config.Tracker.RecordDelivery(f.placement, demand.Delivery{PlayedAt: f.now.Add(30 * time.Second)})
		}
		f.playViewers(viewerCount, 0, time.Second)
	}
	return refusedCount
}

func TestLimitEndsOnceNoWorkWaits(t *testing.T) {
	assert.Zero(t, countRefusalsAfterSlowdown(0))
	assert.Equal(t, 100, countRefusalsAfterSlowdown(20*time.Millisecond), "short waits mean that the gateway is still near its capacity")
}
