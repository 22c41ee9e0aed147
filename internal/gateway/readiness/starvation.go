package readiness

import (
	"context"
	"time"
)

const (
	// A process is starved once all its wake-ups have been late by maxWakeupDelay for minStarvedDuration. That
	// time begins after the first, which may end a pause.
	wakeupInterval, maxWakeupDelay, minStarvedDuration = 50 * time.Millisecond, 200 * time.Millisecond, 1500 * time.Millisecond
	// maxDelayForStarved replaces maxPeerDelay in a comparison with a starved process, because a busy peer is still far better.
	maxDelayForStarved = time.Second
	// A wake-up counts only if the process has used under maxStarvedShare of one processor meanwhile. An overloaded one still serves.
	maxStarvedShare = 0.1
)

// monitorWakeups sets isStarved until ctx ends, except on a sole gateway. It is separate from the
// probes, because each wait for another goroutine can take a starved process seconds.
func (m *Monitor) monitorWakeups(ctx context.Context) {
	for firstLateAt := time.Now(); ; {
		sleptAt, cpuTime := time.Now(), m.GetCPUTime()
		m.sleptAt.Store(&sleptAt)
		select {
		case <-ctx.Done():
			return
		case <-m.after(wakeupInterval):
		}
		elapsed := time.Since(sleptAt)
		if elapsed > wakeupInterval+maxPeerDelay {
			m.lateAt.Store(new(time.Now()))
		}
		isLate := elapsed >= wakeupInterval+maxWakeupDelay && (m.GetCPUTime()-cpuTime).Seconds() < maxStarvedShare*elapsed.Seconds()
		if wasLate := m.isLastWakeupLate.Swap(isLate); !wasLate {
			firstLateAt = time.Now()
		}
		isStarved := isLate && time.Since(firstLateAt) >= minStarvedDuration && len(m.drawPeers()) > 0
		m.publishResult(ctx, func() { m.isStarved.Store(isStarved) })
	}
}

// isWakeupOverdue covers a delay that has ended before monitorWakeups has run again. Call it before reading what that records.
func (m *Monitor) isWakeupOverdue(maxDelay time.Duration) bool {
	sleptAt := m.sleptAt.Load()
	return sleptAt != nil && time.Since(*sleptAt) > wakeupInterval+maxDelay
}
