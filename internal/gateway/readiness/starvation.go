package readiness

import (
	"context"
	"time"
)

const (
	// A process is starved from minLateWakeups consecutive wake-ups that are late by maxWakeupDelay. A request needs at
	// least four wake-ups, so none meets the limit of a start.
	minLateWakeups, maxWakeupDelay = 2, 500 * time.Millisecond
	wakeupInterval                 = 50 * time.Millisecond
	// A wake-up counts only if the process has used under maxStarvedShare of one processor meanwhile. An overloaded one still serves.
	maxStarvedShare = 0.1
)

// monitorWakeups sets isStarved until ctx ends, except on a sole gateway. It is separate from the
// probes, because each wait for another goroutine can take a starved process seconds.
func (m *Monitor) monitorWakeups(ctx context.Context) {
	for lateCount := 0; ; {
		sleptAt, cpuTime := time.Now(), m.GetCPUTime()
		select {
		case <-ctx.Done():
			return
		case <-m.after(wakeupInterval):
		}
		elapsed := time.Since(sleptAt)
		if lateCount++; elapsed < wakeupInterval+maxWakeupDelay || (m.GetCPUTime()-cpuTime).Seconds() >= maxStarvedShare*elapsed.Seconds() {
			lateCount = 0
		}
		m.publishResult(ctx, func() { m.isStarved.Store(lateCount >= minLateWakeups && len(m.drawPeers()) > 0) })
	}
}
