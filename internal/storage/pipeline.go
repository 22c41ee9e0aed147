package storage

import (
	"cmp"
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
	// One copy has at most windowBytes in the disk queue (but at least one operation), and twice
	// as many operations as there are channels, within the following bounds.
	windowBytes        = 2 << 20
	minWindowBlocks    = 16
	maxWindowBlocks    = 128
	maxSmallBlockBytes = 16 << 10
	// A batch that is not full waits for further blocks until none has arrived for batchIdleTimeout.
	batchIdleTimeout = 500 * time.Millisecond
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

// pipeline writes one copy in batches of consecutive blocks, each one operation of the disk queue.
type pipeline struct {
	server   *server
	writer   *fragmentstore.Writer
	ctx      context.Context
	cancel   context.CancelCauseFunc
	priority jobPriority
	window   *semaphore.Weighted
	// minWeight makes the window limit the number of small blocks too.
	minWeight         int64
	file              diskqueue.File
	fragmentsPerBlock int
	writes            sync.WaitGroup
	diskContext       context.Context // ends with an outage of the copy's disk

	mutex        sync.Mutex
	batch        batch
	isFirstBatch bool
	idleTimer    *time.Timer
}

// batch is blocks that await their write.
type batch struct {
	blocks    []pendingBlock
	byteCount int
	deadline  time.Time // if not zero, it replaces that of the pipeline's priority
}

type pendingBlock struct {
	slot    fragmentstore.Slot
	data    []byte
	release func()
}

func (b *batch) releaseBlocks() {
	for _, block := range b.blocks {
		block.release()
	}
}

// openPipeline starts a copy. The caller must close it.
func (s *server) openPipeline(ctx context.Context, identity fragmentstore.Identity, expectedBytes int64, preferredDisk string, priority jobPriority) (*pipeline, error) {
	writer, err := s.store.Create(ctx, identity, expectedBytes, preferredDisk)
	if err != nil {
		return nil, err
	}
	file := describeFile(identity.Key, writer.DiskIndex())
	p := &pipeline{
		server: s, writer: writer, priority: priority, window: semaphore.NewWeighted(windowBytes), file: file, isFirstBatch: true,
		minWeight: windowBytes / int64(min(max(2*s.queue.Channels(file), minWindowBlocks), maxWindowBlocks)), fragmentsPerBlock: countFragmentsPerBlock(identity.Key),
	}
	p.diskContext = s.store.GetDiskContext(writer.DiskIndex())
	p.ctx, p.cancel = context.WithCancelCause(writer.Context())
	p.idleTimer = time.AfterFunc(batchIdleTimeout, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.submitBatch()
	})
	return p, nil
}

// releaseAtOutage returns a function that calls release, unless an outage of the copy's disk has done so.
// A call on that disk may never return, and must not keep what the other disks need.
func (p *pipeline) releaseAtOutage(release func()) func() {
	stop := context.AfterFunc(p.diskContext, release)
	return func() {
		if stop() {
			release()
		}
	}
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

// appendBlock verifies the next block and adds it to the batch. It calls release once data is no
// longer needed, also after an error. The deadline of a batch's first block applies to the batch.
func (p *pipeline) appendBlock(data []byte, release func(), deadline time.Time) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	slot := p.writer.ReserveBlock(len(data))
	if err := p.writer.VerifyBlock(slot, data); err != nil {
		release()
		p.cancel(err)
		return err
	}
	if len(p.batch.blocks) == 0 {
		p.batch.deadline = deadline
	}
	p.batch.blocks = append(p.batch.blocks, pendingBlock{slot, data, release})
	p.batch.byteCount += len(data)
	if queue := p.server.queue; queue.IsEmulated() && p.batch.byteCount < min(queue.GetSequentialBytes(p.file), maxSequentialBytes) {
		p.idleTimer.Reset(batchIdleTimeout)
	} else {
		p.submitBatch()
	}
	return context.Cause(p.ctx)
}

// takeBatch requires the mutex.
func (p *pipeline) takeBatch() *batch {
	taken := p.batch
	p.batch, p.isFirstBatch = batch{}, false
	return &taken
}

// submitBatch waits for room in the window, and starts the write of the batch. It requires the mutex.
func (p *pipeline) submitBatch() {
	if len(p.batch.blocks) == 0 {
		return
	}
	taken := p.takeBatch()
	weight := min(max(int64(taken.byteCount), p.minWeight), windowBytes)
	if p.window.Acquire(p.ctx, weight) != nil {
		taken.releaseBlocks()
		return
	}
	p.writes.Go(func() {
		defer p.window.Release(weight)
		p.writeBatch(taken, diskqueue.Access{})
	})
}

// writeBatch runs one operation, which also pays for extra. An error fails the copy.
func (p *pipeline) writeBatch(taken *batch, extra diskqueue.Access) {
	defer taken.releaseBlocks()
	operation := p.priority.newOperation(p.file, taken.byteCount+extra.Bytes)
	operation.BlockCount, operation.Deadline = len(taken.blocks)*p.fragmentsPerBlock, cmp.Or(taken.deadline, operation.Deadline)
	var err error
	queueErr := p.server.queue.Run(p.ctx, operation, func(access *diskqueue.Access) {
		access.IsWrite, access.HeaderBytes = true, extra.HeaderBytes
		for _, block := range taken.blocks {
			if err = p.writeVerifiedBlock(block.slot, block.data); err != nil {
				return
			}
		}
	})
	if err = errors.Join(queueErr, err); err != nil {
		p.cancel(err)
	}
}

// tryWriteSmallBlock verifies and writes the next block on the caller's goroutine, if the block is
// small and the disk queue can be bypassed. Queueing it would cost more CPU time than the write.
func (p *pipeline) tryWriteSmallBlock(block *buffer.Buffer) (attempted bool, err error) {
	attempted = len(block.Bytes()) <= maxSmallBlockBytes && p.server.queue.TryBypass(p.priority.class, func() bool {
		slot := p.writer.ReserveBlock(len(block.Bytes()))
		if err = p.writer.VerifyBlock(slot, block.Bytes()); err == nil {
			err = p.writeVerifiedBlock(slot, block.Bytes())
		}
		return true
	})
	return attempted, err
}

func (p *pipeline) writeVerifiedBlock(slot fragmentstore.Slot, block []byte) error {
	err := p.writer.WriteBlock(slot, block)
	if err == nil {
		p.server.metrics.writtenBytes.Add(float64(len(block)))
	}
	return err
}

// Commit waits for all blocks and makes the copy durable.
func (p *pipeline) Commit(manifest []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.server.queue.IsEmulated() {
		// The manifest follows the last batch, and the header precedes the first.
		access := diskqueue.Access{Bytes: len(manifest), HeaderBytes: p.writer.GetHeaderSize()}
		if p.isFirstBatch {
			access = diskqueue.Access{Bytes: access.Bytes + access.HeaderBytes}
		}
		p.writeBatch(p.takeBatch(), access)
	} else {
		p.submitBatch()
	}
	p.writes.Wait()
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
	p.idleTimer.Stop()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.takeBatch().releaseBlocks()
	p.writes.Wait()
	p.writer.Close()
}
