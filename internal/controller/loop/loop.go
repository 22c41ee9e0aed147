// Package loop is what the controller's background loops share: pacing, wake-ups and error logging.
package loop

import (
	"context"
	"errors"
	"log/slog"
	"sync"
)

// ConcurrentCalls limits the parallel calls of one scan or one verification.
const ConcurrentCalls = 32

// Signal sends on a channel of capacity 1 unless a signal is already waiting.
func Signal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// LogFailure logs an error that a loop recovers from by repeating its work.
func LogFailure(ctx context.Context, logger *slog.Logger, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		logger.Warn(operation+" failed", "error", err)
	}
}

// ForEachShard calls scan for all shards concurrently. A shard that fails does not stop the others.
func ForEachShard(shardCount int, scan func(shardIndex int) error) error {
	failures := make([]error, shardCount)
	var group sync.WaitGroup
	for shardIndex := range failures {
		group.Go(func() { failures[shardIndex] = scan(shardIndex) })
	}
	group.Wait()
	return errors.Join(failures...)
}
