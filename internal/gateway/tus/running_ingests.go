package tus

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// ingestPollTimeout is how long a HEAD waits for an ingest. It must be below the timeout of any proxy.
	ingestPollTimeout = 3 * time.Second
	// ingestLeaseDuration is how long a HEAD keeps an ingest running without its request.
	ingestLeaseDuration = 15 * time.Second
)

// runningIngests lets an ingest outlast a proxy's timeout, for as long as its client polls with HEAD.
type runningIngests struct{ byUploadID sync.Map }

type runningIngest struct {
	hasAllBytes   func() bool
	cancel        context.CancelFunc
	polled, ended chan struct{}
}

// startIngest returns the context of an ingest, which ends with ctx unless the client polls.
func (r *runningIngests) startIngest(ctx context.Context, uploadID string, hasAllBytes func() bool) (_ context.Context, end func()) {
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	running := &runningIngest{hasAllBytes: hasAllBytes, cancel: cancel, polled: make(chan struct{}, 1), ended: make(chan struct{})}
	r.byUploadID.Store(uploadID, running)
	stop := context.AfterFunc(ctx, func() {
		for len(running.polled) > 0 {
			<-running.polled
			wait.Sleep(detached, ingestLeaseDuration)
		}
		cancel()
	})
	return detached, func() {
		stop()
		cancel()
		r.byUploadID.Delete(uploadID)
		close(running.ended)
	}
}

// cancelIngest ends an upload's ingest at once. tusd cancels a request's context only 10 s after its interruption.
func (r *runningIngests) cancelIngest(uploadID string) {
	if value, found := r.byUploadID.Load(uploadID); found {
		value.(*runningIngest).cancel()
	}
}

// pollIngest reports whether an upload that has all its bytes is still being stored after ingestPollTimeout.
func (r *runningIngests) pollIngest(uploadID string) (isRunning bool) {
	value, _ := r.byUploadID.Load(uploadID)
	running, found := value.(*runningIngest)
	if !found || !running.hasAllBytes() {
		return false
	}
	select {
	case running.polled <- struct{}{}:
	default:
	}
	select {
	case <-running.ended:
		return false
	case <-time.After(ingestPollTimeout):
		return true
	}
}
