package segmentcache

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// urgentDivisor sets aside part of the read limit for urgent reads, which must not wait for prefetches.
const urgentDivisor = 4

// budget is a semaphore that can be overcommitted. Releases reduce the excess first.
type budget struct {
	*semaphore.Weighted
	maxBytes    int64
	mutex       sync.Mutex
	excessBytes int64
}

func newBudget(maxBytes int64) *budget {
	return &budget{Weighted: semaphore.NewWeighted(maxBytes), maxBytes: maxBytes}
}

func (b *budget) overcommitBytes(weight int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.excessBytes += weight
}

func (b *budget) release(weight int64) {
	b.mutex.Lock()
	absorbed := min(weight, b.excessBytes)
	b.excessBytes -= absorbed
	b.mutex.Unlock()
	b.Release(weight - absorbed)
}

// reserveMemory waits until a read may start. A larger object than a limit takes all of it.
func (c *Cache) reserveMemory(ctx context.Context, size int, isUrgent bool) (_ *budget, weight int64, _ error) {
	if weight = min(int64(size), c.reading.maxBytes); !isUrgent {
		return c.reading, weight, c.reading.Acquire(ctx, weight)
	}
	if c.reading.TryAcquire(weight) {
		return c.reading, weight, nil
	}
	weight = min(int64(size), c.urgentReading.maxBytes)
	return c.urgentReading, weight, c.urgentReading.Acquire(ctx, weight)
}
