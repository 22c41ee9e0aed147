package ingest

import (
	"context"
	"sync"
	"time"
)

// commitQueue orders the commits of one video ID. Each is conditional on the version that it
// replaces, so among many concurrent ones some would lose every attempt (journal/upload-overload.md).
type commitQueue struct {
	mutex sync.Mutex
	// tails holds, for each ID, a channel that its newest commit closes when it ends.
	tails map[string]chan struct{}
}

// enter waits for the previous commit of id, but no longer than resolveTimeout. The caller must call leave.
func (q *commitQueue) enter(ctx context.Context, id string) (leave func()) {
	finished := make(chan struct{})
	q.mutex.Lock()
	if q.tails == nil {
		q.tails = map[string]chan struct{}{}
	}
	previous := q.tails[id]
	q.tails[id] = finished
	q.mutex.Unlock()
	if previous != nil {
		select {
		case <-previous:
		case <-ctx.Done():
		case <-time.After(resolveTimeout):
		}
	}
	return func() {
		close(finished)
		q.mutex.Lock()
		defer q.mutex.Unlock()
		if q.tails[id] == finished {
			delete(q.tails, id)
		}
	}
}
