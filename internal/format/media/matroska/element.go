// Package matroska reads the tracks of Matroska and WebM files (RFC 9559).
package matroska

import (
	"bytes"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/mp4"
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
	idProjectionPoseYaw                           = 0x7673
	idBitDepth, idAlphaMode, idChapters           = 0x6264, 0x53c0, 0x1043a770
	idBlockAdditionMapping, idBlockDuration       = 0x41e4, 0x9b
	idBlockAddIDType, idBlockAddIDExtraData       = 0x41e7, 0x41ed
	idFlagForced, idFlagCommentary                = 0x55aa, 0x55af
	idFlagHearingImpaired, idFlagVisualImpaired   = 0x55ab, 0x55ac
	idFlagTextDescriptions, idDuration            = 0x55ad, 0x4489
	idCues, idCuePoint, idCueTime                 = 0x1c53bb6b, 0xbb, 0xb3
	idCueTrackPositions, idCueClusterPosition     = 0xb7, 0xf1
	idBlockAdditions, idBlockMore                 = 0x75a1, 0xa6
	idBlockAdditional                             = 0xa5
	idSeekHead, idTags                            = 0x114d9b74, 0x1254c367
)

var topLevelIDs = []uint64{idHeader, idSegment, idSeekHead, idInfo, idTracks, idChapters, idCluster, idCues, idAttachments, idTags}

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

// readElement returns the element at offset.
func (p *parser) readElement(offset int64) (e element, isUnknownSize bool) {
	if p.elementCount++; p.elementCount > maxElementCount {
		p.Fail(track.NewTooLargeError(track.RemuxCommand, "the file has more than %d elements", maxElementCount))
	}
	id, idLength := p.readVarint(offset)
	size, sizeLength := p.readVarint(offset + int64(idLength))
	offset += int64(idLength + sizeLength)
	return element{id: id | 1<<(7*idLength), offset: offset, end: offset + int64(size)}, size == 1<<(7*sizeLength)-1
}

// findIndexEnd returns the end of an index or of tags whose size, or whose children's sizes, a live encoder left unknown.
// If they are unfinished too, they end at limit, unless a cluster follows.
func (p *parser) findIndexEnd(index element, limit int64) int64 {
	const maxUnfinishedBytes = 4 << 20
	children := parser{Reader: p.Fork(), elementCount: p.elementCount}
	offset := index.offset
	for offset < limit && children.Err() == nil {
		child, isUnknownSize := children.readElement(offset)
		if children.Err() == nil && slices.Contains(topLevelIDs, child.id) {
			return offset
		}
		if offset = child.end; isUnknownSize {
			offset = child.offset
		}
	}
	if isComplete := offset == limit && children.Err() == nil; !isComplete &&
		(limit-index.offset > maxUnfinishedBytes || bytes.Contains(p.Peek(index.offset, int(max(limit-index.offset, 0))), mp4.EncodeWords(idCluster))) {
		p.Fail(track.NewInvalidError("the file is damaged: element %#x at offset %d has an unknown size and invalid content", index.id, index.offset))
	}
	return max(limit, index.offset)
}

// listChildren yields the elements in parent. A Segment, Info, Tracks or Cluster is followed by its own
// children. So are chapters and attachments whose size is unknown, as in a live recording.
func (p *parser) listChildren(parent element) iter.Seq[element] {
	return func(yield func(element) bool) {
		for offset := parent.offset; offset < parent.end && p.Err() == nil; {
			child, isUnknownSize := p.readElement(offset)
			isFlattened := child.id == idSegment || child.id == idInfo || child.id == idTracks || child.id == idCluster
			switch {
			case isUnknownSize && (child.id == idCues || child.id == idSeekHead || child.id == idTags):
				child.end = p.findIndexEnd(child, parent.end)
			case isUnknownSize && slices.Contains(topLevelIDs, child.id):
				child.end = child.offset
			case child.id != idSegment: // Demux checks a Segment last, because the remedy for a truncated one depends on its tracks.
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
