// Package matroska reads the tracks of Matroska and WebM files (RFC 9559).
package matroska

import (
	"bytes"
	"iter"
	"math"
	"math/bits"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// The element IDs that the demuxer reads.
const (
	idHeader, idSegment, idInfo, idTimestampScale = 0x1a45dfa3, 0x18538067, 0x1549a966, 0x2ad7b1
	idTracks, idTrackEntry, idAttachments         = 0x1654ae6b, 0xae, 0x1941a469
	idCluster, idTimestamp, idSimpleBlock         = 0x1f43b675, 0xe7, 0xa3
	idBlockGroup, idBlock, idReferenceBlock       = 0xa0, 0xa1, 0xfb
	idTrackNumber, idTrackType, idFlagDefault     = 0xd7, 0x83, 0x88
	idCodecID, idCodecPrivate, idCodecDelay       = 0x86, 0x63a2, 0x56aa
	idName, idLanguage, idLanguageBCP47           = 0x536e, 0x22b59c, 0x22b59d
	idDefaultDuration, idContentEncodings         = 0x23e383, 0x6d80
	idVideo, idPixelWidth, idPixelHeight          = 0xe0, 0xb0, 0xba
	idDisplayWidth, idDisplayHeight               = 0x54b0, 0x54ba
	idColor, idMatrixCoefficients, idRange        = 0x55b0, 0x55b1, 0x55b9
	idTransferCharacteristics, idPrimaries        = 0x55ba, 0x55bb
	idAudio, idSamplingFrequency, idChannels      = 0xe1, 0xb5, 0x9f
	idProjection, idProjectionPoseRoll            = 0x7670, 0x7675
	idBitDepth, idAlphaMode, idChapters           = 0x6264, 0x53c0, 0x1043a770
	idBlockAdditionMapping, idBlockDuration       = 0x41e4, 0x9b
	idBlockAddIDType, idBlockAddIDExtraData       = 0x41e7, 0x41ed
)

// maxElementCount bounds the parse time.
const maxElementCount = 16 * track.MaxSampleCount

// HasSignature reports whether header, the first bytes of a file, starts a Matroska file.
func HasSignature(header []byte) bool { return bytes.HasPrefix(header, []byte{0x1a, 0x45, 0xdf, 0xa3}) }

// element is the payload [offset, end) of an EBML element.
type element struct {
	id          uint64
	offset, end int64
}

// readVarint returns the variable-size integer at offset, without its marker bit, and its length.
func (p *parser) readVarint(offset int64) (value uint64, length int) {
	length = bits.LeadingZeros8(p.Peek(offset, 1)[0]) + 1
	if length > 8 {
		p.Fail(track.NewInvalidError("the file is damaged: there is no EBML integer at offset %d", offset))
		return 0, 1
	}
	return p.PeekUint(offset, length) &^ (1 << (7 * length)), length
}

// listChildren yields the elements in parent. A Segment, Info, Tracks or Cluster is followed by its own
// children. So is any other child of a Segment whose size is unknown, as in a live recording.
func (p *parser) listChildren(parent element) iter.Seq[element] {
	return func(yield func(element) bool) {
		for offset := parent.offset; offset < parent.end && p.Err() == nil; {
			if p.elementCount++; p.elementCount > maxElementCount {
				p.Fail(track.NewTooLargeError(track.RemuxCommand, "the file has more than %d elements", maxElementCount))
			}
			id, idLength := p.readVarint(offset)
			size, sizeLength := p.readVarint(offset + int64(idLength))
			child := element{id: id | 1<<(7*idLength), offset: offset + int64(idLength+sizeLength)}
			isFlattened := child.id == idSegment || child.id == idInfo || child.id == idTracks || child.id == idCluster
			const topLevelIDBytes = 4
			if isUnknownSize := size == 1<<(7*sizeLength)-1; isUnknownSize && idLength == topLevelIDBytes {
				size, isFlattened = 0, true
			}
			// Demux checks a Segment last, because the remedy for a truncated one depends on its tracks.
			if child.end = child.offset + int64(size); child.id != idSegment {
				p.checkEnd(child, parent.end)
			}
			if p.Err() != nil || !yield(child) {
				return
			}
			if offset = child.end; isFlattened {
				offset = child.offset
			}
		}
	}
}

func (p *parser) checkEnd(e element, limit int64) {
	if e.end > limit {
		p.Fail(track.NewInvalidError("the file is truncated or damaged: element %#x has %d bytes at offset %d, but %d remain", e.id, e.end-e.offset, e.offset, limit-e.offset))
	}
}

// findElement returns the first descendant of parent along path. An absent element is empty.
func (p *parser) findElement(parent element, path ...uint64) element {
	if len(path) == 0 {
		return parent
	}
	for child := range p.listChildren(parent) {
		if child.id == path[0] {
			return p.findElement(child, path[1:]...)
		}
	}
	return element{}
}

// readUint returns fallback for an empty element, and at most maxValue.
func (p *parser) readUint(e element, fallback, maxValue int64) int64 {
	if e.end == e.offset || e.end-e.offset > 8 {
		return fallback
	}
	return int64(min(p.PeekUint(e.offset, int(e.end-e.offset)), uint64(maxValue)))
}

func (p *parser) readFloat(e element, fallback float64) float64 {
	switch e.end - e.offset {
	case 4:
		return float64(math.Float32frombits(uint32(p.PeekUint(e.offset, 4))))
	case 8:
		return math.Float64frombits(p.PeekUint(e.offset, 8))
	}
	return fallback
}

func (p *parser) readString(e element) string {
	return string(bytes.TrimRight(p.CopyConfig(e.offset, e.end), "\x00"))
}
