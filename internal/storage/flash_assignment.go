package storage

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

// flashAssignment is the read replicas that the controller has assigned to one device, the most valuable first.
type flashAssignment struct {
	keys []video.CopyKey
	// Each uncached copy counts in pendingBytes until fillFlash has tried it, and then in deferredBytes.
	pendingBytes, deferredBytes atomic.Int64
}

func (s *server) assignFlash(_ context.Context, request *control.FlashAssignment) (*control.Empty, error) {
	if err := s.checkNodeID(request.Node); err != nil {
		return nil, err
	}
	if err := s.advanceFence(request.Fence); err != nil {
		return nil, err
	}
	for _, device := range s.flashDevices {
		assignment := &flashAssignment{}
		for _, key := range request.Keys {
			if s.selectFlashDevice(key) == device {
				assignment.keys = append(assignment.keys, key)
			}
		}
		if cache := device.cache.Load(); cache != nil {
			s.pinCopies(assignment, cache)
		}
		device.assignment.Store(assignment)
	}
	return &control.Empty{}, nil
}

func (s *server) listAssignedCopies(context.Context, *control.Empty) (*control.KeySet, error) {
	var keys []video.CopyKey
	for _, device := range s.flashDevices {
		if assignment := device.assignment.Load(); assignment != nil {
			keys = append(keys, assignment.keys...)
		}
	}
	return new(control.NewKeySet(keys)), nil
}

func isCached(cache *rangecache.Flash, stored rangecache.WholeCopy) bool {
	// Bytes includes the file's header, which is not cached.
	return int64(cache.CountCached(stored.Key, 0, int(stored.Bytes))) >= max(1, stored.Bytes-fragmentstore.MaxHeaderSize)
}

// pinCopies exempts the assigned copies that exist and fit from eviction, and returns those that are not cached yet.
func (s *server) pinCopies(assignment *flashAssignment, cache *rangecache.Flash) (uncached []rangecache.WholeCopy) {
	var copies []rangecache.WholeCopy
	for _, key := range assignment.keys {
		if size, found := s.store.GetFileSize(key); found {
			copies = append(copies, rangecache.WholeCopy{Key: key, Bytes: size})
		}
	}
	var pendingBytes int64
	for _, pinned := range cache.PinCopies(copies) {
		if !isCached(cache, pinned) {
			uncached, pendingBytes = append(uncached, pinned), pendingBytes+pinned.Bytes
		}
	}
	assignment.pendingBytes.Store(pendingBytes)
	assignment.deferredBytes.Store(0)
	return uncached
}

func (s *server) sumUncachedFlashBytes() (pendingBytes, deferredBytes int64) {
	for _, device := range s.flashDevices {
		if assignment := device.assignment.Load(); assignment != nil {
			pendingBytes, deferredBytes = pendingBytes+assignment.pendingBytes.Load(), deferredBytes+assignment.deferredBytes.Load()
		}
	}
	return pendingBytes, deferredBytes
}

// fillFlash copies the assignment to the device until ctx ends: at once when either is new, and again
// after flashRetryInterval, for the copies that were deferred or have been damaged.
func (s *server) fillFlash(ctx context.Context, device *flashDevice) {
	var filled *flashAssignment
	var filledCache *rangecache.Flash // A directory that is opened again has no pins.
	var filledAt time.Time
	wait.Repeat(ctx, flashCheckInterval, func() {
		assignment, cache := device.assignment.Load(), device.cache.Load()
		if assignment == nil || cache == nil || assignment == filled && cache == filledCache && time.Since(filledAt) < flashRetryInterval {
			return
		}
		for _, uncached := range s.pinCopies(assignment, cache) {
			if device.assignment.Load() != assignment || device.cache.Load() != cache || ctx.Err() != nil {
				return
			}
			if err := s.copyToFlash(ctx, device, cache, uncached); !isCached(cache, uncached) {
				s.Logger.Debug("read replica not copied to flash", "key", uncached.Key.String(), "error", err)
				assignment.deferredBytes.Add(uncached.Bytes)
			}
			assignment.pendingBytes.Add(-uncached.Bytes)
		}
		filled, filledCache, filledAt = assignment, cache, time.Now()
	})
}

// copyToFlash reads the uncached part of a copy in idle disk time, if the write budget allows.
func (s *server) copyToFlash(ctx context.Context, device *flashDevice, cache *rangecache.Flash, source rangecache.WholeCopy) error {
	if !cache.HasWriteBudget(source.Bytes) || !s.queue.AllowsMemory() {
		return nil
	}
	var description fragmentstore.Description
	var err error
	scheduler := s.newCopyScheduler(ctx, source.Key, jobPriority{class: diskqueue.Background, startedAt: time.Now()})
	queueErr := scheduler.runHeaderRead(func() { description, err = s.store.DescribeCopy(source.Key) })
	chunk := fragmentstore.Range{Key: source.Key, VideoIDLength: uint8(len(description.VideoID))}
	for ; queueErr == nil && err == nil && chunk.Offset < description.PayloadBytes; chunk.Offset += int64(chunk.Length) {
		chunk.Length = int(min(cache.RoundToGranules(scheduler.GetReadBytes()), description.PayloadBytes-chunk.Offset))
		if cache.CountCached(chunk.Key, chunk.Offset, chunk.Length) == chunk.Length {
			continue
		}
		var data *buffer.Buffer
		queueErr = scheduler.RunRead(chunk.Length, func() (_ int, usage fragmentstore.Usage) {
			data, usage, err = s.store.ReadRange(chunk)
			return chunk.Length, usage
		})
		if data != nil {
			write, byteCount := cache.Offer(chunk.Key, chunk.Offset, data.Bytes())
			if data.Release(); write != nil {
				err = s.writeToFlash(ctx, device, write, byteCount)
			}
		}
	}
	return errors.Join(queueErr, err)
}
