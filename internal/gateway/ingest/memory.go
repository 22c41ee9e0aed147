package ingest

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/semaphore"
)

const (
	// An upload holds about memoryFactor times its largest object: the object, its 12 blocks, and
	// the objects of the verification. Small objects have more blocks in flight, in overheadBytes.
	memoryFactor       = 5
	overheadBytes      = 16 << 20
	typicalObjectBytes = 3 << 20
	// The blocks of a larger object than maxPipelinedObjectBytes are sent before the next is encoded.
	maxPipelinedObjectBytes = 8 << 20
	// An upload that needs more than 1/largeDivisor of a pool is large.
	largeDivisor = 4
)

var errNeedsMemory = errors.New("the upload's objects need more memory than is free")

// arrivingSource is a source whose reads may wait for a client.
type arrivingSource interface {
	IsFinished() bool
	Wait() (size int64, err error)
}

// Memory bounds the working memory of uploads. Its pools keep uploads that wait for their clients,
// and uploads of large objects, from blocking the others (journal/upload-spool.md).
type Memory struct {
	poolBytes                 int64
	arriving, ordinary, large *semaphore.Weighted
}

// NewMemory returns a limit of maxBytes. An upload that needs over a third of it exceeds it, one at a time.
func NewMemory(maxBytes int64) *Memory {
	poolBytes := maxBytes / 3
	return &Memory{poolBytes, semaphore.NewWeighted(poolBytes), semaphore.NewWeighted(poolBytes), semaphore.NewWeighted(poolBytes)}
}

// reservation is the memory of one upload.
type reservation struct {
	*Memory
	sourceBytes, objectBytes int64
	pool                     *semaphore.Weighted
	heldBytes                int64
	// sampleListBytes is the most that any attempt has needed for its sample lists.
	sampleListBytes int64
}

func (r *reservation) getRequiredBytes() int64 {
	return memoryFactor*min(r.objectBytes, r.sourceBytes) + max(min(overheadBytes, r.sourceBytes), r.sampleListBytes)
}

// acquire waits for the end of source, unless there is spare memory for storing it as it arrives.
func (r *reservation) acquire(ctx context.Context, source io.ReaderAt) error {
	r.pool, r.heldBytes = r.arriving, r.getRequiredBytes()
	if arriving, found := source.(arrivingSource); found && !arriving.IsFinished() {
		if r.pool.TryAcquire(r.heldBytes) {
			return nil
		}
		if _, err := arriving.Wait(); err != nil {
			return err
		}
	}
	if r.pool = r.ordinary; r.heldBytes > r.poolBytes/largeDivisor {
		r.pool, r.heldBytes = r.large, min(r.heldBytes, r.poolBytes)
	}
	return r.pool.Acquire(ctx, r.heldBytes)
}

// grow covers an object of objectBytes. It does not wait, because two waiting holders could deadlock.
func (r *reservation) grow(objectBytes int) error {
	if int64(objectBytes) <= r.objectBytes {
		return nil
	}
	r.objectBytes = int64(objectBytes)
	if !r.tryExtend() {
		r.objectBytes += r.objectBytes / 4 // This bounds the attempts of a source whose objects keep growing.
		return errNeedsMemory
	}
	return nil
}

// meteredSource charges the parsing of one attempt to a reservation.
type meteredSource struct {
	io.ReaderAt
	reserved  *reservation
	usedBytes int64
}

// ReserveMemory implements track.MemoryReserver. Like grow, it does not wait.
func (s *meteredSource) ReserveMemory(byteCount int64) error {
	if s.usedBytes += byteCount; s.usedBytes <= s.reserved.sampleListBytes {
		return nil
	}
	if s.reserved.sampleListBytes = s.usedBytes; !s.reserved.tryExtend() {
		s.reserved.sampleListBytes *= 2 // This bounds the attempts.
		return errNeedsMemory
	}
	return nil
}

// ReserveObjectMemory implements track.MemoryReserver.
func (s *meteredSource) ReserveObjectMemory(objectBytes int) error {
	return s.reserved.grow(objectBytes)
}

// tryExtend reports whether r holds the required bytes.
func (r *reservation) tryExtend() bool {
	requiredBytes := r.getRequiredBytes()
	if r.pool == r.large {
		requiredBytes = min(requiredBytes, r.poolBytes)
	}
	if requiredBytes == r.heldBytes {
		return true
	}
	if (r.pool == r.ordinary && requiredBytes > r.poolBytes/largeDivisor) || !r.pool.TryAcquire(requiredBytes-r.heldBytes) {
		return false
	}
	r.heldBytes = requiredBytes
	return true
}

func (r *reservation) release() { r.pool.Release(r.heldBytes) }
