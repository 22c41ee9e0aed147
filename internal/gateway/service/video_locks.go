package service

import (
	"context"
	"sync"
)

// videoLocks is a mutex for each video ID. It retains only those that are locked.
type videoLocks struct{ releasedByID sync.Map }

func (l *videoLocks) lock(ctx context.Context, id string) (unlock func(), err error) {
	released := make(chan struct{})
	for {
		other, isLocked := l.releasedByID.LoadOrStore(id, released)
		if !isLocked {
			return func() { l.releasedByID.Delete(id); close(released) }, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
