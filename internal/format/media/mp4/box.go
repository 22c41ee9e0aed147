// Package mp4 reads the tracks of MP4 and QuickTime files and writes fragmented MP4 (ISO 14496-12).
package mp4

import (
	"encoding/binary"
	"iter"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxBoxCount bounds the parse time. It allows a fragment for every sample.
const maxBoxCount = 16 * track.MaxSampleCount

// box is a cursor over the payload of one box. The zero value is an absent box.
type box struct {
	boxType            string
	start, offset, end int64
	reader             *track.Reader
}

func (b *box) exists() bool { return b.reader != nil }

// advance consumes count bytes and returns their offset.
func (b *box) advance(count int64) int64 {
	if count > b.end-b.offset {
		b.reader.Fail(track.NewInvalidError("the %q box at offset %d is too short: %d bytes are expected at offset %d, but it ends at %d", b.boxType, b.start, count, b.offset, b.end))
		return b.offset
	}
	b.offset += count
	return b.offset - count
}

func (b *box) readUint(length int) uint64 { return b.reader.PeekUint(b.advance(int64(length)), length) }

func (b *box) readUint32() uint32 { return uint32(b.readUint(4)) }

// readFullHeader returns the flags of a full box and the width of its version-dependent fields.
func (b *box) readFullHeader() (fieldBytes int, flags uint32) {
	header := b.readUint32()
	if header>>24 == 1 {
		return 8, header & 0xffffff
	}
	return 4, header & 0xffffff
}

// readEntryCount reads a count and checks that the box holds as many entries of entryBits.
func (b *box) readEntryCount(entryBits int64) int {
	count := int64(b.readUint32())
	if remaining := b.end - b.offset; (count*entryBits+7)/8 > remaining {
		b.reader.Fail(track.NewInvalidError("the %q box at offset %d declares %d entries but has %d bytes for them", b.boxType, b.start, count, remaining))
		return 0
	}
	return int(count)
}

// readHeader returns the box at offset. Its end may be beyond limit, or before its payload.
func (p *parser) readHeader(offset, limit int64) box {
	if p.boxCount++; p.boxCount > maxBoxCount {
		p.Fail(track.NewTooLargeError(track.RemuxCommand, "the file has more than %d boxes", maxBoxCount))
	}
	header := p.Peek(offset, 8)
	result := box{boxType: string(header[4:]), start: offset, offset: offset + 8, reader: p.Reader}
	switch size := binary.BigEndian.Uint32(header); {
	case size == 0:
		result.end = limit
	case size == 1 && limit-offset >= 16:
		result.offset += 8
		result.end = offset + int64(min(p.PeekUint(offset+8, 8), 1<<62))
	default:
		result.end = offset + int64(size)
	}
	return result
}

// listChildren yields the boxes in the rest of parent. It stops at a QuickTime terminator.
func (p *parser) listChildren(parent box) iter.Seq[box] {
	return func(yield func(box) bool) {
		for offset := parent.offset; parent.end-offset >= 8 && p.Err() == nil; {
			child := p.readHeader(offset, parent.end)
			if child.boxType == "\x00\x00\x00\x00" {
				if (parent.boxType == "moof" || parent.boxType == "traf") && !p.IsLegacy {
					p.Fail(newDamagedHeaderError(child))
				}
				return
			}
			if child.end > parent.end || child.end < child.offset {
				p.Fail(track.NewInvalidError("the %q box at offset %d has size %d, which does not fit its %q parent", child.boxType, offset, child.end-offset, parent.boxType))
				return
			}
			if !yield(child) {
				return
			}
			offset = child.end
		}
	}
}

// findBox returns the first descendant of parent along path, or an absent box.
func (p *parser) findBox(parent box, path ...string) box {
	if len(path) == 0 {
		return parent
	}
	for child := range p.listChildren(parent) {
		if child.boxType == path[0] {
			return p.findBox(child, path[1:]...)
		}
	}
	return box{}
}

// requireBox is findBox for a mandatory box. After a failure it returns an empty box.
func (p *parser) requireBox(parent box, path ...string) box {
	found := p.findBox(parent, path...)
	if !found.exists() {
		p.Fail(track.NewInvalidError("the %q box at offset %d has no %q box", parent.boxType, parent.start, path[len(path)-1]))
		found.reader = p.Reader
	}
	return found
}

// trimTrailer returns parent without any bytes after its last complete child.
func (p *parser) trimTrailer(parent box) box {
	end := parent.offset
	for parent.end-end >= 8 && p.Err() == nil {
		child := p.readHeader(end, parent.end)
		if child.end > parent.end || child.end < child.offset {
			break
		}
		end = child.end
	}
	parent.end = end
	return parent
}

// MeasureCompleteBoxes returns the length of the top-level boxes that source contains whole.
func MeasureCompleteBoxes(source *track.Reader) int64 {
	return (&parser{Reader: source}).trimTrailer(box{end: source.Size()}).end
}
