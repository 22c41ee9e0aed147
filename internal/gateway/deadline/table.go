package deadline

import (
	"context"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
)

const (
	idleTimeout    = 30 * time.Second
	maxStreamCount = 500_000
	// maxExcessRequests of one stream may be reading at once.
	maxExcessRequests = 16
)

// Table holds a gateway's streams. Losing an entry only makes a stream's next request urgent. It is
// safe for concurrent use.
type Table struct {
	entries *otter.Cache[uint64, *entry]
}

type entry struct {
	mutex       sync.Mutex
	stream      Stream
	excessSlots *semaphore.Weighted
}

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{entries: otter.Must(&otter.Options[uint64, *entry]{
		MaximumSize:      maxStreamCount,
		ExpiryCalculator: otter.ExpiryAccessing[uint64, *entry](idleTimeout),
	})}
}

// CountStreams returns the number of streams with a recent request.
func (t *Table) CountStreams() int { return t.entries.EstimatedSize() }

// RecordStart notes that this gateway has admitted a new stream.
func (t *Table) RecordStart(streamID uint64, now time.Time) {
	t.getEntry(streamID).stream.startedAt = now
}

// Advance records a request of a stream and returns its timing.
func (t *Table) Advance(streamID uint64, request Request, now time.Time) Timing {
	current := t.getEntry(streamID)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.stream.Advance(request, now)
}

// AcquireExcessSlot blocks a request with Timing.IsExcess until its stream has few others. Clients
// that share a stream token therefore queue here, and not for the gateway's memory or the disks.
func (t *Table) AcquireExcessSlot(ctx context.Context, streamID uint64) (release func(), err error) {
	slots := t.getEntry(streamID).excessSlots
	return func() { slots.Release(1) }, slots.Acquire(ctx, 1)
}

func (t *Table) getEntry(streamID uint64) *entry {
	current, _ := t.entries.ComputeIfAbsent(streamID, func() (*entry, bool) {
		return &entry{excessSlots: semaphore.NewWeighted(maxExcessRequests)}, false
	})
	return current
}
