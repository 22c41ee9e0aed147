package response

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/platform/nonblock"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A sample is late if its wake-up delay exceeds maxSchedulingDelay.
	maxSchedulingDelay = 20 * time.Millisecond
	samplingInterval   = 50 * time.Millisecond
	// Slow responses stay in memory for saturationHoldTime after late samples have led the others by two.
	saturationHoldTime = 2 * time.Second
	// A lead of overloadSampleCount outlasts a burst of requests or a garbage collection.
	overloadSampleCount = 6
)

// MonitorProcessors calls onOverload while the process lacks CPU time, until ctx ends. Responses
// are then slow although their viewers are not, and spilling them would take more of that time
// (journal/gateway-saturation.md).
func (s *Sender) MonitorProcessors(ctx context.Context, onOverload func()) {
	var lateCount int
	var saturatedAt time.Time
	wait.Repeat(ctx, samplingInterval, func() {
		delay := nonblock.MeasureWakeupDelay()
		if s.wakeupDelay.Store(int64(delay)); delay > maxSchedulingDelay {
			lateCount = min(lateCount+1, overloadSampleCount)
		} else {
			lateCount = max(lateCount-1, 0)
		}
		if lateCount > 1 {
			saturatedAt = time.Now()
		}
		if lateCount >= overloadSampleCount {
			onOverload()
		}
		s.isSaturated.Store(time.Since(saturatedAt) < saturationHoldTime)
	})
}

// GetWakeupDelay returns the latest sample of MonitorProcessors.
func (s *Sender) GetWakeupDelay() time.Duration { return time.Duration(s.wakeupDelay.Load()) }
