package tus

import (
	"context"
	"net/http"
	"sync"
	"time"

	tusd "github.com/tus/tusd/v2/pkg/handler"
)

// interruptibleWriter ends a chunk whose lock another request needs. tusd's own interruption is lost
// if it precedes the first read of the body, or if a read renews the deadline.
type interruptibleWriter struct {
	http.ResponseWriter
	cancelRequest               context.CancelFunc
	mutex                       sync.Mutex
	isInterrupted, hasResponded bool
}

func (w *interruptibleWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// SetReadDeadline has no effect after an interruption.
func (w *interruptibleWriter) SetReadDeadline(deadline time.Time) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isInterrupted || w.hasResponded {
		return nil
	}
	return http.NewResponseController(w.ResponseWriter).SetReadDeadline(deadline)
}

func (w *interruptibleWriter) interruptChunk() {
	w.cancelRequest()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.hasResponded {
		w.isInterrupted = true
		_ = http.NewResponseController(w.ResponseWriter).SetReadDeadline(time.Now()) // It fails only for a writer without deadlines.
	}
}

// startResponse prevents later interruptions, which would affect the connection's next request.
func (w *interruptibleWriter) startResponse() (isInterrupted bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasResponded = true; w.isInterrupted {
		w.Header().Set("Connection", "close")
	}
	return w.isInterrupted
}

// interruptingLocker replaces tusd's interruption of a chunk by interruptChunk.
type interruptingLocker struct{ tusd.Locker }

type interruptingLock struct{ inner tusd.Lock }

func (l interruptingLocker) NewLock(uploadID string) (tusd.Lock, error) {
	lock, err := l.Locker.NewLock(uploadID)
	return interruptingLock{lock}, err
}

func (l interruptingLock) Lock(ctx context.Context, requestRelease func()) error {
	current := ctx.Value(exchangeKey{}).(exchange)
	if isChunk(current.request) {
		requestRelease = current.writer.interruptChunk
	}
	return l.inner.Lock(ctx, requestRelease)
}

func (l interruptingLock) Unlock() error { return l.inner.Unlock() }
