package readiness

import (
	"cmp"
	"context"
	"time"
)

const (
	// A process is starved once all its wake-ups have been late by maxWakeupDelay for minStarvedDuration. The
	// first may end a pause, so it counts for at most half of that time.
	wakeupInterval, maxWakeupDelay, minStarvedDuration = 50 * time.Millisecond, 200 * time.Millisecond, 1500 * time.Millisecond
	// maxDelayForStarved replaces maxPeerDelay in a comparison with a starved process, because a busy peer is still far better.
	maxDelayForStarved = time.Second
	// A wake-up counts only if the process has used under maxStarvedShare of one processor meanwhile. An overloaded one still serves.
	maxStarvedShare = 0.1
)

// progress is the latest time at which the process is known to have run.
type progress struct {
	at      time.Time
	cpuTime time.Duration
	// starvedSince is zero unless this is a late wake-up.
	starvedSince time.Time
}

// monitorWakeups sets isStarved until ctx ends, except on a sole gateway. It is separate from the
// probes, because each wait for another goroutine can take a starved process seconds.
func (m *Monitor) monitorWakeups(ctx context.Context) {
	defer m.progress.Store(nil)
	for isTimely := true; ; {
		sleptAt := time.Now()
		if m.sleptAt.Store(&sleptAt); isTimely {
			m.progress.Store(&progress{at: sleptAt, cpuTime: m.GetCPUTime()})
			m.publishResult(ctx, func() { m.isStarved.Store(false) })
		}
		select {
		case <-ctx.Done():
			return
		case <-m.after(wakeupInterval):
		}
		elapsed := time.Since(sleptAt)
		if elapsed > wakeupInterval+maxPeerDelay {
			m.lateAt.Store(new(time.Now()))
		}
		isTimely = elapsed < wakeupInterval+maxWakeupDelay
		m.CheckStarvation(ctx)
	}
}

// CheckStarvation records a late wake-up, and otherwise returns at once. Each request should call it,
// because monitorWakeups waits behind all of them.
func (m *Monitor) CheckStarvation(ctx context.Context) {
	previous := m.progress.Load()
	if previous == nil || time.Since(previous.at) < wakeupInterval+maxWakeupDelay {
		return
	}
	current := &progress{at: time.Now(), cpuTime: m.GetCPUTime()}
	if elapsed := current.at.Sub(previous.at); (current.cpuTime - previous.cpuTime).Seconds() < maxStarvedShare*elapsed.Seconds() {
		current.starvedSince = cmp.Or(previous.starvedSince, current.at.Add(-min(elapsed, minStarvedDuration/2)))
	}
	if m.progress.CompareAndSwap(previous, current) {
		isStarved := !current.starvedSince.IsZero() && current.at.Sub(current.starvedSince) >= minStarvedDuration && len(m.drawPeers()) > 0
		m.publishResult(ctx, func() { m.isStarved.Store(isStarved) })
	}
}

func (m *Monitor) isLastWakeupLate() bool {
	latest := m.progress.Load()
	return latest != nil && !latest.starvedSince.IsZero()
}

// isWakeupOverdue covers a delay that has ended before monitorWakeups has run again. Call it before reading what that records.
func (m *Monitor) isWakeupOverdue(maxDelay time.Duration) bool {
	sleptAt := m.sleptAt.Load()
	return sleptAt != nil && time.Since(*sleptAt) > wakeupInterval+maxDelay
}
