package segmentcache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

const (
	// Urgent reads, which must not wait for prefetches, may exceed the limit by 1/urgentDivisor.
	urgentDivisor = 3
	// Congestion lowers the limit by a quarter, once in throttleInterval and not below
	// minThrottledBytes. Each finished read raises it by 1/recoveryDivisor of its size.
	throttleInterval  = time.Second
	minThrottledBytes = 64 << 20
	recoveryDivisor   = 32
)

// ImmediateDeadline is for a request that already holds an entry, and would deadlock with others if it waited
// for the budget. Its read may exceed the budget, and shares no read that waits.
var ImmediateDeadline = time.Unix(0, 0)

// budget bounds the objects in transit, and starts waiting reads in deadline order.
type budget struct {
	mutex                sync.Mutex
	maxBytes, limitBytes int64
	usedBytes, lentBytes int64
	throttledAt          time.Time
	waiters              []*waiter // the earliest deadline last
}

type waiter struct {
	deadline time.Time
	weight   int64
	granted  chan struct{}
}

func newBudget(totalBytes int64) *budget {
	maxBytes := totalBytes * urgentDivisor / (urgentDivisor + 1)
	return &budget{maxBytes: maxBytes, limitBytes: maxBytes}
}

// tryTake requires the mutex.
func (b *budget) tryTake(weight int64, deadline time.Time) bool {
	limitBytes := min(b.limitBytes, b.maxBytes-b.lentBytes)
	excessBytes := b.usedBytes + weight - limitBytes
	if b.usedBytes > 0 && excessBytes > 0 && (excessBytes > limitBytes/urgentDivisor || time.Until(deadline) > selection.UrgentSlack) {
		return false
	}
	b.usedBytes += weight
	return true
}

func (b *budget) acquire(ctx context.Context, weight int64, deadline time.Time) error {
	if deadline.Equal(ImmediateDeadline) {
		b.overcommitBytes(weight)
		return nil
	}
	b.mutex.Lock()
	position, _ := slices.BinarySearchFunc(b.waiters, deadline, func(w *waiter, deadline time.Time) int { return deadline.Compare(w.deadline) })
	if position == len(b.waiters) && b.tryTake(weight, deadline) {
		b.mutex.Unlock()
		return nil
	}
	own := &waiter{deadline: deadline, weight: weight, granted: make(chan struct{})}
	b.waiters = slices.Insert(b.waiters, position, own)
	b.mutex.Unlock()
	select {
	case <-own.granted:
		return nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	if position := slices.Index(b.waiters, own); position >= 0 {
		b.waiters, weight = slices.Delete(b.waiters, position, position+1), 0
	}
	b.mutex.Unlock()
	b.release(weight)
	return ctx.Err()
}

// overcommitBytes takes weight without waiting.
func (b *budget) overcommitBytes(weight int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes += weight
}

func (b *budget) release(weight int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes, b.limitBytes = b.usedBytes-weight, min(b.limitBytes+weight/recoveryDivisor, b.maxBytes)
	for last := len(b.waiters) - 1; last >= 0 && b.tryTake(b.waiters[last].weight, b.waiters[last].deadline); last-- {
		close(b.waiters[last].granted)
		b.waiters = slices.Delete(b.waiters, last, last+1)
	}
}

// ThrottleReads reports that fragments arrive faster than this gateway's processors or network take
// them. More concurrent reads would then only use memory, here and on the storage nodes.
func (c *Cache) ThrottleReads() {
	b := c.reading
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now := time.Now(); now.Sub(b.throttledAt) >= throttleInterval {
		b.throttledAt, b.limitBytes = now, min(max(min(b.usedBytes, b.limitBytes)*3/4, minThrottledBytes), b.maxBytes)
	}
}

// CountWaitingReads returns the number of reads that wait for memory.
func (c *Cache) CountWaitingReads() int {
	c.reading.mutex.Lock()
	defer c.reading.mutex.Unlock()
	return len(c.reading.waiters)
}
