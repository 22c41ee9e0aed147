package fetch

import (
	"context"
	"fmt"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
)

// ReadObjects returns the objects [first, end), verified against the manifest, with one request to each of 8 holders.
// It does not look for the cause of a mismatch, so after an error the caller should use ReadObject.
func (r *Reader) ReadObjects(ctx context.Context, placement *video.Placement, layout *Layout, first, end int, priority Priority) (objects [][]byte, err error) {
	read := transport.Read{Offset: layout.Offsets[first], Length: int(layout.Offsets[end] - layout.Offsets[first])}
	operation := r.startOperation(layout.getCopyIndex(placement), selection.WholeCopy, read, priority)
	defer operation.finish()
	if err := operation.receiveFragments(ctx, video.DataFragments); err != nil {
		return nil, fmt.Errorf("read objects %d to %d: video_id=%s: %w", first, end-1, placement.ID, err)
	}
	for index := first; index < end; index++ {
		// Data lacks the first block's header, so each fragment begins at the offset of its block.
		start, size := layout.Offsets[index]-read.Offset, int(layout.Offsets[index+1]-layout.Offsets[index])-erasure.BlockHeaderSize
		var fragments [video.TotalFragments][]byte
		for _, attempt := range operation.attempts {
			if attempt.state == received {
				fragments[attempt.copy.Fragment] = attempt.Data[start:][:size:size]
			}
		}
		object, expected := make([]byte, video.DataFragments*size), layout.Manifest.Objects[index]
		if err := erasure.Decode(object, &fragments); err != nil {
			return nil, err
		}
		if checksum := erasure.ChecksumObject(object[:expected.Size]); checksum != expected.Checksum {
			return nil, fmt.Errorf("%w: video_id=%s object_index=%d has checksum %#x, expected %#x", erasure.ErrCorrupt, placement.ID, index, checksum, expected.Checksum)
		}
		objects = append(objects, object[:expected.Size])
	}
	return objects, nil
}
