package staging

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/service"
)

const (
	// A pack takes no further write once it has maxPackBytes.
	maxPackBytes = 64 << 20
	// A pack waits for further writes up to maxBatchDelay, unless it has fullPackBytes.
	maxBatchDelay   = 100 * time.Millisecond
	fullPackBytes   = 16 << 20
	packObjectBytes = 1 << 20
	// After minPacksBeforePreparing in a row, each opens the copies of the next. The last of those is wasted.
	minPacksBeforePreparing = 4
	// An older intent may have expired or been lost with the catalog.
	maxPreparedAge = 2 * time.Second
	// retryTimeout is how long a write outlasts an outage. Encoders do not repeat a request that has failed.
	retryTimeout = 50 * time.Second
)

// queuedWrite is the operations of one request.
type queuedWrite struct {
	// ctx keeps the write from being stored if it ends before the commit of its pack.
	ctx        context.Context
	operations []operation
	body       *body // nil without bytes
	result     chan error
}

// queueKey gives the removals of a log their own packs, which need no free space and wait for no bytes.
type queueKey struct {
	directory
	isRemoval bool
}

// packRequest is the destination and the conditions of one pack.
type packRequest struct {
	queueKey
	precondition video.Precondition
	prepared     *ingest.Prepared
	// confirm, unless nil, runs between the registration of the pack's intent and its commit.
	confirm func(context.Context) error
}

// writeQueue has the writes of one log that await their pack. Store.mutex guards its fields.
type writeQueue struct {
	writes   []*queuedWrite
	hasGrown chan struct{}
}

// appendToLog returns once operations are durable. The writes that queue behind a pack form the next one, in order.
func (s *Store) appendToLog(ctx context.Context, d directory, content *body, operations ...operation) error {
	return <-s.enqueueWrite(queueKey{directory: d}, &queuedWrite{ctx: ctx, operations: operations, body: content})
}

// appendRemoval is appendToLog for operations that add no object.
func (s *Store) appendRemoval(ctx context.Context, d directory, operations ...operation) error {
	return <-s.enqueueWrite(queueKey{directory: d, isRemoval: true}, &queuedWrite{ctx: ctx, operations: operations})
}

// appendOnce stores operations in a pack of their own, whose commit also stores the receipt of the catalog.Attempt in ctx.
func (s *Store) appendOnce(ctx context.Context, request packRequest, operations ...operation) error {
	return retryWhileUnavailable(ctx, func() error { return s.writePack(ctx, request, []*queuedWrite{{ctx: ctx, operations: operations}}) })
}

