// Package readahead reads a window of consecutive blocks in one disk operation, and keeps each block
// in memory until its reader has requested it. It does no I/O itself.
package readahead

import (
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

const cacheRateSeconds = 30

// Config connects a Reader to a node's disks.
type Config struct {
	CapacityBytes int64
	Queue         *diskqueue.Queue
	Now           func() time.Time
	// ReadBlocks fills destinations with the consecutive blocks of a range. It runs in the disk queue.
	// It may leave work that needs no disk to fill, which then runs beside the disk's next operation.
	ReadBlocks func(blocks fragmentstore.Range, destinations [][]byte) (access diskqueue.Access, fill func(), err error)
	// OnLoad, unless nil, sees the blocks of each successful read.
	OnLoad func(blocks fragmentstore.Range, content [][]byte)
}

// Request is the read of one block.
type Request struct {
	fragmentstore.Range
	selection.Window
	Class    diskqueue.Class
	File     diskqueue.File
	Deadline time.Time
	// Complete is called once, without a lock, unless Cancel returns true. It takes over one reference to block.
	Complete func(block *buffer.Buffer, err error)

	// Set while the request waits for a disk.
	window *window
	block  *block
}

// Reader is safe for concurrent use.
type Reader struct {
	// Cache keeps the most played ranges in the memory that windows leave free.
	Cache *rangecache.Memory

	config         Config
	mutex          sync.Mutex
	memory         memory
	cacheReadBytes uint64
	cacheReadRate  float64 // bytes per second, averaged over cacheRateSeconds
}

// New returns a Reader without windows.
func New(config Config) *Reader {
	cache := rangecache.NewMemory(config.CapacityBytes)
	return &Reader{Cache: cache, config: config, memory: memory{
		cache: cache, capacityBytes: config.CapacityBytes, windows: map[video.CopyKey][]*window{}, budget: selection.NewWindowBudget(),
	}}
}

// TrySubmit starts request and returns true if its block is in memory or being read.
func (r *Reader) TrySubmit(request *Request) bool { return r.submit(request, false) }

// Submit starts request. If its block is not held, one operation reads it and the following ones.
func (r *Reader) Submit(request *Request) { r.submit(request, true) }

func (r *Reader) submit(request *Request, mayLoad bool) bool {
	r.mutex.Lock()
	now := r.config.Now()
	claimed, index := r.memory.findWindow(request)
	var cached *buffer.Buffer
	if claimed == nil || claimed.readerID != request.ReaderID {
		cached = r.Cache.Read(request.Key, request.Offset, request.Length)
	}
	if claimed == nil && cached == nil && !mayLoad {
		r.mutex.Unlock()
		return false
	}
	if request.Class == diskqueue.Foreground {
		r.Cache.Record(request.Key, request.Offset, request.Length)
	}
	switch {
	case cached != nil:
		r.cacheReadBytes += uint64(request.Length)
		r.cacheReadRate += float64(request.Length) / cacheRateSeconds
		r.mutex.Unlock()
		request.Complete(cached, nil)
		return true
	case claimed == nil:
		blocks, err := r.loadBlocks(request)
		if err != nil {
			r.mutex.Unlock()
			request.Complete(nil, err)
			return true
		}
		claimed, index = r.memory.addWindow(request, blocks, now), 0
	case claimed.readerID != request.ReaderID:
		claimed, index = r.memory.addWindow(request, claimed.listBlocks(index, 1+len(request.FollowingLengths)), now), 0
	}
	requested := claimed.claims[index].block
	if requested.load != nil {
		request.window, request.block = claimed, requested
		requested.load.waiters = append(requested.load.waiters, request)
		r.config.Queue.Advance(&requested.load.operation, request.Deadline)
		r.mutex.Unlock()
		return true
	}
	data := requested.data
	data.Retain()
	r.memory.consumeBlock(claimed, requested, now)
	r.mutex.Unlock()
	request.Complete(data, nil)
	return true
}

// Cancel ends request and returns true if it is waiting. With keepsWindow the following blocks are
// still read, because the reader has obtained only this block elsewhere.
func (r *Reader) Cancel(request *Request, keepsWindow bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if request.block == nil {
		return false
	}
	pending := request.block.load
	pending.waiters = slices.DeleteFunc(pending.waiters, func(waiter *Request) bool { return waiter == request })
	if keepsWindow {
		r.memory.consumeBlock(request.window, request.block, r.config.Now())
	} else {
		r.memory.removeWindow(request.window)
	}
	request.window, request.block = nil, nil
	if pending.countNeededBlocks() == 0 {
		r.config.Queue.Cancel(&pending.operation)
	}
	return true
}

// Describe returns the report on a block, without regard to flash.
func (r *Reader) Describe(request *Request) selection.BlockReport {
	disk := r.config.Queue.GetDiskFeedback(request.File, request.Deadline)
	report, cacheHitRate := r.describeWindows(request, disk)
	report.Wait, report.Backlog, report.Positioning, report.SecondsPerByte = disk.Wait, disk.Backlog, disk.Positioning, disk.SecondsPerByte
	if r.Cache.IsFull() {
		report.YieldToCache(request.Length, cacheHitRate)
	}
	report.AddCache(selection.InMemory, request.Length, func(length int) int { return r.Cache.CountCached(request.Key, request.Offset, length) })
	return report
}

func (r *Reader) describeWindows(request *Request, disk diskqueue.DiskFeedback) (report selection.BlockReport, cacheHitRate float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report = selection.BlockReport{Location: selection.OnDisk, WindowLimits: r.memory.budget.GetLimits(r.memory.capacityBytes, request.Length)}
	if held, index := r.memory.findWindow(request); held != nil {
		report.Location, report.HeldBlocks = selection.InMemory, held.countBlocks(index)
		if held.claims[index].block.load != nil {
			report.Location = selection.BeingRead
		}
	} else if following := r.memory.findFollowingLoad(request, disk); following != nil {
		gapCount := int(following.source.Offset-request.Offset) / max(request.Length, 1)
		report.Location, report.HeldBlocks = selection.BeingRead, gapCount+len(following.blocks)
	}
	return report, r.cacheReadRate / float64(max(1, r.memory.capacityBytes-r.memory.heldBytes))
}

// Maintain must be called about once a second.
func (r *Reader) Maintain() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.memory.expireWindows(r.config.Now())
	r.cacheReadRate *= 1 - 1.0/cacheRateSeconds
}

// Statistics describes the windows of a Reader.
type Statistics struct {
	// FreeBytes is available to the cache, which has served CacheReadBytes.
	HeldBytes, FreeBytes int64
	CacheReadBytes       uint64
	// TruncatedCount counts the operations that read less than was requested, for lack of memory.
	TruncatedCount uint64
	// UnusedRatio is the blocks that windows have recently read in vain, for each requested one.
	UnusedRatio float64
}

// GetStatistics returns the current values.
func (r *Reader) GetStatistics() Statistics {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Statistics{
		HeldBytes: r.memory.heldBytes, FreeBytes: max(0, r.memory.capacityBytes-r.memory.heldBytes),
		CacheReadBytes: r.cacheReadBytes, TruncatedCount: r.memory.truncatedCount, UnusedRatio: r.memory.budget.GetUnusedRatio(),
	}
}
