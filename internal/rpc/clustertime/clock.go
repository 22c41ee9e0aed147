// Package clustertime tells the time on which the nodes' wall clocks agree, so that one wrong
// clock moves no stored deadline. It is accurate to about a second, and orders nothing
// (journal/cluster-time.md).
package clustertime

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A synchronization asks sampleSize nodes, and uses the first sufficientAnswerCount answers.
	sampleSize            = 8
	sufficientAnswerCount = 4
	synchronizeInterval   = 10 * time.Second
	retryInterval         = 100 * time.Millisecond
)

// Config holds a Clock's dependencies.
type Config struct {
	Client *http.Client
	// Address is this node's own. ListAddresses returns a new slice of those of all known nodes.
	Address       string
	ListAddresses func(context.Context) []string
	ReadWallClock func() time.Time
}

// Clock is safe for concurrent use.
type Clock struct {
	config       Config
	anchor       atomic.Pointer[anchor]
	synchronized chan struct{} // closed when anchor is first set
}

// anchor extrapolates one reading with the monotonic clock, which a step of the wall clock does not move.
type anchor struct {
	wallTime, readAt time.Time
}

func (a anchor) now() time.Time { return a.wallTime.Add(time.Since(a.readAt)) }

// New returns a Clock that does nothing until Run.
func New(config Config) *Clock { return &Clock{config: config, synchronized: make(chan struct{})} }

// Now returns the cluster's time, or the wall clock's before the first synchronization.
func (c *Clock) Now() time.Time {
	if current := c.anchor.Load(); current != nil {
		return current.now()
	}
	return c.config.ReadWallClock()
}

// IsSynchronized reports whether Now returns the cluster's time.
func (c *Clock) IsSynchronized() bool { return c.anchor.Load() != nil }

// WaitUntilSynchronized returns false if ctx ends first.
func (c *Clock) WaitUntilSynchronized(ctx context.Context) bool {
	select {
	case <-c.synchronized:
	case <-ctx.Done():
	}
	return c.anchor.Load() != nil
}

// Run synchronizes the clock until ctx ends.
func (c *Clock) Run(ctx context.Context) {
	for !c.synchronize(ctx) {
		if !wait.Sleep(ctx, retryInterval) {
			return
		}
	}
	close(c.synchronized)
	for wait.Sleep(ctx, synchronizeInterval) {
		c.synchronize(ctx)
	}
}

// synchronize adopts the median of this node's clock and the sampled ones. With one wrong clock,
// the median of 3 or more is right, and so are 2 that agree.
func (c *Clock) synchronize(ctx context.Context) (isSynchronized bool) {
	addresses := sampleAddresses(c.config.ListAddresses(ctx), c.config.Address)
	own := anchor{readAt: time.Now(), wallTime: c.config.ReadWallClock().Round(0)}
	results := make(chan []time.Duration, len(addresses)) // empty after a failure
	for _, address := range addresses {
		go func() {
			if offset, err := MeasureOffset(ctx, c.config.Client, address, own.now); err == nil {
				results <- []time.Duration{offset}
			} else {
				results <- nil
			}
		}()
	}
	offsets := []time.Duration{0}
	for pendingCount := len(addresses); pendingCount > 0 && len(offsets) <= sufficientAnswerCount; pendingCount-- {
		offsets = append(offsets, <-results...)
	}
	if len(offsets) < 3 && !slices.Equal(offsets, []time.Duration{0, 0}) {
		return false
	}
	slices.Sort(offsets)
	c.anchor.Store(&anchor{readAt: own.readAt, wallTime: own.wallTime.Add(offsets[len(offsets)/2])})
	return true
}

// sampleAddresses draws other nodes. The nodes of one host share a clock, so it draws them from
// distinct other hosts, if there are at least 2.
func sampleAddresses(addresses []string, ownAddress string) []string {
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return address == ownAddress })
	rand.Shuffle(len(addresses), func(a, b int) { addresses[a], addresses[b] = addresses[b], addresses[a] })
	var onDistinctHosts []string
	isHostUsed := map[string]bool{getHost(ownAddress): true}
	for _, address := range addresses {
		if host := getHost(address); !isHostUsed[host] {
			onDistinctHosts, isHostUsed[host] = append(onDistinctHosts, address), true
		}
	}
	if len(onDistinctHosts) >= 2 {
		addresses = onDistinctHosts
	}
	return addresses[:min(len(addresses), sampleSize)]
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // An invalid address fails when it is called.
	return host
}
