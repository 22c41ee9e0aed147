// Package wait has delays that end with a context.
package wait

import (
	"context"
	"math/rand/v2"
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

type jitterKey struct{}

// WithJitter makes DrawJitter call draw, so that a simulation is reproducible.
func WithJitter(ctx context.Context, draw func(limit time.Duration) time.Duration) context.Context {
	return context.WithValue(ctx, jitterKey{}, draw)
}

// DrawJitter returns a random duration below limit, which must be positive.
func DrawJitter(ctx context.Context, limit time.Duration) time.Duration {
	if draw, found := ctx.Value(jitterKey{}).(func(time.Duration) time.Duration); found {
		return draw(limit)
	}
	return rand.N(limit)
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
