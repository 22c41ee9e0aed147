package storage

import (
	"context"
	"fmt"
	"io"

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
)

// upload implements transport.CopySink.
type upload struct {
	*pipeline
	committed bool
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
	if !s.uploadSlots.TryAcquire(1) {
		return nil, fmt.Errorf("%w: %s is receiving %d uploads", errTooMany, s.Name, maxUploads)
	}
	pipeline, err := s.openPipeline(ctx, fragmentstore.Identity{Key: header.Key, VideoID: header.VideoID}, header.ExpectedBytes, jobPriority{class: diskqueue.Upload})
	if err != nil {
		s.uploadSlots.Release(1)
		return nil, err
	}
	return &upload{pipeline: pipeline}, nil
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
	err := u.startBlock(length, func(slot fragmentstore.Slot) error {
		defer release()
		return u.writeBlock(slot, block)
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
