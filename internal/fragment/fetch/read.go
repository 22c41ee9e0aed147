package fetch

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

// Layout is a verified manifest with the positions of its blocks. It is safe for concurrent use.
type Layout struct {
	Manifest *manifest.Manifest
	// Encoded is the stored form of Manifest. Reads do not use it, so a cache may drop it.
	Encoded []byte
	// Offsets[i] is the logical offset of block i in every copy. A last entry is the total size.
	Offsets []int64

	copyIndex atomic.Pointer[selection.CopyIndex]
	windows   knownWindows
}

// NewLayout computes the block offsets of a manifest.
func NewLayout(decoded *manifest.Manifest, encoded []byte) *Layout {
	layout := &Layout{Manifest: decoded, Encoded: encoded, Offsets: make([]int64, len(decoded.Objects)+1)}
	for index, object := range decoded.Objects {
		layout.Offsets[index+1] = layout.Offsets[index] + int64(erasure.BlockSize(int(object.Size)))
	}
	return layout
}

// getCopyIndex caches the index of the placement that was used last.
func (l *Layout) getCopyIndex(placement *video.Placement) *selection.CopyIndex {
	index := l.copyIndex.Load()
	if index == nil || index.Placement != placement {
		index = selection.NewCopyIndex(placement)
		l.copyIndex.Store(index)
	}
	return index
}

// ReadManifest returns the manifest from any whole copy, verified against the record.
func (r *Reader) ReadManifest(ctx context.Context, placement *video.Placement, priority Priority) (*Layout, error) {
	operation := r.startOperation(selection.NewCopyIndex(placement), selection.WholeCopy, transport.Read{Manifest: true}, priority)
	defer operation.finish()
	verified, err := operation.receiveVerified(ctx, func(response *attempt) bool {
		return erasure.ChecksumManifest(placement.Version, response.Data) == placement.ManifestChecksum
	})
	if err != nil {
		return nil, fmt.Errorf("read manifest: video_id=%s: %w", placement.ID, err)
	}
	encoded := bytes.Clone(verified.Data)
	decoded, err := manifest.Decode(encoded)
	if err != nil {
		return nil, fmt.Errorf("decode manifest: video_id=%s: %w", placement.ID, err)
	}
	return NewLayout(decoded, encoded), nil
}

// ReadObject returns one object, verified against the manifest. The caller must release it.
func (r *Reader) ReadObject(ctx context.Context, placement *video.Placement, layout *Layout, objectIndex int, priority Priority) (*buffer.Buffer, error) {
	if err := layout.checkIndex(placement, objectIndex); err != nil {
		return nil, err
	}
	operation := r.startBlockOperation(placement, layout, objectIndex, priority)
	operation.suspected = priority.Suspected
	return operation.readObject(ctx, layout.Manifest.Objects[objectIndex])
}

// readObject finishes the operation.
func (o *operation) readObject(ctx context.Context, expected manifest.Object) (*buffer.Buffer, error) {
	defer o.finish()
	o.output = buffer.Get(video.DataFragments * o.getFragmentSize())
	object, err := o.receiveObject(ctx, expected)
	if err != nil {
		return nil, fmt.Errorf("read object: video_id=%s object_index=%d: %w", o.placement.ID, o.objectIndex, err)
	}
	o.recordSuccess()
	object.Truncate(int(expected.Size))
	return object, nil
}

// ReadBlock returns one verified block, header included: from a copy of that fragment if a
// healthy node has one, and otherwise encoded from the object. The caller must release it.
func (r *Reader) ReadBlock(ctx context.Context, placement *video.Placement, layout *Layout, objectIndex int, fragment uint8, priority Priority) (*buffer.Buffer, error) {
	block, err := r.CopyBlock(ctx, placement, layout, objectIndex, fragment, priority)
	if !errors.Is(err, ErrUnavailable) {
		return block, err
	}
	// Every healthy copy of the fragment has failed or is late, and would delay this read again.
	priority.Suspected = 1 << fragment
	object, err := r.ReadObject(ctx, placement, layout, objectIndex, priority)
	if err != nil {
		return nil, err
	}
	defer object.Release()
	blocks := erasure.Encode(placement.Version, objectIndex, object.Bytes())
	defer blocks.Release()
	return buffer.Copy(blocks.Block(int(fragment))), nil
}

