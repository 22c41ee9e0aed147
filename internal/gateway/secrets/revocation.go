package secrets

import (
	"context"
	"sync"
	"time"
)

const revocationCheckInterval = secretsReloadInterval / 4

// WatchAccess calls check after each reload of the secrets, until it fails or stop is called. The failure becomes
// the cause of the returned context, and then interrupt runs. stop does not end the context, and waits for interrupt.
func (s *Store) WatchAccess(parent context.Context, check func() error, interrupt func()) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(parent)
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	var checked *Set
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(revocationCheckInterval, func() {
		mutex.Lock()
		defer mutex.Unlock()
		if timer == nil {
			return
		}
		if current := s.Load(); current != checked {
			checked = current
			if err := check(); err != nil {
				cancel(err)
				interrupt()
				return
			}
		}
		timer.Reset(revocationCheckInterval)
	})
	return ctx, func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}
