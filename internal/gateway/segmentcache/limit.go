package segmentcache

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// maxCountedConnections is the number of connections that the gateway's memory is planned for.
	maxCountedConnections = 10_000
	// The cache's capacity changes every connectionStep connections, because that resets its tuning.
	connectionStep = 500
)

// Limit bounds objects in transit. It falls linearly from MaxBytes without connections to MinBytes
// at maxCountedConnections, which need that memory (journal/gateway-memory.md).
type Limit struct{ MaxBytes, MinBytes int64 }

var (
	// readingLimit bounds the objects being read, until their responses end or wait for their viewers.
	readingLimit = Limit{MaxBytes: 128 << 20, MinBytes: 64 << 20}
	// urgentLimit is a separate bound for urgent reads, which must not wait for prefetches.
	urgentLimit = Limit{MaxBytes: 64 << 20, MinBytes: 16 << 20}
)

// budget is a semaphore that can be overdrawn. Releases repay the overdraft first.
type budget struct {
	*semaphore.Weighted
	mutex     sync.Mutex
	overdraft int64
}

func newBudget(limit Limit) *budget { return &budget{Weighted: semaphore.NewWeighted(limit.MaxBytes)} }

func (b *budget) overdraw(weight int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.overdraft += weight
}

func (b *budget) release(weight int64) {
	b.mutex.Lock()
	repaid := min(weight, b.overdraft)
	b.overdraft -= repaid
	b.mutex.Unlock()
	b.Release(weight - repaid)
}

// GetLimitBytes returns the value of limit for the current connections.
func (c *Cache) GetLimitBytes(limit Limit) int64 {
	return limit.MaxBytes - (limit.MaxBytes-limit.MinBytes)*min(c.Connections.Load(), maxCountedConnections)/maxCountedConnections
}

// enforceCapacity evicts. Set leaves that undone if another goroutine holds the eviction lock.
func (c *Cache) enforceCapacity() {
	connections := min(c.Connections.Load(), maxCountedConnections) / connectionStep * connectionStep
	if capacity := uint64(max(c.maxBytes-connections*c.BytesPerConnection, c.maxBytes/2)); capacity != c.entries.GetMaximum() {
		c.entries.SetMaximum(capacity)
	}
	c.entries.CleanUp()
}

// computeWeight scales size to a semaphore of limit.MaxBytes. A larger object takes all of it.
func (c *Cache) computeWeight(size int, limit Limit) int64 {
	return min(int64(size)*limit.MaxBytes/c.GetLimitBytes(limit), limit.MaxBytes)
}

// reserveMemory waits until a read may start.
func (c *Cache) reserveMemory(ctx context.Context, size int, isUrgent bool) (_ *budget, weight int64, _ error) {
	if weight = c.computeWeight(size, readingLimit); !isUrgent {
		return c.reading, weight, c.reading.Acquire(ctx, weight)
	}
	if c.reading.TryAcquire(weight) {
		return c.reading, weight, nil
	}
	weight = c.computeWeight(size, urgentLimit)
	return c.urgentReading, weight, c.urgentReading.Acquire(ctx, weight)
}