// CopyBlock is ReadBlock within the memory of one block. It returns ErrUnavailable unless a healthy node has the fragment.
func (r *Reader) CopyBlock(ctx context.Context, placement *video.Placement, layout *Layout, objectIndex int, fragment uint8, priority Priority) (*buffer.Buffer, error) {
	if fragment >= video.TotalFragments {
		return nil, fmt.Errorf("read block: fragment=%d, expected less than %d", fragment, video.TotalFragments)
	}
	if err := layout.checkIndex(placement, objectIndex); err != nil {
		return nil, err
	}
	operation := r.startBlockOperation(placement, layout, objectIndex, priority)
	defer operation.finish()
	operation.fragments, operation.healthyOnly = 1<<fragment, true
	verified, err := operation.receiveVerified(ctx, operation.verifyBlock)
	if err != nil {
		return nil, err
	}
	block := buffer.Get(operation.read.Length)
	copy(block.Bytes(), verified.Header[:])
	copy(block.Bytes()[erasure.BlockHeaderSize:], verified.Data)
	return block, nil
}

func (l *Layout) checkIndex(placement *video.Placement, objectIndex int) error {
	if count := len(l.Manifest.Objects); objectIndex < 0 || objectIndex >= count {
		return fmt.Errorf("read object: video_id=%s has %d objects, requested object_index=%d", placement.ID, count, objectIndex)
	}
	return nil
}

func (r *Reader) startBlockOperation(placement *video.Placement, layout *Layout, objectIndex int, priority Priority) *operation {
	read := transport.Read{Offset: layout.Offsets[objectIndex], Length: int(layout.Offsets[objectIndex+1] - layout.Offsets[objectIndex])}
	operation := r.startOperation(layout.getCopyIndex(placement), objectIndex, read, priority)
	operation.layout, operation.sequence = layout, priority.Sequence
	operation.sequence.End = min(operation.sequence.End, len(layout.Offsets)-1)
	return operation
}

// receiveVerified returns the first response that verify accepts.
func (o *operation) receiveVerified(ctx context.Context, verify func(*attempt) bool) (*attempt, error) {
	for {
		if err := o.receiveFragments(ctx, 1); err != nil {
			return nil, err
		}
		o.rejectCorrupt(verify)
		for _, attempt := range o.attempts {
			if attempt.state == received {
				return attempt, nil
			}
		}
	}
}

// receiveObject returns the zero-padded object after one checksum pass. Block checksums serve only to
// find the cause of a mismatch.
func (o *operation) receiveObject(ctx context.Context, expected manifest.Object) (*buffer.Buffer, error) {
	for {
		if err := o.receiveFragments(ctx, video.DataFragments); err != nil {
			return nil, err
		}
		if object := o.takeReplicaObject(expected); object != nil {
			return object, nil
		}
		if o.getProgress().received.Count() < video.DataFragments {
			continue
		}
		if err := o.decodeObject(); err != nil {
			return nil, err
		}
		checksum := erasure.ChecksumObject(o.output.Bytes()[:expected.Size])
		if checksum == expected.Checksum {
			o.output.Retain()
			return o.output, nil
		}
		if o.rejectCorrupt(o.verifyBlock) == 0 {
			return nil, fmt.Errorf("%w: intact fragments decode to checksum %#x, expected %#x", erasure.ErrCorrupt, checksum, expected.Checksum)
		}
	}
}

// decodeObject requires that no attempt is pending.
func (o *operation) decodeObject() error {
	if o.outputUnsafe {
		// A cancelled receive may still write to the old buffer, which the attempts keep referenced.
		o.output.Release()
		o.output, o.outputUnsafe, o.occupied = buffer.Get(video.DataFragments*o.getFragmentSize()), false, 0
	}
	clear(o.decoderInput[:])
	for _, attempt := range o.attempts {
		// A duplicate must not overwrite the fragment that was received in place: each keeps its
		// own bytes, for verifyBlock.
		if fragment := attempt.copy.Fragment; attempt.state == received && (o.decoderInput[fragment] == nil || attempt.Buffer == o.output) {
			o.decoderInput[fragment] = attempt.Data
		}
	}
	return erasure.Decode(o.output.Bytes(), &o.decoderInput)
}

func (o *operation) verifyBlock(response *attempt) bool {
	return erasure.VerifyFragment(o.placement.Version, response.copy.Fragment, o.objectIndex, &response.Header, response.Data) == nil
}

// rejectCorrupt fails the received attempts that verify does not accept, and returns their number.
func (o *operation) rejectCorrupt(verify func(*attempt) bool) (count int) {
	for _, attempt := range o.attempts {
		if attempt.state == received && !verify(attempt) {
			o.failAttempt(attempt, transport.StatusCorrupt)
			count++
		}
	}
	return count
}