func (s *Store) enqueueWrite(key queueKey, write *queuedWrite) (result <-chan error) {
	write.result = make(chan error, 1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	queue := s.queues[key]
	if queue == nil {
		queue = &writeQueue{hasGrown: make(chan struct{}, 1)}
		s.queues[key] = queue
		go s.drainQueue(key, queue)
	}
	queue.writes = append(queue.writes, write)
	select {
	case queue.hasGrown <- struct{}{}:
	default:
	}
	return write.result
}

// drainQueue lets the clients of one pack join the next. Otherwise they would alternate with the waiting ones,
// in twice as many packs. It waits for them no longer than the pack took.
func (s *Store) drainQueue(key queueKey, queue *writeQueue) {
	var next *ingest.Prepared
	defer func() { next.Discard(s.ctx) }()
	for batch, packCount := s.takeBatch(key, queue, 0, 0), 1; len(batch) > 0; packCount++ {
		startedAt, prepared := time.Now(), next
		if packCount >= minPacksBeforePreparing && !key.isRemoval {
			next = s.uploader.Prepare(s.ctx, key.getLogID(), sumBodyBytes(batch))
		}
		err := retryWhileUnavailable(s.ctx, func() error {
			if batch = dropCanceledWrites(batch); len(batch) == 0 {
				return nil
			}
			return s.writePack(s.ctx, packRequest{queueKey: key, prepared: prepared}, batch)
		})
		if prepared.Discard(s.ctx); time.Since(startedAt) > maxPreparedAge {
			next.Discard(s.ctx)
			next, packCount = nil, 0
		}
		s.mutex.Lock()
		clientCount := len(batch) + len(queue.writes)
		s.mutex.Unlock()
		for _, write := range batch {
			write.result <- err
		}
		batch = s.takeBatch(key, queue, clientCount, min(time.Since(startedAt), maxBatchDelay))
	}
}

// errBatchChanged makes a pack be written again, without its canceled writes.
var errBatchChanged = api.NewProblem(http.StatusServiceUnavailable, "another write of the same batch was canceled")

func (w *queuedWrite) isCanceled() bool { return w.ctx.Err() != nil }

// dropCanceledWrites answers those writes, and returns the others.
func dropCanceledWrites(batch []*queuedWrite) (remaining []*queuedWrite) {
	for _, write := range batch {
		if write.isCanceled() {
			write.result <- context.Cause(write.ctx)
		} else {
			remaining = append(remaining, write)
		}
	}
	return remaining
}

func sumBodyBytes(batch []*queuedWrite) (size int64) {
	for _, write := range batch {
		if write.body != nil {
			size += write.body.size
		}
	}
	return size
}

// takeBatch waits up to delay for expectedCount writes. It removes an empty queue.
func (s *Store) takeBatch(key queueKey, queue *writeQueue, expectedCount int, delay time.Duration) []*queuedWrite {
	timeout := time.After(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for {
		count, size := 0, int64(0)
		for ; count < len(queue.writes) && size < maxPackBytes; count++ {
			if content := queue.writes[count].body; content != nil {
				size += content.size
			}
		}
		if batch := queue.writes[:count]; count >= expectedCount || size >= fullPackBytes {
			if queue.writes = queue.writes[count:]; count == 0 {
				delete(s.queues, key)
			}
			return batch
		}
		s.mutex.Unlock()
		select {
		case <-queue.hasGrown:
		case <-timeout:
			expectedCount = 0
		}
		s.mutex.Lock()
	}
}

// isRepeatable is false for an upload that may have been committed: a second one would undo the writes between the two.
func isRepeatable(err error) bool {
	return err != nil && !errors.Is(err, ingest.ErrUnconfirmed) && !errors.Is(err, errRulesChanged) && service.ToProblem(err).Status == http.StatusServiceUnavailable
}

func retryWhileUnavailable(ctx context.Context, attempt func() error) error {
	_, err := backoff.Retry(ctx, func() (struct{}, error) {
		err := attempt()
		if err != nil && !isRepeatable(err) {
			err = backoff.Permanent(err)
		}
		return struct{}{}, err
	}, backoff.WithMaxElapsedTime(retryTimeout))
	return err
}

// retryIf is retryWhileUnavailable if mayRetry, and otherwise one attempt.
func retryIf(ctx context.Context, mayRetry bool, attempt func() error) error {
	if mayRetry {
		return retryWhileUnavailable(ctx, attempt)
	}
	return attempt()
}

func (s *Store) writePack(ctx context.Context, request packRequest, batch []*queuedWrite) error {
	if err := s.Videos.Catalog.CheckUpgradeComplete(ctx); err != nil {
		return err
	}
	var operations []operation
	source := &packSource{}
	for _, write := range batch {
		if operations = append(operations, write.operations...); write.body != nil && write.body.size > 0 {
			source.bodies = append(source.bodies, write.body)
		}
	}
	index, err := encodeIndex(operations)
	if err != nil {
		return err
	} else if len(index) > manifest.MaxObjectBytes {
		return api.NewProblem(http.StatusRequestEntityTooLarge, "the list of the prefix's objects has %d bytes, expected at most %d", len(index), manifest.MaxObjectBytes)
	}
	size := source.setIndex(index)
	id := request.getLogID()
	key := s.getLastLogKey(id)
	upload := ingest.Request{
		ID: id, SegmentBytes: max(packObjectBytes, len(index)), ResolveTimeout: retryTimeout,
		Prepared: request.prepared, Precondition: request.precondition, MayUseReserve: request.isRemoval,
	}
	upload.BeforeCommit = func(ctx context.Context, _ video.Version, _ *manifest.Manifest) (err error) {
		if request.confirm != nil {
			err = request.confirm(ctx)
		} else if !request.isRemoval && request.directory != bucketDirectory {
			err = s.confirmBucket(ctx, request.directory, operations)
		}
		if err == nil && slices.ContainsFunc(batch, (*queuedWrite).isCanceled) {
			return errBatchChanged
		}
		return err
	}
	result, err := s.uploader.Upload(ctx, upload, source, size, func(source io.ReaderAt) (*media.Asset, error) {
		return media.OpenConcatenation(source, size, int64(len(index)), packObjectBytes), nil
	})
	if errors.Is(err, errBucketBeingDeleted) {
		return s.cancelBucketDeletion(ctx, request.bucket)
	} else if err != nil {
		return err
	}
	s.packCount.Inc()
	written, err := decodePack(&result.Record, index)
	if err != nil {
		return err
	}
	var predecessor video.Version
	if result.Replaced != nil {
		predecessor = result.Replaced.Version
	}
	log := s.getCachedLog(key)
	log.ownPacks.Store(predecessor, written)
	log.entryCount.Add(int64(len(operations) + len(index)/bytesPerEntry))
	s.logs.Set(key, log)
	return nil
}

// packSource concatenates an index and bodies.
type packSource struct {
	bodies  []*body
	readers []io.ReaderAt
	offsets []int64 // of each reader, and the end
}

func (p *packSource) setIndex(index []byte) (size int64) {
	size = int64(len(index))
	p.readers, p.offsets = []io.ReaderAt{bytes.NewReader(index)}, []int64{0, size}
	for _, content := range p.bodies {
		size += content.size
		p.readers, p.offsets = append(p.readers, content), append(p.offsets, size)
	}
	return size
}

func (p *packSource) ReadAt(destination []byte, offset int64) (total int, err error) {
	for index := sort.Search(len(p.readers), func(index int) bool { return p.offsets[index+1] > offset }); total < len(destination); index++ {
		if index == len(p.readers) {
			return total, io.EOF
		}
		length := min(int64(len(destination)-total), p.offsets[index+1]-offset)
		if _, err := p.readers[index].ReadAt(destination[total:][:length], offset-p.offsets[index]); err != nil {
			return total, err
		}
		total, offset = total+int(length), offset+length
	}
	return total, nil
}

// CheckIntegrity is called by the uploader before its commit.
func (p *packSource) CheckIntegrity() (err error) {
	for _, content := range p.bodies {
		err = errors.Join(err, content.CheckIntegrity())
	}
	return err
}
