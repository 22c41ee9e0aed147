// Package memorynet delivers HTTP requests to handlers in the same process. It uses no socket, so
// it works in the simulated time of testing/synctest.
package memorynet

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"syscall"
	"time"
)

// Network is an http.RoundTripper. The zero value has no hosts.
type Network struct {
	hosts sync.Map // *host by address
}

type host struct {
	ctx           context.Context
	handler       http.Handler
	readWallClock func() time.Time
}

// Serve makes handler answer at address until ctx ends. readWallClock sets the Date header.
func (n *Network) Serve(ctx context.Context, address string, handler http.Handler, readWallClock func() time.Time) {
	n.hosts.Store(address, &host{ctx, handler, readWallClock})
}

// NewClient returns a client of the network's hosts.
func (n *Network) NewClient() *http.Client { return &http.Client{Transport: n} }

// RoundTrip implements http.RoundTripper.
func (n *Network) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Body != nil {
		defer request.Body.Close()
	}
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	entry, _ := n.hosts.Load(request.URL.Host)
	target, found := entry.(*host)
	if !found || target.ctx.Err() != nil {
		return nil, fmt.Errorf("dial %s: %w", request.URL.Host, syscall.ECONNREFUSED)
	}
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Date", target.readWallClock().UTC().Format(http.TimeFormat))
	target.handler.ServeHTTP(recorder, request.WithContext(request.Context()))
	return recorder.Result(), nil
}
