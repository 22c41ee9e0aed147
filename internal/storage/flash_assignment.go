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
	copies []rangecache.WholeCopy
	// pendingBytes is the uncached size of the copies that fillFlash has not processed.
	pendingBytes atomic.Int64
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
			if size, found := s.store.GetFileSize(key); found && s.selectFlashDevice(key) == device {
				assignment.copies = append(assignment.copies, rangecache.WholeCopy{Key: key, Bytes: size})
			}
		}
		if cache := device.cache.Load(); cache != nil {
			assignment.pinCopies(cache)
		}
		device.assignment.Store(assignment)
	}
	return &control.Empty{}, nil
}

func (s *server) listAssignedCopies(context.Context, *control.Empty) (*control.KeySet, error) {
	var keys []video.CopyKey
	for _, device := range s.flashDevices {
		if assignment := device.assignment.Load(); assignment != nil {
			for _, assigned := range assignment.copies {
				keys = append(keys, assigned.Key)
			}
		}
	}
	return new(control.NewKeySet(keys)), nil
}

// pinCopies exempts the copies that fit from eviction, and returns those that are not cached yet.
func (a *flashAssignment) pinCopies(cache *rangecache.Flash) (uncached []rangecache.WholeCopy) {
	var pendingBytes int64
	for _, pinned := range cache.PinCopies(a.copies) {
		// Bytes includes the file's header, which is not cached.
		if int64(cache.CountCached(pinned.Key, 0, int(pinned.Bytes))) < max(1, pinned.Bytes-fragmentstore.MaxHeaderSize) {
			uncached, pendingBytes = append(uncached, pinned), pendingBytes+pinned.Bytes
		}
	}
	a.pendingBytes.Store(pendingBytes)
	return uncached
}

func (s *server) sumPendingFlashBytes() (pendingBytes int64) {
	for _, device := range s.flashDevices {
		if assignment := device.assignment.Load(); assignment != nil {
			pendingBytes += assignment.pendingBytes.Load()
		}
	}
	return pendingBytes
}

// fillFlash copies each new assignment to the device until ctx ends. A copy that fails is tried
// again with the next assignment.
func (s *server) fillFlash(ctx context.Context, device *flashDevice) {
	var filled *flashAssignment
	var filledCache *rangecache.Flash // A directory that is opened again has no pins.
	wait.Repeat(ctx, time.Second, func() {
		assignment, cache := device.assignment.Load(), device.cache.Load()
		if assignment == nil || cache == nil || assignment == filled && cache == filledCache {
			return
		}
		filled, filledCache = assignment, cache
		for _, uncached := range assignment.pinCopies(cache) {
			if device.assignment.Load() != assignment || ctx.Err() != nil {
				return
			}
			if err := s.copyToFlash(ctx, device, cache, uncached); err != nil {
				s.Logger.Debug("read replica not copied to flash", "key", uncached.Key.String(), "error", err)
			}
			assignment.pendingBytes.Add(-uncached.Bytes)
		}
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
