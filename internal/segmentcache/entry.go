package segmentcache

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/buffer"
)

// cacheReference is the cache's part of Entry.references. Each request adds 1.
const cacheReference = 1 << 30

// Entry is a verified object. It counts its own references, because a pooled buffer that eviction
// has released may already belong to another read.
type Entry struct {
	buffer     *buffer.Buffer
	references atomic.Int32
	// Senders counts the responses that are sending from the entry; it belongs to the caller.
	Senders atomic.Int32
	// reservedBytes of limit are held for the requests that read the object.
	limit         *semaphore.Weighted
	reservedBytes atomic.Int64
}

// Bytes returns the object. It is valid until Release.
func (e *Entry) Bytes() []byte { return e.buffer.Bytes() }

// EndReservation lets another read start before Release. The caller must then bound the entry's memory.
func (e *Entry) EndReservation() {
	if size := e.reservedBytes.Swap(0); size > 0 {
		e.limit.Release(size)
	}
}

// Release drops the reference that Get returned.
func (e *Entry) Release() { e.subtractReferences(1) }

func (e *Entry) subtractReferences(count int32) {
	remaining := e.references.Add(-count)
	if remaining == 0 {
		e.buffer.Release()
	}
	if remaining%cacheReference == 0 {
		e.EndReservation()
	}
}

func (e *Entry) tryRetain() bool {
	for {
		count := e.references.Load()
		if count == 0 {
			return false
		}
		if e.references.CompareAndSwap(count, count+1) {
			return true
		}
	}
}
