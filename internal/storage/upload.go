package storage

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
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

	// A copy is refused once its upload has waited for maxUploadWait, if more than maxRemainingWait
	// of older uploads still precede it. An estimate alone refuses too early (journal/upload-overload.md).
	maxUploadWait    = 25 * time.Second
	maxRemainingWait = 8 * time.Second
	// minBacklogCheckDelay lets copies that were accepted together see each other's blocks.
	minBacklogCheckDelay = time.Second
)

// upload implements transport.CopySink.
type upload struct {
	*pipeline
	startedAt    time.Time
	blockCount   int
	committed    bool
	backlogCheck *time.Timer
	releaseSlot  func()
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
	startedAt, maxBacklog := time.Now().Add(-header.Age), cmp.Or(header.MaxWait, math.MaxInt64)
	if header.Age >= maxUploadWait {
		maxBacklog = min(maxBacklog, maxRemainingWait)
	}
	if err := s.checkBacklog(startedAt, maxBacklog); err != nil {
		return nil, err
	}
	if !s.uploadSlots.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %s is receiving %d uploads", errTooMany, s.Name, maxUploads)
	}
	if header.MayUseReserve {
		ctx = fragmentstore.WithReserve(ctx)
	}
	pipeline, err := s.openPipeline(ctx, fragmentstore.Identity{Key: header.Key, VideoID: header.VideoID}, header.ExpectedBytes, "", jobPriority{class: diskqueue.Upload})
	if err != nil {
		s.uploadSlots.Release(1)
		return nil, err
	}
	pipeline.writer.EvictsPages = header.ExpectedBytes >= minEvictedCopyBytes
	backlogCheck := time.AfterFunc(max(maxUploadWait-header.Age, minBacklogCheckDelay), func() {
		if err := s.checkBacklog(startedAt, maxRemainingWait); err != nil {
			pipeline.cancel(err)
		}
	})
	return &upload{pipeline: pipeline, startedAt: startedAt, backlogCheck: backlogCheck, releaseSlot: pipeline.releaseAtOutage(func() { s.uploadSlots.Release(1) })}, nil
}

// checkBacklog returns an error if the writes that precede an upload need more than maxBacklog.
func (s *server) checkBacklog(startedAt time.Time, maxBacklog time.Duration) error {
	if backlog := s.queue.EstimateUploadWait(startedAt); backlog > maxBacklog {
		return transport.NewBacklogError(backlog, fmt.Sprintf("on %s after a wait of %.0f s, expected at most %d ms", s.Name, time.Since(startedAt).Seconds(), maxBacklog.Milliseconds()))
	}
	return nil
}

func (u *upload) ReceiveBlock(source io.Reader, length int) error {
	weight := max(int64(length), minBlockMemory)
	if u.server.uploadMemory.Acquire(u.ctx, weight) != nil {
		return context.Cause(u.ctx)
	}
	block, releaseMemory := buffer.Get(length), u.releaseAtOutage(func() { u.server.uploadMemory.Release(weight) })
	release := func() {
		block.Release()
		releaseMemory()
	}
	if _, err := io.ReadFull(source, block.Bytes()); err != nil {
		release()
		return fmt.Errorf("read block of %d bytes: %w", length, err)
	}
	if attempted, err := u.tryWriteSmallBlock(block); attempted {
		release()
		return err
	}
	var deadline time.Time
	if u.blockCount++; u.blockCount <= rankedBlockCount {
		deadline = u.startedAt
	}
	return u.appendBlock(block.Bytes(), release, deadline)
}

func (u *upload) Commit(manifest []byte) error {
	err := u.pipeline.Commit(manifest)
	u.committed = err == nil
	return err
}

func (u *upload) Close() {
	u.backlogCheck.Stop()
	u.pipeline.Close()
	u.releaseSlot()
	u.server.metrics.countWrite("upload", u.committed)
}
