// Package segmentcache holds a gateway's decoded objects: a bounded cache for crowds,
// coalescing of concurrent reads, and a bound on the bytes in transit.
package segmentcache

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// joinTolerance is how much later than its own deadline a request accepts that of a shared
// read. Storage queues order by deadline, so a start must not wait for a prefetch.
const joinTolerance = 500 * time.Millisecond

var errAbandoned = errors.New("the request that started the read has ended")

type unsharedError struct{ error }

func (e unsharedError) Unwrap() error { return e.error }

// WithoutSharedErrors is for a read that gives up sooner than others. After its failure, the requests that
// have joined it start a read of their own.
func WithoutSharedErrors(read ReadFunc) ReadFunc {
	return func() (*buffer.Buffer, error) {
		object, err := read()
		if err != nil {
			err = unsharedError{err}
		}
		return object, err
	}
}

// Key identifies an object, or Length bytes at Offset of it.
type Key struct {
	Version               video.Version
	Checksum              uint64 // of the whole object
	Index, Offset, Length uint32
	IsPart                bool
}

// NewKey returns the key of a whole object.
func NewKey(version video.Version, index int, object manifest.Object) Key {
	return Key{Version: version, Index: uint32(index), Length: object.Size, Checksum: object.Checksum}
}

// ReadFunc returns the verified bytes of a Key.
type ReadFunc func() (*buffer.Buffer, error)

// Outcome tells how Get obtained an object.
type Outcome uint8

// The outcomes.
const (
	Miss Outcome = iota
	Coalesced
	Hit
)

type flight struct {
	deadline    time.Time
	isRemote    bool  // Another gateway reads the object.
	waiterCount int32 // guarded by Cache.mutex
	finished    bool  // guarded by Cache.mutex
	done        chan struct{}
	entry       *Entry
	err         error
}

// Cache is safe for concurrent use.
type Cache struct {
	reading *budget

	mutex   sync.Mutex
	flights map[Key]*flight
	store
}

// New returns a cache of at most maxBytes. With 0 it only coalesces. readingBytes bounds the objects in transit.
func New(maxBytes, readingBytes int64) *Cache {
	return &Cache{
		reading: newBudget(readingBytes), flights: map[Key]*flight{}, store: store{maxBytes: maxBytes, epoch: time.Now(), entries: map[Key]*Entry{}},
	}
}

// Get returns the object, calling read unless it is cached or a read with a similar or earlier
// deadline is in progress. read should stop when ctx ends; the requests that shared it then
// start another.
func (c *Cache) Get(ctx context.Context, key Key, deadline time.Time, read ReadFunc) (*Entry, Outcome, error) {
	return c.getEntry(ctx, key, deadline, read, false)
}

// GetRemote is Get for a read that waits for another gateway's budget. It takes from this one only afterwards, or the two could deadlock.
func (c *Cache) GetRemote(ctx context.Context, key Key, deadline time.Time, read ReadFunc) (*Entry, Outcome, error) {
	return c.getEntry(ctx, key, deadline, read, true)
}

func (c *Cache) getEntry(ctx context.Context, key Key, deadline time.Time, read ReadFunc, isRemote bool) (*Entry, Outcome, error) {
	c.mutex.Lock()
	if entry := c.retain(key); entry != nil {
		c.mutex.Unlock()
		return entry, Hit, nil
	}
	if shared := c.flights[key]; shared != nil && shared.deadline.Sub(deadline) <= joinTolerance {
		shared.waiterCount++
		c.mutex.Unlock()
		entry, err := c.wait(ctx, shared)
		if _, isUnshared := errors.AsType[unsharedError](err); isUnshared || errors.Is(err, errAbandoned) {
			return c.getEntry(ctx, key, deadline, read, isRemote)
		}
		return entry, Coalesced, err
	}
	if read == nil {
		c.mutex.Unlock()
		return nil, Miss, nil
	}
	own := &flight{deadline: deadline, isRemote: isRemote, done: make(chan struct{})}
	c.flights[key] = own
	c.mutex.Unlock()
	if c.run(ctx, key, own, read); errors.Is(own.err, errAbandoned) {
		return nil, Miss, ctx.Err()
	}
	return own.entry, Miss, own.err
}

// Join is Get without a read of its own. It returns nil unless the entry is cached, or a read in progress succeeds.
func (c *Cache) Join(ctx context.Context, key Key, deadline time.Time) *Entry {
	entry, _, _ := c.Get(ctx, key, deadline, nil)
	return entry
}

// ReadUncached returns an entry of size bytes that is neither cached nor shared, but counts as in transit.
func (c *Cache) ReadUncached(ctx context.Context, size int, read ReadFunc) (*Entry, error) {
	return c.readEntry(ctx, Key{Length: uint32(size)}, time.Now(), read)
}

// Reserve returns an empty entry that counts as size bytes in transit, for memory that the caller allocates.
func (c *Cache) Reserve(ctx context.Context, size int) (*Entry, error) {
	return c.ReadUncached(ctx, size, func() (*buffer.Buffer, error) { return buffer.Get(0), nil })
}

func (c *Cache) readEntry(ctx context.Context, key Key, deadline time.Time, read ReadFunc) (_ *Entry, err error) {
	entry := &Entry{key: key, limit: c.reading, weight: min(int64(key.Length), c.reading.maxBytes)}
	if err = c.reading.acquire(ctx, entry.weight, deadline); err != nil {
		return nil, err
	}
	entry.isReserved.Store(true)
	entry.references.Store(1)
	if entry.buffer, err = read(); err != nil {
		entry.Release()
		return nil, err
	}
	return entry, nil
}

func (c *Cache) readFlight(ctx context.Context, key Key, own *flight, read ReadFunc) (*Entry, error) {
	if !own.isRemote {
		return c.readEntry(ctx, key, own.deadline, read)
	}
	object, err := read()
	if err != nil {
		return nil, err
	}
	return c.readEntry(ctx, key, ImmediateDeadline, func() (*buffer.Buffer, error) { return object, nil })
}

func (c *Cache) run(ctx context.Context, key Key, own *flight, read ReadFunc) {
	entry, err := c.readFlight(ctx, key, own, read)
	if err != nil && ctx.Err() != nil {
		err = errAbandoned
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flights[key] == own {
		delete(c.flights, key)
	}
	if own.entry, own.err = entry, err; err == nil {
		entry.references.Add(own.waiterCount)
		c.insert(slot{entry: own.entry})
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

// Find returns a cached entry, which the caller must release, or nil.
func (c *Cache) Find(key Key) *Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retain(key)
}

// CountBytes returns the cached bytes.
func (c *Cache) CountBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cachedBytes
}

// CanHold reports whether an object of size bytes fits into the cap.
func (c *Cache) CanHold(size int) bool { return max(int64(size), minEntryBytes) <= c.GetCapacity() }

// IsPopular reports whether key is cached and has had several requests. It does not count as one.
func (c *Cache) IsPopular(key Key) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.findSlot(key)
	return found != nil && found.requestCount >= popularRequestCount
}
