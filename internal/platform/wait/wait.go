// Package wait has delays that end with a context.
package wait

import (
	"context"
	"time"
)

// Sleep returns true after duration, or false as soon as ctx ends.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 { // In a synctest bubble, concurrent expired timers crash the race detector.
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// Repeat calls task at once and then every interval, until ctx ends.
func Repeat(ctx context.Context, interval time.Duration, task func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		task()
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}
