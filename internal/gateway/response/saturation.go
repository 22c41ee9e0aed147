package response

import (
	"context"
	"runtime"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A sample is late if a runnable goroutine has waited longer than maxSchedulingDelay.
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
		yieldedAt := time.Now()
		runtime.Gosched()
		if time.Since(yieldedAt) > maxSchedulingDelay {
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
