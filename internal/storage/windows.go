package storage

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/readahead"
)

// A node asks for windows while its operations take over minWindowServiceTime, and for
// windowHoldTime afterwards: a disk with a cap on operations looks fast once windows relieve it.
// It does not while the page cache serves maxPageCacheHits reads for each that reaches a disk.
const (
	minWindowServiceTime = 2 * time.Millisecond
	maxPageCacheHits     = 50
	windowHoldTime       = 10 * time.Minute
)

func (s *server) newWindowReader(capacityBytes int64) *readahead.Reader {
	return readahead.New(readahead.Config{
		CapacityBytes: capacityBytes, Queue: s.queue, Now: time.Now, OnLoad: s.offerToFlash,
		ReadBlocks: func(blocks fragmentstore.Range, destinations [][]byte) (diskqueue.Access, func(), error) {
			s.fragmentReads.Add(uint64(len(destinations)))
			usage, fill, err := s.store.ReadBlocks(blocks, destinations)
			if err == nil {
				s.store.RecordReplicaRead(blocks.Key, blocks.Length)
			}
			return describeRead(blocks.Length, usage), fill, err
		},
	})
}

func (s *server) maintainWindows(ctx context.Context) {
	var slowAt time.Time
	wait.Repeat(ctx, time.Second, func() {
		s.windows.Maintain()
		if s.queue.GetFeedback().ServiceTime > minWindowServiceTime {
			slowAt = time.Now()
		}
		statistics := s.queue.GetStatistics()
		isInPageCache := statistics.MemoryReadRate > maxPageCacheHits*(statistics.ForegroundRate+1)
		s.prefersWindows.Store(s.queue.AllowsMemory() && !isInPageCache && time.Since(slowAt) < windowHoldTime)
		s.store.SetDirectReads(s.prefersWindows.Load() && !s.queue.IsEmulated())
	})
}

func (h *readHandler) describeBlock(request *readahead.Request) selection.BlockReport {
	report := h.windows.Describe(request)
	// Admission counts on the hits of flash, because they last. So do those of assigned memory.
	if report.Location == selection.InMemory && h.windows.Cache.IsPinned(request.Key, request.Offset) {
		report.Location = selection.OnFlash
	}
	if _, flash := (*server)(h).getFlash(request.Key); flash != nil {
		report.AddCache(selection.OnFlash, request.Length, func(length int) int { return flash.CountCached(request.Key, request.Offset, length) })
	}
	return report
}
