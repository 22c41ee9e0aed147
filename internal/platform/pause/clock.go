// Package pause measures how long this process was stopped or starved of CPU. A peer's silence
// during that time is no evidence of its failure.
package pause

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// Instant is one reading of a Clock.
type Instant struct {
	time.Time
	pausedTotal time.Duration
}

// GetPausedTimeSince returns the time since earlier in which the process was paused.
func (i Instant) GetPausedTimeSince(earlier Instant) time.Duration {
	return i.pausedTotal - earlier.pausedTotal
}

// GetRunningTimeSince returns the time since earlier in which the process was not paused.
func (i Instant) GetRunningTimeSince(earlier Instant) time.Duration {
	return i.Sub(earlier.Time) - i.GetPausedTimeSince(earlier)
}

// Clock counts the time beyond MaxTickGap between two calls of Tick as a pause. It counts none
// before the first call, and is safe for concurrent use.
type Clock struct {
	MaxTickGap time.Duration
	mutex      sync.Mutex
	lastTick   Instant
	// Input that has waited since pauseStart may be unread until the process has run for readTime after lastTick.
	pauseStart time.Time
	readTime   time.Duration
}

// Run calls Tick until ctx ends, for a caller without a periodic loop of its own.
func (c *Clock) Run(ctx context.Context) { wait.Repeat(ctx, c.MaxTickGap/2, func() { c.Tick() }) }

// Tick records that the process is running, and returns its pause since the previous call.
func (c *Clock) Tick() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.lastTick
	now := c.readLocked()
	c.pauseStart, c.readTime = c.getUnreadInputLocked(now)
	c.lastTick = now
	return c.lastTick.GetPausedTimeSince(previous)
}

// Now includes a pause that has just ended, which the caller may notice before the next tick.
func (c *Clock) Now() Instant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readLocked()
}

// GetMaxInputDelay returns how long input that is read now may have waited in the kernel because of a pause.
// It assumes that such input is read within MaxTickGap of running time after the pause.
func (c *Clock) GetMaxInputDelay() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.readLocked()
	if pauseStart, readTime := c.getUnreadInputLocked(now); readTime > 0 {
		return now.Sub(pauseStart)
	}
	return 0
}

// getUnreadInputLocked returns the values of pauseStart and readTime at now.
func (c *Clock) getUnreadInputLocked(now Instant) (pauseStart time.Time, readTime time.Duration) {
	if now.GetPausedTimeSince(c.lastTick) == 0 { // A tick that is later than Run's interval follows a short pause.
		return c.pauseStart, max(0, c.readTime-min(now.Sub(c.lastTick.Time), c.MaxTickGap/2))
	} else if c.readTime > 0 { // Input from the previous pause has waited through this one too.
		return c.pauseStart, c.MaxTickGap
	}
	return c.lastTick.Time, c.MaxTickGap
}

func (c *Clock) readLocked() Instant {
	now := Instant{time.Now(), c.lastTick.pausedTotal}
	if !c.lastTick.IsZero() {
		now.pausedTotal += max(0, now.Sub(c.lastTick.Time)-c.MaxTickGap)
	}
	return now
}
