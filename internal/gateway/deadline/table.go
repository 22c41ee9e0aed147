package deadline

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
)

const (
	idleTimeout    = 30 * time.Second
	maxStreamCount = 500_000
	// maxExcessRequests of one stream may be reading at once.
	maxExcessRequests = 16
	// excessTimeConstant is the time constant of their rate.
	excessTimeConstant = 4 * time.Second
)

// Table holds a gateway's streams. Losing an entry only makes a stream's next request urgent. It is
// safe for concurrent use.
type Table struct {
	entries *otter.Cache[uint64, *entry]
}

type entry struct {
	// mutex guards stream, admittedAt and excessViewers.
	mutex        sync.Mutex
	stream       Stream
	admittedAt   time.Time // zero unless this gateway has admitted the stream
	excessSlots  *semaphore.Weighted
	blockedCount atomic.Int32 // requests that wait for a slot
	pendingCount atomic.Int32 // requests between Advance and EndRequest
	// excessViewers is the media seconds per second of the excess requests, as of the last request.
	excessViewers float64
}

// NewTable returns an empty Table.
func NewTable() *Table {
	return &Table{entries: otter.Must(&otter.Options[uint64, *entry]{
		MaximumSize:      maxStreamCount,
		ExpiryCalculator: otter.ExpiryAccessing[uint64, *entry](idleTimeout),
	})}
}

// CountViewers estimates this gateway's part of the viewers. A shared stream counts once for each of its
// clients. A stream that began elsewhere counts only while its consecutive requests arrive here, so
// that one whose owner is late does not count on every gateway.
func (t *Table) CountViewers(now time.Time) int {
	var count float64
	for current := range t.entries.Values() {
		current.mutex.Lock()
		if count += current.getExcessViewers(now) + float64(current.blockedCount.Load()); !current.admittedAt.IsZero() || current.stream.isInOrder && current.stream.wasInOrder {
			count++
		}
		current.mutex.Unlock()
	}
	return int(math.Round(count))
}

func (e *entry) getExcessViewers(now time.Time) float64 {
	if e.excessViewers == 0 {
		return 0
	}
	return e.excessViewers * math.Exp(-max(0, now.Sub(e.stream.requestedAt).Seconds())/excessTimeConstant.Seconds())
}

// RecordStart notes that this gateway has admitted a new stream.
func (t *Table) RecordStart(streamID uint64, now time.Time) {
	started := t.getEntry(streamID)
	started.mutex.Lock()
	defer started.mutex.Unlock()
	started.admittedAt = now
	started.stream.RecordStart(now)
}

// GetStartTime returns the time of RecordStart, or zero.
func (t *Table) GetStartTime(streamID uint64) time.Time {
	current := t.getEntry(streamID)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.admittedAt
}

// Advance records a request of a stream and returns its timing. The caller must call EndRequest once the segment is loaded.
func (t *Table) Advance(streamID uint64, request Request, now time.Time) Timing {
	current := t.getEntry(streamID)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.excessViewers = current.getExcessViewers(now)
	request.pendingCount = int(current.pendingCount.Add(1)) - 1
	timing := current.stream.Advance(request, now)
	if timing.IsExcess {
		current.excessViewers += request.Duration.Seconds() / excessTimeConstant.Seconds()
	}
	return timing
}

// EndRequest ends a request that was passed to Advance. If its entry has expired, the new one counts too few.
func (t *Table) EndRequest(streamID uint64) { t.getEntry(streamID).pendingCount.Add(-1) }

// RecordFileRead is Stream.RecordFileRead.
func (t *Table) RecordFileRead(streamID uint64, now time.Time) Timing {
	current := t.getEntry(streamID)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.stream.RecordFileRead(now)
}

// RecordPictureRead is Stream.RecordPictureRead.
func (t *Table) RecordPictureRead(streamID uint64, now time.Time) Timing {
	current := t.getEntry(streamID)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	return current.stream.RecordPictureRead(now)
}

// AcquireExcessSlot blocks a request with Timing.IsExcess until its stream has few others. Clients
// that share a stream token therefore queue here, and not for the gateway's memory or the disks.
func (t *Table) AcquireExcessSlot(ctx context.Context, streamID uint64) (release func(), err error) {
	current := t.getEntry(streamID)
	current.blockedCount.Add(1)
	defer current.blockedCount.Add(-1)
	return func() { current.excessSlots.Release(1) }, current.excessSlots.Acquire(ctx, 1)
}

func (t *Table) getEntry(streamID uint64) *entry {
	current, _ := t.entries.ComputeIfAbsent(streamID, func() (*entry, bool) {
		return &entry{excessSlots: semaphore.NewWeighted(maxExcessRequests)}, false
	})
	return current
}
