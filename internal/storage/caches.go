package storage

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

// cachePurgeInterval bounds how long the ranges of a deleted copy occupy a cache. They are never served.
const cachePurgeInterval = time.Minute

// memoryCache is the assignableCache in the memory that windows leave free.
type memoryCache struct{ *rangecache.Memory }

// takeAssignableBytes lets the node's own cache grow while it is full of demand that the view counts do not show yet.
func (m memoryCache) takeAssignableBytes() int64 {
	return int64(replica.AssignedMemoryFraction*float64(m.TakeLowestLimit())) - m.SumHotBytes()
}

func (m memoryCache) canStore(int64) bool { return true }

func (m memoryCache) storeChunk(_ context.Context, chunk fragmentstore.Range, data []byte) error {
	m.Offer(chunk.Key, chunk.Offset, data)
	return nil
}

// maintainCaches fills the memory, runs the flash devices and evicts deleted copies until ctx ends.
func (s *server) maintainCaches(ctx context.Context) {
	go s.fillTier(ctx, &s.memoryTier)
	var devices sync.WaitGroup
	for _, device := range s.flashDevices {
		devices.Go(func() { s.maintainFlash(ctx, device) })
	}
	wait.Repeat(ctx, cachePurgeInterval, func() { s.evictCopies(s.isCopyAbsent) })
	closing, finish := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		devices.Wait()
		finish()
	}()
	wait.Sleep(closing, flashCloseTimeout)
}

func (s *server) isCopyAbsent(key video.CopyKey) bool {
	_, isStored := s.store.Locate(key)
	return !isStored
}

func (s *server) listFlashCaches() (caches []*rangecache.Flash) {
	for _, device := range s.flashDevices {
		if cache := device.cache.Load(); cache != nil {
			caches = append(caches, cache)
		}
	}
	return caches
}

// evictCopies removes the copies that isEvicted selects from memory and flash.
func (s *server) evictCopies(isEvicted func(video.CopyKey) bool) {
	s.windows.Cache.RemoveCopies(isEvicted)
	for _, cache := range s.listFlashCaches() {
		cache.RemoveCopies(isEvicted)
	}
}

// sumFlashBytes returns the totals of the usable flash directories.
func (s *server) sumFlashBytes() (usedBytes, capacityBytes int64) {
	for _, cache := range s.listFlashCaches() {
		usedBytes, capacityBytes = usedBytes+cache.GetUsedBytes(), capacityBytes+cache.GetCapacityBytes()
	}
	return usedBytes, capacityBytes
}
