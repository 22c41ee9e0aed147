// Package segmentcache holds a gateway's decoded objects: a bounded cache with frequency-aware
// admission, coalescing of concurrent reads, and a bound on the bytes in transit.
package segmentcache

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// entryOverhead is the memory of a cached entry apart from its buffer.
	entryOverhead = 256
	// joinTolerance is how much later than its own deadline a request accepts that of a shared
	// read. Storage queues order by deadline, so a start must not wait for a prefetch.
	joinTolerance = 500 * time.Millisecond
)

var errAbandoned = errors.New("the request that started the read has ended")

// Key identifies an object.
type Key struct {
	Version video.Version
	Index   int
}

// Outcome tells how Get obtained an object.
type Outcome int

// The outcomes.
const (
	Miss Outcome = iota
	Coalesced
	Hit
	// Queued is Coalesced with a read older than joinTolerance, which only a backlog makes possible.
	Queued
)

type flight struct {
	deadline    time.Time
	startedAt   time.Time
	waiterCount int32 // guarded by Cache.mutex
	finished    bool  // guarded by Cache.mutex
	done        chan struct{}
	entry       *Entry
	err         error
}

// Cache is safe for concurrent use.
type Cache struct {
	entries                *otter.Cache[Key, *Entry] // nil when caching is off
	reading, urgentReading *budget

	mutex   sync.Mutex
	flights map[Key]*flight
}

// New returns a cache of at most maxBytes. With 0 it only coalesces. readingBytes bounds the objects in transit.
func New(maxBytes, readingBytes int64) *Cache {
	cache := &Cache{
		reading: newBudget(readingBytes - readingBytes/urgentDivisor), urgentReading: newBudget(readingBytes / urgentDivisor), flights: map[Key]*flight{},
	}
	if maxBytes > 0 {
		cache.entries = otter.Must(&otter.Options[Key, *Entry]{
			MaximumWeight: uint64(maxBytes),
			Weigher: func(_ Key, entry *Entry) uint32 {
				return uint32(entry.buffer.Capacity() + entryOverhead)
			},
			OnAtomicDeletion: func(event otter.DeletionEvent[Key, *Entry]) { event.Value.evict() },
			// Evicting in the writer's goroutine keeps the cap strict.
			Executor: func(task func()) { task() },
		})
	}
	return cache
}

// CountBytes returns the memory of the cached entries.
func (c *Cache) CountBytes() uint64 {
	if c.entries == nil {
		return 0
	}
	return c.entries.WeightedSize()
}

// Get returns the object, calling read unless it is cached or a read with a similar or earlier
// deadline is in progress. read should stop when ctx ends; the requests that shared it then
// start another.
func (c *Cache) Get(ctx context.Context, key Key, size int, deadline time.Time, read func() (*buffer.Buffer, error)) (*Entry, Outcome, error) {
	if c.entries != nil {
		if entry, found := c.entries.GetIfPresent(key); found && entry.tryRetain() {
			return entry, Hit, nil
		}
	}
	c.mutex.Lock()
	if shared := c.flights[key]; shared != nil && shared.deadline.Sub(deadline) <= joinTolerance {
		shared.waiterCount++
		c.mutex.Unlock()
		outcome := Coalesced
		if time.Since(shared.startedAt) > joinTolerance {
			outcome = Queued
		}
		entry, err := c.wait(ctx, shared)
		if errors.Is(err, errAbandoned) {
			return c.Get(ctx, key, size, deadline, read)
		}
		return entry, outcome, err
	}
	own := &flight{deadline: deadline, startedAt: time.Now(), done: make(chan struct{})}
	c.flights[key] = own
	c.mutex.Unlock()
	if c.run(ctx, key, size, own, read); errors.Is(own.err, errAbandoned) {
		return nil, Miss, ctx.Err()
	}
	return own.entry, Miss, own.err
}

func (c *Cache) run(ctx context.Context, key Key, size int, own *flight, read func() (*buffer.Buffer, error)) {
	limit, weight, err := c.reserveMemory(ctx, size, own.deadline.Sub(own.startedAt) <= selection.UrgentSlack)
	var object *buffer.Buffer
	if err == nil {
		if object, err = read(); err != nil {
			limit.release(weight)
		}
	}
	if err != nil && ctx.Err() != nil {
		err = errAbandoned
	}
	if own.err = err; err == nil {
		own.entry = &Entry{buffer: object, limit: limit, weight: weight}
		own.entry.isReserved.Store(true)
		own.entry.references.Store(1)
		if c.entries != nil {
			own.entry.references.Add(cacheReference)
			c.entries.Set(key, own.entry)
			c.entries.CleanUp() // Set does not evict if another goroutine holds the eviction lock.
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flights[key] == own {
		delete(c.flights, key)
	}
	if err == nil {
		own.entry.references.Add(own.waiterCount)
	}
	own.finished = true
	close(own.done)
}

func (c *Cache) wait(ctx context.Context, shared *flight) (*Entry, error) {
	select {
	case <-shared.done:
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !shared.finished {
			shared.waiterCount--
			return nil, ctx.Err()
		}
	}
	return shared.entry, shared.err
}
