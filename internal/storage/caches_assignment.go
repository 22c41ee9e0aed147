package storage

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// A tier is filled within fillCheckInterval of a change, and otherwise every refillInterval.
const fillCheckInterval, refillInterval = time.Second, time.Minute

var errNotAccepted = errors.New("the cache has no room or no write budget")

// assignableCache is the memory, or the open directory of one flash device. Its values are comparable.
type assignableCache interface {
	PinRanges(ranges []video.ByteRange, maxBytes int64) []video.ByteRange
	CountCached(key video.CopyKey, offset int64, length int) int
	GetChunkEnd(offset int64, byteCount int) int64
	// takeAssignableBytes returns the space that pins could have held since the previous call.
	takeAssignableBytes() int64
	canStore(byteCount int64) bool
	storeChunk(ctx context.Context, chunk fragmentstore.Range, data []byte) error
}

// cacheTier keeps the first ranges of the node's assignment that fit in one cache.
type cacheTier struct {
	// getCache returns nil while the cache is unusable.
	getCache   func() assignableCache
	assignment atomic.Pointer[tierAssignment]
}

// tierAssignment is the ranges that a tier may hold, the most valuable first.
type tierAssignment struct {
	ranges []video.ByteRange
	// Each pinned range counts in pendingBytes until fillTier has tried it, and then in residentBytes or deferredBytes.
	pendingBytes, residentBytes, deferredBytes atomic.Int64
}

// assignRanges counts what the cache lacks of the first maxBytes as pending, until fillTier has pinned the ranges.
func (s *server) assignRanges(tier *cacheTier, ranges []video.ByteRange, maxBytes int64) {
	assignment, cache := &tierAssignment{ranges: ranges}, tier.getCache()
	assignment.residentBytes.Store(tier.getAssignment().residentBytes.Load())
	for _, assigned := range ranges {
		if maxBytes > 0 && (cache == nil || !s.isCached(cache, assigned)) {
			assignment.pendingBytes.Add(assigned.GetLength())
		}
		maxBytes -= assigned.GetLength()
	}
	tier.assignment.Store(assignment)
}

func (t *cacheTier) getAssignment() *tierAssignment {
	if assignment := t.assignment.Load(); assignment != nil {
		return assignment
	}
	return &tierAssignment{}
}

// assignCaches gives the memory and the flash the same ranges, so flash still has the best ones after a restart.
func (s *server) assignCaches(_ context.Context, request *control.CacheAssignment) (*control.Empty, error) {
	if err := s.checkNodeID(request.Node); err != nil {
		return nil, err
	}
	if err := s.advanceFence(request.Fence); err != nil {
		return nil, err
	}
	s.assignRanges(&s.memoryTier, request.Ranges, s.windows.GetStatistics().FreeBytes)
	for _, device := range s.flashDevices {
		var ranges []video.ByteRange
		for _, assigned := range request.Ranges {
			if s.selectFlashDevice(assigned.Key) == device {
				ranges = append(ranges, assigned)
			}
		}
		s.assignRanges(&device.cacheTier, ranges, math.MaxInt64)
	}
	return &control.Empty{}, nil
}

func (s *server) listAssignedRanges(_ context.Context, query *control.RangeQuery) (*control.RangeList, error) {
	list := &control.RangeList{}
	for _, assigned := range s.memoryTier.getAssignment().ranges {
		if !query.IsInMemory || s.isCached(s.memoryTier.getCache(), assigned) {
			list.Ranges = append(list.Ranges, assigned)
		}
	}
	return list, nil
}

// describeAssignments sets the fields of status that report on the tiers' progress.
func (s *server) describeAssignments(status *control.StorageStatus) {
	memory := s.memoryTier.getAssignment()
	status.AssignedMemoryBytes, status.MemoryPendingBytes = memory.residentBytes.Load(), memory.pendingBytes.Load()
	for _, device := range s.flashDevices {
		if flash := device.getAssignment(); device.getCache() != nil {
			status.FlashPendingBytes += flash.pendingBytes.Load()
			status.FlashDeferredBytes += flash.deferredBytes.Load()
		}
	}
}

// isCached ignores the last MaxHeaderSize bytes of the file, because its size includes the header, and an assigned range may exceed it.
func (s *server) isCached(cache assignableCache, assigned video.ByteRange) bool {
	fileBytes, _ := s.store.GetFileSize(assigned.Key)
	length := int(max(1, min(assigned.End, fileBytes-fragmentstore.MaxHeaderSize)-assigned.Start))
	return cache.CountCached(assigned.Key, assigned.Start, length) == length
}

