package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

// watchGateway probes a gateway during a request that may be silent for long, and calls onTimeout if a probe takes timeout.
func (c *Client) watchGateway(ctx context.Context, gateway string, timeout time.Duration, onTimeout func()) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for wait.Sleep(ctx, timeout/3) {
			if c.isUnresponsive(ctx, gateway, timeout) {
				onTimeout()
				return
			}
		}
	}()
	return cancel
}

// isUnresponsive is false after a refused connection, because a gateway that shuts down still finishes its requests.
func (c *Client) isUnresponsive(ctx context.Context, gateway string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, errIdle)
	defer cancel()
	var hasStarted atomic.Bool // A transport that limits its connections may never send the probe.
	trace := &httptrace.ClientTrace{
		ConnectStart: func(string, string) { hasStarted.Store(true) },
		GotConn:      func(httptrace.GotConnInfo) { hasStarted.Store(true) },
	}
	probe, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodHead, gateway+"/healthz", nil)
	if err != nil {
		return false
	}
	response, err := c.config.HTTPClient.Do(probe)
	if err != nil {
		return hasStarted.Load() && errors.Is(context.Cause(ctx), errIdle)
	}
	response.Body.Close()
	return false
}
