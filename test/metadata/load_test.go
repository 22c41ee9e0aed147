package metadata_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

const (
	startsPerSecond     = 3000
	commitsPerSecond    = 100
	handshakesPerSecond = 30
	// latencyTarget is the limit of the lookups' 99th percentile.
	latencyTarget = 25 * time.Millisecond
)

// loadGenerator is an open-loop load of uniformly random, verified lookups and of uploads, with
// Poisson arrivals. Latency counts from the time at which a call was due.
type loadGenerator struct {
	group       *memberGroup
	clients     []*catalog.Catalog
	isConnected bool
}

func newLoadGenerator(g *memberGroup) *loadGenerator {
	generator := &loadGenerator{group: g}
	for range *scaleClients {
		generator.clients = append(generator.clients, catalogtest.Open(g.t, g.identity))
	}
	return generator
}

// measure runs operation under the load and prints the latencies.
func (l *loadGenerator) measure(name string, operation func()) {
	if !l.isConnected {
		l.run(func() { time.Sleep(3 * time.Second) })
		l.isConnected = true
	}
	startedAt := time.Now()
	lookups, uploads, roundTrips := l.run(operation)
	fmt.Printf("%s: %.1f s\n  lookups: %s\n  slow lookups in each second that has over 1%%: %s\n  uploads (intent and commit): %s\n  network round trips: %s\n",
		name, time.Since(startedAt).Seconds(), lookups, lookups.formatSlowSeconds(startedAt), uploads, roundTrips)
	assert.NoError(l.group.t, lookups.lastErr)
	assert.NoError(l.group.t, uploads.lastErr)
}

func (l *loadGenerator) run(operation func()) (lookups, uploads, roundTrips *latencies) {
	t := l.group.t
	running, stop := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	defer calls.Wait()
	defer stop()
	generate := func(rate float64, call func(*catalog.Catalog) error) *latencies {
		results := &latencies{}
		calls.Go(func() {
			for due := time.Now(); running.Err() == nil; due = due.Add(time.Duration(mathrand.ExpFloat64() / rate * float64(time.Second))) {
				time.Sleep(time.Until(due))
				calls.Go(func() { results.add(due, call(l.clients[mathrand.IntN(len(l.clients))])) })
			}
		})
		return results
	}
	lookups = generate(startsPerSecond, func(client *catalog.Catalog) error {
		expected := newScaleRecord(mathrand.IntN(*scaleRecords))
		placement, err := client.GetVideo(t.Context(), expected.ID)
		if err == nil && placement.Record != *expected {
			return fmt.Errorf("lookup returned %+v, expected %+v", placement.Record, *expected)
		}
		return err
	})
	uploads = generate(commitsPerSecond, func(client *catalog.Catalog) error {
		return catalogtest.Commit(t.Context(), client, catalogtest.NewRecord(rand.Text(), lostServer+1))
	})
	// The kernel answers a TCP handshake, so this shows the network's part of the latency.
	roundTrips = generate(handshakesPerSecond, func(*catalog.Catalog) error {
		members := l.group.identity.Members
		connection, err := net.DialTimeout("tcp", members[mathrand.IntN(len(members))].Address, time.Second)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	operation()
	return lookups, uploads, roundTrips
}

// latencies collects the outcomes of calls.
type latencies struct {
	mutex       sync.Mutex
	durations   []time.Duration
	slowDueAt   []time.Time // of the calls over latencyTarget
	failedCount int
	lastErr     error
}

func (l *latencies) add(due time.Time, err error) {
	duration := time.Since(due)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durations = append(l.durations, duration)
	if duration > latencyTarget {
		l.slowDueAt = append(l.slowDueAt, due)
	}
	if err != nil {
		l.failedCount, l.lastErr = l.failedCount+1, err
	}
}

func (l *latencies) String() string {
	slices.Sort(l.durations)
	getQuantile := func(fraction float64) float64 {
		return l.durations[int(fraction*float64(len(l.durations)-1))].Seconds() * 1000
	}
	return fmt.Sprintf("%d calls, %d failed, %.2f%% over %s, p50 %.1f ms, p99 %.1f ms, p99.9 %.0f ms, max %.0f ms", len(l.durations), l.failedCount,
		100*float64(len(l.slowDueAt))/float64(len(l.durations)), latencyTarget, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1))
}

// formatSlowSeconds shows when the tail arose, as second:count.
func (l *latencies) formatSlowSeconds(startedAt time.Time) string {
	counts := map[int]int{}
	for _, due := range l.slowDueAt {
		counts[int(due.Sub(startedAt).Seconds())]++
	}
	maps.DeleteFunc(counts, func(_, count int) bool { return count <= startsPerSecond/100 })
	return fmt.Sprint(counts)[len("map"):]
}
