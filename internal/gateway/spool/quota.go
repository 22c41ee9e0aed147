package spool

import (
	"container/list"
	"sync"
)

// Quota bounds the bytes that slow clients hold. It evicts the oldest holders, because refusing new
// ones would let stalled clients fail all others.
type Quota struct {
	MaxBytes int64

	mutex     sync.Mutex
	usedBytes int64
	holders   list.List // of *holder, oldest first
}

type holder struct {
	size  int64
	evict func()
}

// Reserve takes size bytes until release or evict is called. evict must not block or call the
// Quota, and is not called after release has returned.
func (q *Quota) Reserve(size int64, evict func()) (release func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.usedBytes += size; q.usedBytes > q.MaxBytes && q.holders.Len() > 0; {
		q.remove(q.holders.Front()).evict()
	}
	element := q.holders.PushBack(&holder{size: size, evict: evict})
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.remove(element)
	}
}

// remove is idempotent.
func (q *Quota) remove(element *list.Element) *holder {
	removed := q.holders.Remove(element).(*holder)
	q.usedBytes, removed.size = q.usedBytes-removed.size, 0
	return removed
}
