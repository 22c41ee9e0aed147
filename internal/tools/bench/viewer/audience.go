// Package viewer plays sessions against gateways as HLS players do, and records what they experience.
package viewer

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/bench/adaptation"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// Grace is how long the load continues after the measurement, so that the last starts and seeks
// are timed under load. One that is still incomplete then counts as late.
const Grace = 3 * time.Second

// Clock tells the time relative to the start of the measurement.
type Clock struct{ Origin time.Time }

// Now returns the current time.
func (c Clock) Now() time.Duration { return time.Since(c.Origin) }

// SleepUntil returns at the given time, or with false when ctx ends.
func (c Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	if delay := at - c.Now(); delay > 0 {
		wait.Sleep(ctx, delay)
	}
	return ctx.Err() == nil
}

// Audience is one shard's viewers.
type Audience struct {
	Scenario *scenario.Scenario
	Clock    Clock
	Gateways []string
	// PlaybackPaths is indexed by video ID.
	PlaybackPaths map[string]string
	Recorder      *report.Recorder

	httpClient    *http.Client
	dial          func(ctx context.Context, network, address string) (net.Conn, error) // replaced by tests
	isEjected     []atomic.Bool                                                        // indexed like Gateways
	requestCounts []atomic.Int32                                                       // in progress, indexed like Gateways
	buffers       sync.Pool
	sharedCache   *otter.Cache[segmentKey, struct{}]
}

// Play starts each session at its arrival time, however the earlier ones fare, and returns when
// the run is over or ctx ends.
func (a *Audience) Play(ctx context.Context, sessions []*workload.Session) {
	a.httpClient = a.newHTTPClient()
	defer a.httpClient.CloseIdleConnections()
	a.sharedCache = newSharedCache(a.Scenario)
	ctx, cancel := context.WithDeadline(ctx, a.Clock.Origin.Add(a.Scenario.Duration+Grace))
	defer cancel()
	var group sync.WaitGroup
	for _, at := range a.Scenario.SharedCache.LossAt {
		group.Go(func() {
			if a.Clock.SleepUntil(ctx, at) {
				a.sharedCache.InvalidateAll()
			}
		})
	}
	a.isEjected, a.requestCounts = make([]atomic.Bool, len(a.Gateways)), make([]atomic.Int32, len(a.Gateways))
	for index := range a.Gateways {
		group.Go(func() { a.monitorGateway(ctx, index) })
	}
	for index, session := range sessions {
		if !session.Resident && !a.sleepUntil(ctx, session.Arrival) {
			break
		}
		current := &viewer{
			Audience: a, client: a.httpClient, session: session, record: a.Recorder.NewViewer(session.Premiere),
			rung: session.Rung, intendedRung: session.Rung, adaptation: adaptation.NewPlayer(session), linkDelay: session.TransferTime,
		}
		current.random = rand.New(rand.NewPCG(uint64(index), uint64(session.Arrival)))
		current.gatewayIndex.Store(a.selectGateway())
		group.Go(func() {
			if session.Player.OwnConnections {
				current.client = a.newHTTPClient()
				defer current.client.CloseIdleConnections()
			}
			current.watch(ctx)
		})
	}
	group.Wait()
}

func (a *Audience) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DialContext: a.dial, MaxIdleConnsPerHost: 4096, IdleConnTimeout: time.Minute, DisableCompression: true}}
}

// sleepUntil is Clock.SleepUntil that also records how late the timer fired.
func (a *Audience) sleepUntil(ctx context.Context, at time.Duration) bool {
	isFuture := at > a.Clock.Now()
	if !a.Clock.SleepUntil(ctx, at) {
		return false
	}
	if isFuture && at >= 0 {
		a.Recorder.RecordLag(a.Clock.Now() - at)
	}
	return true
}