// pinRanges pins the assigned ranges that exist and fit in maxBytes, and returns those that are not cached yet.
func (s *server) pinRanges(assignment *tierAssignment, cache assignableCache, maxBytes int64) (uncached []video.ByteRange) {
	var existing []video.ByteRange
	for _, assigned := range assignment.ranges {
		if fileBytes, found := s.store.GetFileSize(assigned.Key); found {
			assigned.End = min(assigned.End, fileBytes)
			existing = append(existing, assigned)
		}
	}
	var pendingBytes, residentBytes int64
	for _, pinned := range cache.PinRanges(existing, maxBytes) {
		if s.isCached(cache, pinned) {
			residentBytes += pinned.GetLength()
		} else {
			uncached, pendingBytes = append(uncached, pinned), pendingBytes+pinned.GetLength()
		}
	}
	assignment.pendingBytes.Store(pendingBytes)
	assignment.residentBytes.Store(residentBytes)
	assignment.deferredBytes.Store(0)
	return uncached
}

// canPostponeFill reports whether the disks are saturated and only the end of the list is pending. That end changes
// all the time, and has too few hits to repay its reads (journal/capacity-margins.md).
func (a *tierAssignment) canPostponeFill(utilization float64) bool {
	const maxPendingRatio = 0.05
	return utilization > model.SaturatedUtilization && float64(a.pendingBytes.Load()) < maxPendingRatio*float64(a.residentBytes.Load())
}

// fillTier copies the assignment to the cache until ctx ends: at once when either is new, and again after
// refillInterval, for the ranges that were deferred, damaged, or evicted for windows.
func (s *server) fillTier(ctx context.Context, tier *cacheTier) {
	var filled *tierAssignment
	var filledCache assignableCache // A directory that is opened again has no pins.
	var measuredAt time.Time
	var maxBytes int64
	wait.Repeat(ctx, fillCheckInterval, func() {
		assignment, cache := tier.assignment.Load(), tier.getCache()
		switch {
		case assignment == nil || cache == nil:
			return
		case cache != filledCache || time.Since(measuredAt) >= refillInterval:
			maxBytes, measuredAt = cache.takeAssignableBytes(), time.Now()
		case assignment == filled:
			return
		}
		filled, filledCache = assignment, cache
		for _, uncached := range s.pinRanges(assignment, cache, maxBytes) {
			if tier.assignment.Load() != assignment || tier.getCache() != cache || ctx.Err() != nil {
				return
			}
			if assignment.canPostponeFill(s.queue.GetStatistics().Utilization) {
				return
			}
			if err := s.copyToCache(ctx, cache, uncached); err != nil {
				s.Logger.Debug("assigned range not cached", "key", uncached.Key.String(), "start", uncached.Start, "error", err)
				assignment.deferredBytes.Add(uncached.GetLength())
			} else {
				assignment.residentBytes.Add(uncached.GetLength())
			}
			assignment.pendingBytes.Add(-uncached.GetLength())
		}
	})
}

// copyToCache reads the uncached part of source in idle disk time.
func (s *server) copyToCache(ctx context.Context, cache assignableCache, source video.ByteRange) error {
	if s.isCached(cache, source) { // Viewers have read it meanwhile.
		return nil
	}
	if !cache.canStore(source.GetLength()) || !s.queue.AllowsMemory() {
		return errNotAccepted
	}
	var description fragmentstore.Description
	var err error
	scheduler := s.newCopyScheduler(ctx, source.Key, jobPriority{class: diskqueue.Background, startedAt: time.Now()})
	queueErr := scheduler.runHeaderRead(func() { description, err = s.store.DescribeCopy(source.Key) })
	chunk := fragmentstore.Range{Key: source.Key, Offset: source.Start, VideoIDLength: uint8(len(description.VideoID))}
	for end := min(source.End, description.PayloadBytes); queueErr == nil && err == nil; chunk.Offset += int64(chunk.Length) {
		if chunk.Offset += int64(cache.CountCached(chunk.Key, chunk.Offset, int(max(0, end-chunk.Offset)))); chunk.Offset >= end {
			break
		}
		chunk.Length = int(min(cache.GetChunkEnd(chunk.Offset, scheduler.GetReadBytes()), end) - chunk.Offset)
		var data *buffer.Buffer
		queueErr = scheduler.RunRead(chunk.Length, func() (_ int, usage fragmentstore.Usage) {
			data, usage, err = s.store.ReadRange(chunk)
			return chunk.Length, usage
		})
		if data != nil {
			err = cache.storeChunk(ctx, chunk, data.Bytes())
			if data.Release(); err == nil && cache.CountCached(chunk.Key, chunk.Offset, chunk.Length) < chunk.Length {
				err = errNotAccepted
			}
		}
	}
	return errors.Join(queueErr, err)
}
