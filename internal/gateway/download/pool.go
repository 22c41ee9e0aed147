// Package download reads the sources of videos in bounded memory. A slow client delays no other
// download, and causes no repeated read while the spool works (journal/download-memory.md).
package download

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// An object of at most smallObjectBytes needs no reservation: a download retains only a few.
	smallObjectBytes = 256 << 10
	// maxReadAheadReads bounds the read-ahead that waits in the storage nodes' queues, ahead of
	// the next download's first read.
	maxReadAheadReads = 32
	// transitEvictionInterval bounds how long an object that the spool has refused keeps other downloads waiting.
	transitEvictionInterval = 500 * time.Millisecond
)

// ReadFunc returns one verified object. Unless end is 0, the objects before it are likely to follow.
type ReadFunc func(ctx context.Context, index, end int) (*buffer.Buffer, error)

// Pool holds the resources of all downloads.
type Pool struct {
	// retainedMemory is held for as long as clients like, so nothing waits for it.
	// transitMemory is held only while an object is read and written to the spool.
	retainedMemory, transitMemory *semaphore.Weighted
	transitBytes                  int64
	transitWaiterCount            atomic.Int64
	readAheadSlots                *semaphore.Weighted
	spiller                       spool.Spiller
	quota                         *spool.Quota
}

// NewPool returns a Pool that keeps about memoryBytes of objects in memory, and others in directory.
func NewPool(memoryBytes int64, directory spool.Directory, quota *spool.Quota) *Pool {
	return &Pool{
		retainedMemory: semaphore.NewWeighted(memoryBytes / 2), transitMemory: semaphore.NewWeighted(memoryBytes / 2), transitBytes: memoryBytes / 2,
		readAheadSlots: semaphore.NewWeighted(maxReadAheadReads), spiller: spool.Spiller{Directory: directory}, quota: quota,
	}
}

// object is in memory or in a file. Its fields are valid once loaded is closed.
type object struct {
	index, runEnd int
	size          int64
	loaded        chan struct{}
	memory        *buffer.Buffer
	file          *spool.SpillFile
	err           error
	// unreserve returns the object's memory or spool quota.
	unreserve func()
	// isInTransit is set if the spool has failed. The download must release it before it waits for memory.
	isInTransit bool
	// mutex orders the eviction of an object in transit and its use.
	mutex      sync.Mutex
	isReleased bool
}

func newObject(index int, size int64) *object {
	return &object{index: index, size: size, loaded: make(chan struct{}), unreserve: func() {}}
}

func (o *object) readAt(destination []byte, offset int) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isReleased {
		return os.ErrClosed
	}
	if o.file == nil {
		copy(destination, o.memory.Bytes()[offset:])
		return nil
	}
	_, err := o.file.ReadAt(destination, int64(offset))
	return err
}

// release is idempotent.
func (o *object) release() {
	<-o.loaded
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.isReleased {
		return
	}
	o.isReleased = true
	if o.memory.Release(); o.file != nil {
		o.file.Close()
	}
	o.unreserve()
}

func (p *Pool) tryRetain(o *object) bool {
	if !p.retainedMemory.TryAcquire(o.size) {
		return false
	}
	o.unreserve = func() { p.retainedMemory.Release(o.size) }
	return true
}

// tryLoadAhead starts to load o if that needs no wait and no file.
func (p *Pool) tryLoadAhead(ctx context.Context, o *object, read ReadFunc) bool {
	if !p.readAheadSlots.TryAcquire(1) {
		return false
	}
	if !p.tryRetain(o) {
		p.readAheadSlots.Release(1)
		return false
	}
	go func() {
		defer close(o.loaded)
		defer p.readAheadSlots.Release(1)
		o.memory, o.err = read(ctx, o.index, o.runEnd)
	}()
	return true
}

func (p *Pool) load(ctx context.Context, o *object, read ReadFunc) {
	defer close(o.loaded)
	if o.size <= smallObjectBytes || p.tryRetain(o) {
		o.memory, o.err = read(ctx, o.index, o.runEnd)
		return
	}
	weight := min(o.size, p.transitBytes)
	p.transitWaiterCount.Add(1)
	o.err = p.transitMemory.Acquire(ctx, weight)
	if p.transitWaiterCount.Add(-1); o.err != nil {
		return
	}
	o.unreserve = func() { p.transitMemory.Release(weight) }
	if o.memory, o.err = read(ctx, o.index, o.runEnd); o.err == nil {
		p.spill(o)
		if o.isInTransit = o.file == nil; o.isInTransit {
			p.evictOnDemand(ctx, o)
		}
	}
}

// evictOnDemand releases o once another download waits for its memory. Its own download then reads it again.
func (p *Pool) evictOnDemand(ctx context.Context, o *object) {
	ctx, cancel := context.WithCancel(ctx)
	unreserve := o.unreserve
	o.unreserve = func() {
		cancel()
		unreserve()
	}
	go func() {
		for wait.Sleep(ctx, transitEvictionInterval) {
			if p.transitWaiterCount.Load() > 0 {
				o.release()
			}
		}
	}()
}

// spill moves o to a file. If the spool fails, o stays in memory and keeps its reservation.
func (p *Pool) spill(o *object) {
	file, err := p.spiller.CreateFile()
	if err != nil {
		return
	}
	releaseQuota := p.quota.Reserve(o.size, file.Close)
	if file.Append(o.memory.Bytes()) != nil {
		file.Close()
		releaseQuota()
		return
	}
	o.memory.Release()
	o.unreserve()
	o.memory, o.file, o.unreserve = nil, file, releaseQuota
}
