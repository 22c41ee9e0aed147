package s3api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// barrierTimeout exceeds the time for which a write waits through an outage.
	barrierTimeout       = time.Minute
	pipelinePollInterval = 20 * time.Millisecond
)

// Barrier lets a commit wait for the requests that have been sent to the endpoint, but have not reached the store.
type Barrier struct {
	// listener is nil without an endpoint.
	listener atomic.Pointer[listener]
}

// WaitForRequests returns once the store knows each such request under pathPrefix, which has the form bucket/key.
func (b *Barrier) WaitForRequests(ctx context.Context, pathPrefix string) error {
	l := b.listener.Load()
	if l == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	err := l.waitUntilAccepted(ctx)
	if err == nil {
		waitUnlessNil(l.getLastRegistered())
	}
	for err == nil && l.hasUnreadWrites(pathPrefix) {
		wait.Sleep(ctx, pipelinePollInterval)
		err = ctx.Err()
	}
	if err != nil {
		return api.NewProblem(http.StatusServiceUnavailable, "the S3 endpoint has not read the requests that were sent before the commit (%s): repeat the request", err)
	}
	return nil
}

// waitUntilAccepted passes an empty connection through the kernel's queue, which the server closes after accepting all earlier ones.
func (l *listener) waitUntilAccepted(ctx context.Context) error {
	probe, err := (&net.Dialer{}).DialContext(ctx, "tcp", l.Addr().String())
	if errors.Is(err, syscall.ECONNREFUSED) { // The gateway is shutting down.
		return nil
	} else if err != nil {
		return err
	}
	defer probe.Close()
	defer context.AfterFunc(ctx, func() { _ = probe.SetDeadline(time.Now()) })() // It fails only for a closed connection.
	if err = probe.(*net.TCPConn).CloseWrite(); err == nil {
		_, err = io.Copy(io.Discard, probe)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return cmp.Or(ctx.Err(), err)
	}
	return nil // A reset also ends the wait.
}
