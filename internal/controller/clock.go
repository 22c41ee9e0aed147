package controller

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	tickInterval = 10 * time.Millisecond
	// maxTickGap is the most running time between two ticks. The process was paused for the rest.
	maxTickGap = 2 * tickInterval
)

// instant is one reading of a runningClock.
type instant struct {
	time.Time
	pausedTotal time.Duration
}

// getRunningTimeSince returns the time since earlier in which the process was not paused.
func (i instant) getRunningTimeSince(earlier instant) time.Duration {
	return i.Sub(earlier.Time) - (i.pausedTotal - earlier.pausedTotal)
}

// runningClock measures how long this process was stopped or starved of CPU, since a node's silence
// during that time is no evidence of a failure. It counts no pause before its first tick.
type runningClock struct {
	mutex    sync.Mutex
	lastTick instant
}

func (c *runningClock) run(ctx context.Context) { wait.Repeat(ctx, tickInterval, c.tick) }

func (c *runningClock) tick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastTick = c.readLocked()
}

// read includes a pause that has just ended, which the caller may notice before the next tick.
func (c *runningClock) read() instant {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readLocked()
}

func (c *runningClock) readLocked() instant {
	now := instant{time.Now(), c.lastTick.pausedTotal}
	if !c.lastTick.IsZero() {
		now.pausedTotal += max(0, now.Sub(c.lastTick.Time)-maxTickGap)
	}
	return now
}
