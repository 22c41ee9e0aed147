package mpegts

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

const firstVideoStreamID, lastVideoStreamID = 0xe0, 0xef

// pictureExtractor collects the video packets of a segment until its second frame begins. A frame may span several
// PES packets, or share one.
type pictureExtractor struct {
	syntax  track.Syntax
	pid     int // -1 before the first video packet
	output  []byte
	packets []collectedPacket
	// stream is the elementary stream of packets. The remaining offsets are in it.
	stream       []byte
	scannedBytes int
	// nextStart is that of the first unit that follows the last slice and starts an access unit, or 0.
	nextStart    int
	pictureCount int // A field is a picture.
	isComplete   bool
}

// collectedPacket ends at outputEnd and streamEnd. The header of its PES packet is at headerOffset of the output.
type collectedPacket struct{ outputEnd, streamEnd, headerOffset int }

// ExtractFirstPicture returns the first tableBytes of a served segment, followed by the packets of its first frame.
// readPrefix returns the first minBytes or more, or the whole segment.
func ExtractFirstPicture(readPrefix func(minBytes int) ([]byte, error), tableBytes int, syntax track.Syntax) ([]byte, error) {
	e := &pictureExtractor{syntax: syntax, pid: -1}
	for offset := tableBytes; !e.isComplete; {
		prefix, err := readPrefix(offset + PacketBytes)
		if err != nil {
			return nil, err
		} else if len(prefix) < offset+PacketBytes {
			break
		} else if offset == tableBytes {
			e.output = bytes.Clone(prefix[:tableBytes])
		}
		reader := packetReader{bytes.NewReader(prefix), Framing{stride: PacketBytes}}
		if err := reader.visitPackets(int64(offset), int64(len(prefix)), func(p *packet) (bool, error) {
			offset += PacketBytes
			e.addPacket(p)
			return e.isComplete, nil
		}); err != nil {
			return nil, fmt.Errorf("read the stored segment: %v", err) //nolint:errorlint // The category would blame the request.
		}
	}
	if e.pictureCount == 0 {
		return nil, fmt.Errorf("the stored segment has no slice in a PES packet with a stream_id from %#x to %#x", firstVideoStreamID, lastVideoStreamID)
	}
	return e.truncateOutput(), nil
}

func (e *pictureExtractor) addPacket(p *packet) {
	const startBytes = 6 // up to PES_packet_length
	hasHeader := p.startsUnit && len(p.payload) >= startBytes && bytes.HasPrefix(p.payload, track.StartCode) && firstVideoStreamID <= p.payload[3] && p.payload[3] <= lastVideoStreamID
	if e.pid < 0 && hasHeader {
		e.pid = p.pid
	} else if p.pid != e.pid {
		return
	}
	_, payload := p.splitPESHeader()
	e.output, e.stream = append(e.output, p.data...), append(e.stream, payload...)
	headerOffset := len(e.output) - len(p.payload)
	if !hasHeader {
		headerOffset = e.packets[len(e.packets)-1].headerOffset
	}
	e.packets = append(e.packets, collectedPacket{len(e.output), len(e.stream), headerOffset})
	e.scanUnits()
}

func (e *pictureExtractor) scanUnits() {
	for !e.isComplete {
		end := max(len(e.stream)-track.UnitPrefixBytes, e.scannedBytes)
		index := bytes.Index(e.stream[e.scannedBytes:end], track.StartCode)
		if index < 0 {
			e.scannedBytes = max(e.scannedBytes, end-len(track.StartCode))
			return
		}
		start := e.scannedBytes + index
		e.scannedBytes = start + len(track.StartCode)
		switch position := e.syntax.LocateUnit(e.stream[e.scannedBytes:]); {
		case position == track.PositionLeading && e.pictureCount > 0:
			e.nextStart = cmp.Or(e.nextStart, start)
		case position == track.PositionLaterSlice:
			e.nextStart = 0
		case position != track.PositionFirstSlice:
		case e.pictureCount == 0 || e.pictureCount == 1 && e.startsWithField():
			e.pictureCount, e.nextStart = e.pictureCount+1, 0
		default:
			e.nextStart, e.isComplete = cmp.Or(e.nextStart, start), true
		}
	}
}

func (e *pictureExtractor) startsWithField() bool {
	for _, nalUnit := range track.ListByteStreamUnits(e.stream) {
		if e.syntax.ClassifyUnit(nalUnit[0]) == track.RoleSPS {
			return e.syntax.StartsWithField(nalUnit, e.stream)
		}
	}
	return false
}

// truncateOutput ends the last PES packet with the frame. Zeros may follow a NAL unit, and a length of 0 is unbounded.
func (e *pictureExtractor) truncateOutput() []byte {
	frameBytes := len(bytes.TrimRight(e.stream[:cmp.Or(e.nextStart, len(e.stream))], "\x00"))
	last := e.packets[slices.IndexFunc(e.packets, func(p collectedPacket) bool { return p.streamEnd >= frameBytes })]
	clear(e.output[last.outputEnd-(last.streamEnd-frameBytes) : last.outputEnd])
	clear(e.output[last.headerOffset+4:][:2])
	return e.output[:last.outputEnd]
}
