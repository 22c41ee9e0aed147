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
const (
	minWindowServiceTime = 2 * time.Millisecond
	windowHoldTime       = 10 * time.Minute
)

func (s *server) newWindowReader(capacityBytes int64) *readahead.Reader {
	return readahead.New(readahead.Config{
		CapacityBytes: capacityBytes, Queue: s.queue, Now: time.Now,
		ReadBlocks: func(blocks fragmentstore.Range, destinations [][]byte) (diskqueue.Access, error) {
			s.fragmentReads.Add(uint64(len(destinations)))
			usage, err := s.store.ReadBlocks(blocks, destinations)
			return describeRead(blocks.Length, usage), err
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
		s.prefersWindows.Store(s.queue.AllowsMemory() && time.Since(slowAt) < windowHoldTime)
	})
}

func (h *readHandler) describeBlock(request *readahead.Request) selection.BlockReport {
	report, disk := h.windows.Describe(request), h.queue.GetDiskFeedback(request.File, request.Deadline)
	report.Wait, report.Backlog, report.Positioning, report.SecondsPerByte = disk.Wait, disk.Backlog, disk.Positioning, disk.SecondsPerByte
	return report
}
