package storage

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

// pullSource is the content of a copy that a node reads from its peers.
type pullSource struct {
	identity fragmentstore.Identity
	// offsets has the logical offset of each block, and then the end of the last.
	offsets  []int64
	manifest []byte // nil unless the copy is whole
	// readsBatches means that readBlock should be called for one block after another.
	readsBatches bool
	readBlock    func(ctx context.Context, blockIndex int, priority fetch.Priority) (*buffer.Buffer, error)
}

func (s *server) newPullSource(placement *video.Placement, layout *fetch.Layout, target video.Copy) (*pullSource, error) {
	objectCount := len(layout.Manifest.Objects)
	isValid := target.Fragment < video.TotalFragments && (!target.Range.IsWhole() || target.Range.First == 0) ||
		target.IsReplica() && !target.Range.IsWhole() && target.Range == target.Objects.GetBounds()
	if !isValid || target.Range.End() > objectCount {
		return nil, fmt.Errorf("%w: fragment=%d range=%+v, but the video has %d objects", errInvalidTarget, target.Fragment, target.Range, objectCount)
	}
	source := &pullSource{identity: fragmentstore.Identity{Key: target.Key(placement.Version), VideoID: placement.ID}}
	readerID := rand.Uint32() | 1
	if !target.IsReplica() {
		first, end := int(target.Range.First), target.Range.End()
		if target.Range.IsWhole() {
			end, source.manifest = objectCount, layout.Encoded
		}
		source.identity.Range, source.identity.FirstOffset, source.offsets = target.Range, layout.Offsets[first], layout.Offsets[first:end+1]
		source.readBlock = func(ctx context.Context, blockIndex int, priority fetch.Priority) (*buffer.Buffer, error) {
			priority.Sequence = fetch.Sequence{ReaderID: readerID, End: end}
			return s.peers.ReadBlock(ctx, placement, layout, first+blockIndex, target.Fragment, priority)
		}
		return source, nil
	}
	objectIndexes := target.Objects.ListIndexes()
	source.identity.Range, source.offsets = video.ObjectRange{Count: uint32(len(objectIndexes))}, []int64{0}
	for blockIndex, objectIndex := range objectIndexes {
		if size := layout.Manifest.Objects[objectIndex].Size; size > video.MaxReplicaObjectBytes {
			return nil, fmt.Errorf("%w: object_index=%d has %d bytes, expected at most %d in a read replica", errInvalidTarget, objectIndex, size, video.MaxReplicaObjectBytes)
		}
		source.offsets = append(source.offsets, source.offsets[blockIndex]+layout.SumReplicaBytes(objectIndex, objectIndex+1))
	}
	source.readsBatches = source.offsets[len(objectIndexes)]*minBatchLength <= int64(len(objectIndexes))*video.DataFragments*s.getBatchBytes()
	batch := &objectBatch{server: s, placement: placement, layout: layout}
	source.readBlock = func(ctx context.Context, blockIndex int, priority fetch.Priority) (*buffer.Buffer, error) {
		objectIndex := objectIndexes[blockIndex]
		usesWindows := s.peers.UsesWindows(placement)
		// A window of another replica takes one disk operation or none, and a batch takes 8.
		if usesWindows && !hasReplica(placement, objectIndex) || !usesWindows && source.readsBatches {
			if object := batch.takeObject(ctx, objectIndex, target.GetRangeEnd(objectIndex), priority); object != nil {
				return erasure.EncodeReplicaBlock(placement.Version, blockIndex, object), nil
			}
		}
		priority.Sequence = fetch.Sequence{ReaderID: readerID, End: target.GetRangeEnd(objectIndex)}
		object, err := s.peers.ReadObject(ctx, placement, layout, objectIndex, priority)
		if err != nil {
			return nil, err
		}
		defer object.Release()
		return erasure.EncodeReplicaBlock(placement.Version, blockIndex, object.Bytes()), nil
	}
	return source, nil
}

func hasReplica(placement *video.Placement, objectIndex int) bool {
	return slices.ContainsFunc(placement.Extras, func(extra video.Copy) bool { return extra.IsReplica() && extra.Contains(objectIndex) })
}

// A batch has minBatchLength objects or more, and at most maxBatchBytes of each fragment.
const minBatchLength, maxBatchBytes = 8, 128 << 10

// objectBatch reads small objects, such as audio, with one request for many. Their requests would
// otherwise take more CPU time than their bytes.
type objectBatch struct {
	server    *server
	placement *video.Placement
	layout    *fetch.Layout

	mutex     sync.Mutex
	first     int
	objects   [][]byte
	hasFailed bool
}

// getBatchBytes returns the limit on a batch's bytes of each fragment. The holders' disks probably resemble this node's.
func (s *server) getBatchBytes() int64 {
	switch {
	case !s.queue.AllowsMemory():
		return 0
	case s.queue.GetFeedback().ServiceTime > minWindowServiceTime:
		return int64(min(s.queue.GetSequentialBytes(diskqueue.File{}), maxBatchBytes))
	}
	return maxBatchBytes
}

// takeObject returns nil if the caller has to read the object by itself. A batch stays before the object end.
func (b *objectBatch) takeObject(ctx context.Context, index, end int, priority fetch.Priority) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.first <= index && index < b.first+len(b.objects) {
		return b.objects[index-b.first]
	}
	offsets, maxBytes := b.layout.Offsets, b.server.getBatchBytes()
	length := sort.Search(end-index, func(count int) bool { return offsets[index+count+1]-offsets[index] > maxBytes })
	if b.hasFailed || length < min(minBatchLength, end-index) || length < 2 {
		return nil
	}
	objects, err := b.server.peers.ReadObjects(ctx, b.placement, b.layout, index, index+length, priority)
	if b.first, b.objects, b.hasFailed = index, objects, err != nil; b.hasFailed {
		return nil
	}
	return objects[0]
}
