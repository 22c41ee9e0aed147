package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const (
	// One copy has at most windowBytes of blocks in progress (but at least one block), and twice
	// as many blocks as there are channels, within the following bounds.
	windowBytes        = 2 << 20
	minWindowBlocks    = 16
	maxWindowBlocks    = 128
	maxSmallBlockBytes = 16 << 10
	// diskWriteTimeout fails a copy whose file system call does not return.
	diskWriteTimeout = 30 * time.Second
)

var (
	errNotReady  = errors.New("storage node is not ready")
	errWrongNode = errors.New("request is for another node")
	errNotActive = errors.New("storage node accepts no new copies")
	errTooMany   = errors.New("too many concurrent writes")
	errDiskHung  = errors.New("disk has hung")
)

// pipeline writes the blocks of one copy concurrently, each as one operation of the disk queue.
type pipeline struct {
	server   *server
	writer   *fragmentstore.Writer
	ctx      context.Context
	cancel   context.CancelCauseFunc
	priority jobPriority
	window   *semaphore.Weighted
	// minWeight makes the window limit the number of small blocks too.
	minWeight int64
	blocks    sync.WaitGroup
}

// openPipeline starts a copy. The caller must close it.
func (s *server) openPipeline(ctx context.Context, identity fragmentstore.Identity, expectedBytes int64, priority jobPriority) (*pipeline, error) {
	writer, err := s.store.Create(ctx, identity, expectedBytes)
	if err != nil {
		return nil, err
	}
	p := &pipeline{
		server: s, writer: writer, priority: priority, window: semaphore.NewWeighted(windowBytes),
		minWeight: windowBytes / int64(min(max(2*s.queue.Channels(), minWindowBlocks), maxWindowBlocks)),
	}
	p.ctx, p.cancel = context.WithCancelCause(writer.Context())
	return p, nil
}

// checkAcceptsCopies returns an error unless the node is ready, active and has nodeID.
func (s *server) checkAcceptsCopies(nodeID video.NodeID) error {
	if err := s.checkNodeID(nodeID); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.registration.Mode != cluster.ModeActive {
		return fmt.Errorf("%w: %s is %s", errNotActive, s.Name, s.registration.Mode)
	}
	return nil
}

// checkNodeID returns an error unless the node is ready and has nodeID. 0 matches every node.
func (s *server) checkNodeID(nodeID video.NodeID) error {
	if !s.Ready.Load() {
		return errNotReady
	}
	if actual := s.store.GetNodeID(); nodeID != 0 && nodeID != actual {
		return fmt.Errorf("%w: node_id=%d, but %s has node_id=%d", errWrongNode, nodeID, s.Name, actual)
	}
	return nil
}

// startBlock waits for room in the window, then runs process concurrently for the next block.
// An error from process fails the copy.
func (p *pipeline) startBlock(length int, process func(fragmentstore.Slot) error) error {
	weight := min(max(int64(length), p.minWeight), windowBytes)
	if p.window.Acquire(p.ctx, weight) != nil {
		return context.Cause(p.ctx)
	}
	slot := p.writer.ReserveBlock(length)
	p.blocks.Go(func() {
		defer p.window.Release(weight)
		if err := process(slot); err != nil {
			p.cancel(err)
		}
	})
	return nil
}

// writeBlock verifies block and writes it through the disk queue.
func (p *pipeline) writeBlock(slot fragmentstore.Slot, block *buffer.Buffer, operation diskqueue.Operation) (err error) {
	if err := p.writer.VerifyBlock(slot, block.Bytes()); err != nil {
		return err
	}
	queueErr := p.server.queue.Run(p.ctx, operation, func() { err = p.writeVerifiedBlock(slot, block) })
	return errors.Join(queueErr, err)
}

// tryWriteSmallBlock verifies and writes the next block on the caller's goroutine, if the block is
// small and the disk queue can be bypassed. Queueing it would cost more CPU time than the write.
func (p *pipeline) tryWriteSmallBlock(block *buffer.Buffer) (attempted bool, err error) {
	attempted = len(block.Bytes()) <= maxSmallBlockBytes && p.server.queue.TryBypass(p.priority.class, func() bool {
		slot := p.writer.ReserveBlock(len(block.Bytes()))
		if err = p.writer.VerifyBlock(slot, block.Bytes()); err == nil {
			err = p.writeVerifiedBlock(slot, block)
		}
		return true
	})
	return attempted, err
}

func (p *pipeline) writeVerifiedBlock(slot fragmentstore.Slot, block *buffer.Buffer) error {
	err := p.writer.WriteBlock(slot, block.Bytes())
	if err == nil {
		p.server.metrics.writtenBytes.Add(float64(len(block.Bytes())))
	}
	return err
}

// Commit waits for all blocks and makes the copy durable.
func (p *pipeline) Commit(manifest []byte) error {
	p.blocks.Wait()
	if p.ctx.Err() != nil {
		return context.Cause(p.ctx)
	}
	return p.writer.Commit(manifest)
}

// CheckProgress returns an error if the copy has failed or its disk has hung.
func (p *pipeline) CheckProgress() error {
	if p.server.queue.IsHung(p.writer.DiskIndex()) {
		p.cancel(errDiskHung)
	}
	if err := p.writer.CheckProgress(diskWriteTimeout); err != nil {
		return err
	}
	return context.Cause(p.ctx)
}

// Close discards the copy unless it is committed.
func (p *pipeline) Close() {
	p.cancel(nil)
	p.blocks.Wait()
	p.writer.Close()
}
