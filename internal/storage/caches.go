package storage

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

// cachePurgeInterval bounds how long the ranges of a deleted copy occupy a cache. They are never served.
const cachePurgeInterval = time.Minute

// maintainCaches runs the flash devices and evicts deleted copies until ctx ends.
func (s *server) maintainCaches(ctx context.Context) {
	var devices sync.WaitGroup
	for _, device := range s.flashDevices {
		devices.Go(func() { s.maintainFlash(ctx, device) })
	}
	wait.Repeat(ctx, cachePurgeInterval, func() {
		s.evictCopies(func(key video.CopyKey) bool {
			_, isStored := s.store.Locate(key)
			return !isStored
		})
	})
	closing, finish := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		devices.Wait()
		finish()
	}()
	wait.Sleep(closing, flashCloseTimeout)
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
