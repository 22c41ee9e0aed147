package segmentcache

import (
	"sync/atomic"

	"github.com/sovira/vodstore/internal/platform/buffer"
)

// cacheReference is the cache's part of Entry.references. Each request adds 1.
const cacheReference = 1 << 30

// Entry is a verified object. It counts its own references, because a pooled buffer that eviction
// has released may already belong to another read.
type Entry struct {
	key        Key
	slotIndex  int // guarded by Cache.mutex
	buffer     *buffer.Buffer
	references atomic.Int32
	// Senders counts the responses that are sending from the entry; it belongs to the caller.
	Senders atomic.Int32
	// While isReserved is set, the entry holds weight of limit.
	limit      *budget
	weight     int64
	isReserved atomic.Bool
	isExempt   atomic.Bool // EndReservation was called for a current request
}

// Bytes returns the object. It is valid until Release.
func (e *Entry) Bytes() []byte { return e.buffer.Bytes() }

// EndReservation lets another read start before Release. The caller must then bound the entry's memory.
func (e *Entry) EndReservation() {
	e.isExempt.Store(true)
	e.releaseWeight()
}

func (e *Entry) releaseWeight() {
	if e.isReserved.Swap(false) {
		e.limit.release(e.weight)
	}
}

// evict drops the cache's reference. An entry that requests still use delays further reads.
func (e *Entry) evict() {
	e.limit.overcommitBytes(e.weight)
	if e.isReserved.Swap(true) {
		e.limit.release(e.weight)
	}
	if e.isExempt.Load() {
		e.releaseWeight()
	}
	e.subtractReferences(cacheReference)
}

// Release drops the reference that Get returned.
func (e *Entry) Release() { e.subtractReferences(1) }

func (e *Entry) subtractReferences(count int32) {
	remaining := e.references.Add(-count)
	if remaining == 0 {
		e.buffer.Release()
	}
	if remaining%cacheReference == 0 {
		e.isExempt.Store(false)
		e.releaseWeight()
	}
}
