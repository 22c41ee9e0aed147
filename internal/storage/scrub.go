package storage

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const (
	// minScrubPassTime spreads the pass of a small node, whose steady reads also keep the service
	// model current while no peer reads from it.
	minScrubPassTime = 30 * time.Second
	// A node is busy above busyReadRate foreground operations per second.
	busyReadRate = 5
	// The scrub uses at most these fractions of the channel time.
	idleScrubShare = 0.25
	busyScrubShare = 0.01
	// busyScrubSlowdown divides the byte and block rates of a busy node.
	busyScrubSlowdown = 4
	// minScrubBlockTime bounds the CPU time that small blocks use.
	minScrubBlockTime = 500 * time.Microsecond
	// Delays accumulate up to minScrubSleep, which bounds the number of timers.
	minScrubSleep = 50 * time.Millisecond
)

// computeScrubDelay returns the time that the scrub allots to one block.
func computeScrubDelay(statistics diskqueue.Statistics, blockBytes int, bytesPerSecond int64) time.Duration {
	seconds, share := max(float64(blockBytes)/float64(bytesPerSecond), minScrubBlockTime.Seconds()), idleScrubShare
	if statistics.ForegroundRate > busyReadRate {
		seconds, share = seconds*busyScrubSlowdown, busyScrubShare
	}
	seconds = max(seconds, statistics.Service.Mean()/float64(statistics.Service.Channels)/share)
	return time.Duration(seconds * float64(time.Second))
}

// scrubCopies reconciles the index with the directories and verifies every copy once. The order
// is random, so frequent restarts leave no copy unchecked. The store records what fails.
func (s *server) scrubCopies(ctx context.Context) {
	keys, _, err := s.store.ListCopies(ctx)
	if err != nil {
		s.Logger.Warn("list copies for the scrub", "error", err)
		return
	}
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	bytesPerSecond := int64(s.config.ScrubRate) * int64(len(s.config.DataDir))
	startedAt := time.Now()
	dueAt := startedAt
	for index, key := range keys {
		sleepUntil(ctx, startedAt.Add(minScrubPassTime/time.Duration(len(keys))*time.Duration(index)))
		if ctx.Err() != nil {
			return
		}
		_, _ = s.store.Verify(key, func(diskIndex, length int, read func()) error {
			if now := time.Now(); dueAt.Before(now) {
				dueAt = now
			}
			sleepUntil(ctx, dueAt)
			dueAt = dueAt.Add(computeScrubDelay(s.queue.GetStatistics(), length, bytesPerSecond))
			s.metrics.scrubbedBytes.Add(float64(length))
			return s.queue.Run(ctx, diskqueue.Operation{Class: diskqueue.Background, Disk: diskIndex}, read)
		})
	}
	s.metrics.scrubCompletedAt.SetToCurrentTime()
}

// sleepUntil returns at dueAt or when ctx ends, and at once if dueAt is within minScrubSleep.
func sleepUntil(ctx context.Context, dueAt time.Time) {
	if delay := time.Until(dueAt); delay > minScrubSleep {
		wait.Sleep(ctx, delay)
	}
}
