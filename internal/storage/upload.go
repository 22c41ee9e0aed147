package storage

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/sovira/vodstore/internal/buffer"
	"github.com/sovira/vodstore/internal/diskqueue"
	"github.com/sovira/vodstore/internal/fragmentstore"
	"github.com/sovira/vodstore/internal/transport"
)

const (
	maxUploads = 1024
	// uploadMemoryBytes bounds the received blocks of all uploads that are not yet written.
	uploadMemoryBytes = 2 * transport.MaxWriteFrameBytes
	// minBlockMemory keeps the number of those blocks within the disk queue's bound.
	minBlockMemory = uploadMemoryBytes / diskqueue.MaxWaiting
	// An uploaded copy of minEvictedCopyBytes would displace what viewers are reading from the page
	// cache. Reusing a few pages is also faster than filling new ones (journal/upload-speed.md).
	minEvictedCopyBytes = 16 << 20

	// A copy's first rankedBlockCount blocks rank by the start of their upload, so that uploads finish
	// in order on all their nodes. Later ones rank by arrival, so that a film starves no other upload
	// (journal/upload-overload.md).
	rankedBlockCount = 32
)

// upload implements transport.CopySink.
type upload struct {
	*pipeline
	startedAt  time.Time
	blockCount int
	committed  bool
}

func (s *server) openUpload(ctx context.Context, header transport.CopyHeader) (_ transport.CopySink, err error) {
	defer func() {
		if err != nil {
			s.metrics.writes.WithLabelValues("upload", "refused").Inc()
		}
	}()
	if err := s.checkAcceptsCopies(header.Node); err != nil {
		return nil, err
	}
	if wait := s.queue.EstimateUploadWait(); header.MaxWait > 0 && wait > header.MaxWait {
		return nil, fmt.Errorf("%w: %s needs %.0f s for its waiting uploads, expected at most %.0f", transport.ErrWriteBacklog, s.Name, wait.Seconds(), header.MaxWait.Seconds())
	}
	if !s.uploadSlots.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %s is receiving %d uploads", errTooMany, s.Name, maxUploads)
	}
	pipeline, err := s.openPipeline(ctx, fragmentstore.Identity{Key: header.Key, VideoID: header.VideoID}, header.ExpectedBytes, jobPriority{class: diskqueue.Upload})
	if err != nil {
		s.uploadSlots.Release(1)
		return nil, err
	}
	pipeline.writer.EvictsPages = header.ExpectedBytes >= minEvictedCopyBytes
	return &upload{pipeline: pipeline, startedAt: time.Now().Add(-header.Age)}, nil
}

func (u *upload) ReceiveBlock(source io.Reader, length int) error {
	weight := max(int64(length), minBlockMemory)
	if u.server.uploadMemory.Acquire(u.ctx, weight) != nil {
		return context.Cause(u.ctx)
	}
	block := buffer.Get(length)
	release := func() {
		block.Release()
		u.server.uploadMemory.Release(weight)
	}
	if _, err := io.ReadFull(source, block.Bytes()); err != nil {
		release()
		return fmt.Errorf("read block of %d bytes: %w", length, err)
	}
	if attempted, err := u.tryWriteSmallBlock(block); attempted {
		release()
		return err
	}
	operation := u.priority.newOperation(u.writer.DiskIndex())
	if u.blockCount++; u.blockCount <= rankedBlockCount {
		operation.Deadline = u.startedAt
	}
	err := u.startBlock(length, func(slot fragmentstore.Slot) error {
		defer release()
		return u.writeBlock(slot, block, operation)
	})
	if err != nil {
		release()
	}
	return err
}

func (u *upload) Commit(manifest []byte) error {
	err := u.pipeline.Commit(manifest)
	u.committed = err == nil
	return err
}

func (u *upload) Close() {
	u.pipeline.Close()
	u.server.uploadSlots.Release(1)
	u.server.metrics.countWrite("upload", u.committed)
}
