package mp4

import (
	"iter"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxIndexDepth allows a daisy chain of sidx boxes for 48 hours of 2-second segments.
const maxIndexDepth = 100_000

// ListSubsegments yields the media that the sidx box at offset and the boxes that it references list. An error stays in file.
func ListSubsegments(file *track.Reader, offset int64) iter.Seq[track.Subsegment] {
	return func(yield func(track.Subsegment) bool) {
		(&parser{Reader: file}).visitIndex(offset, file.Size(), 0, yield)
	}
}

// visitIndex reads an index whose entries lie before end, so that no box is read twice.
func (p *parser) visitIndex(offset, end int64, depth int, yield func(track.Subsegment) bool) bool {
	const nestedIndexFlag = 1 << 31
	index := p.readHeader(offset, end)
	fieldBytes, _ := index.readFullHeader()
	index.advance(4) // reference_ID
	timescale := index.readUint32()
	index.advance(int64(fieldBytes)) // earliest_presentation_time
	offset = index.end + int64(min(index.readUint(fieldBytes), 1<<48))
	index.advance(2)
	count := index.readUint(2)
	if index.boxType != "sidx" || timescale == 0 || count == 0 || depth > maxIndexDepth {
		p.Fail(track.NewInvalidError("the %q box at offset %d is no valid segment index", index.boxType, index.start))
	}
	for range count {
		size, ticks := index.readUint32(), index.readUint32()
		index.advance(4) // stream access point
		length := int64(size &^ nestedIndexFlag)
		if length == 0 || depth > 0 && offset+length > end {
			p.Fail(track.NewInvalidError("the segment index at offset %d has an entry of %d bytes at offset %d", index.start, length, offset))
		}
		switch {
		case p.Err() != nil,
			size >= nestedIndexFlag && !p.visitIndex(offset, offset+length, depth+1, yield),
			size < nestedIndexFlag && !yield(track.Subsegment{Offset: offset, Length: length, Seconds: float64(ticks) / float64(timescale)}):
			return false
		}
		offset += length
	}
	return p.Err() == nil
}
