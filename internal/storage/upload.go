package storage

import (
	"context"
	"fmt"
	"io"
	"sync"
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
	// maxUploadWait is the backlog of upload writes at which a node refuses new uploads.
	maxUploadWait      = 30 * time.Second
	maxSmallBlockBytes = 16 << 10
	// maxMergedBlocks of a typical video fill the window. The limit counts blocks so that
	// scaled-down videos with injected service times merge no more than real ones.
	maxMergedBlocks = 8
	// An uploaded copy of minEvictedCopyBytes would displace what viewers are reading from the page
	// cache. Reusing a few pages is also faster than filling new ones (journal/upload-speed.md).
	minEvictedCopyBytes = 16 << 20
)

// upload implements transport.CopySink.
type upload struct {
	*pipeline
	committed bool

	mutex sync.Mutex
	// waiting holds the blocks of the newest operation until it starts.
	waiting *[]receivedBlock
}

type receivedBlock struct {
	slot fragmentstore.Slot
	*buffer.Buffer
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
	if wait := s.queue.EstimateUploadWait(); wait > maxUploadWait {
		return nil, fmt.Errorf("%w: %s has %.0f s of upload writes waiting, expected at most %.0f", errTooMany, s.Name, wait.Seconds(), maxUploadWait.Seconds())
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
	return &upload{pipeline: pipeline}, nil
}

func (u *upload) ReceiveBlock(source io.Reader, length int) error {
	if u.server.uploadMemory.Acquire(u.ctx, computeBlockMemory(length)) != nil {
		return context.Cause(u.ctx)
	}
	block := receivedBlock{u.writer.ReserveBlock(length), buffer.Get(length)}
	isQueued, err := u.acceptBlock(source, block)
	if !isQueued {
		u.releaseMemory(block)
	}
	return err
}

func computeBlockMemory(length int) int64 { return max(int64(length), minBlockMemory) }

func (u *upload) releaseMemory(block receivedBlock) {
	u.server.uploadMemory.Release(computeBlockMemory(len(block.Bytes())))
	block.Release()
}

// acceptBlock fills and verifies block, and then writes or queues it.
func (u *upload) acceptBlock(source io.Reader, block receivedBlock) (isQueued bool, err error) {
	length := len(block.Bytes())
	if _, err := io.ReadFull(source, block.Bytes()); err != nil {
		return false, fmt.Errorf("read block of %d bytes: %w", length, err)
	}
	if err := u.writer.VerifyBlock(block.slot, block.Bytes()); err != nil {
		return false, err
	}
	// Queueing a small block would cost more CPU time than its write.
	if length <= maxSmallBlockBytes && u.server.queue.TryBypass(diskqueue.Upload, func() bool {
		err = u.writeVerifiedBlock(block.slot, block.Buffer)
		return true
	}) {
		return false, err
	}
	if err := u.enterWindow(length); err != nil {
		return false, err
	}
	u.queueBlock(block)
	return true, nil
}

// queueBlock merges block into the operation of its predecessor if that is still waiting. The two
// are adjacent in the file, so they cost the disk one positioning (journal/upload-overload.md).
func (u *upload) queueBlock(block receivedBlock) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.waiting != nil && len(*u.waiting) < maxMergedBlocks {
		*u.waiting = append(*u.waiting, block)
		return
	}
	blocks := &[]receivedBlock{block}
	u.waiting = blocks
	u.blocks.Go(func() { u.writeMerged(blocks) })
}

func (u *upload) writeMerged(blocks *[]receivedBlock) {
	takeBlocks := sync.OnceValue(func() []receivedBlock {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		if u.waiting == blocks {
			u.waiting = nil
		}
		return *blocks
	})
	err := u.server.queue.Run(u.ctx, u.priority.newOperation(u.writer.DiskIndex()), func() {
		for _, block := range takeBlocks() {
			if err := u.writeVerifiedBlock(block.slot, block.Buffer); err != nil {
				u.cancel(err)
			}
		}
	})
	if err != nil {
		u.cancel(err)
	}
	for _, block := range takeBlocks() {
		u.leaveWindow(len(block.Bytes()))
		u.releaseMemory(block)
	}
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
