package transport

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
)

// The ALPN names carry the protocol version. With plaintextProtocol, TLS ends after the server's
// first frame, and later frames use the TCP connection directly.
const (
	encryptedProtocol = "vodstore-read/1"
	plaintextProtocol = "vodstore-read-plaintext/1"
)

const (
	requestFrameSize = 48
	// An extended request continues with extensionSize bytes, and 4 for each following block.
	extensionSize      = 14
	responseHeaderSize = 28
	// maxChunkBytes limits the payload of one frame, and so the wait of a more urgent response.
	maxChunkBytes = 512 << 10
	// heartbeatID marks a response that carries only feedback.
	heartbeatID = 0
)

type requestType uint8

const (
	typeReadBlock requestType = iota + 1
	typeReadManifest
	typeCancel
	typeHeartbeat
	typeQuery // followed by a body of Read.Length bytes
)

const (
	flagDeadline = 1 << iota
	flagBackground
	flagExpedited
	flagDownload
	flagExtended
	flagReport
	flagKeepWindow
)

// The flags of a response.
const (
	flagAcceptsExtension = 1 << iota
	flagPrefersWindows
	flagCongested
	flagDisksStuck
	flagAcceptsQueries
)

var byteOrder = binary.LittleEndian

type requestFrame struct {
	kind requestType
	id   uint32
	read Read
	// isExtended adds Read.FirstOffset and Read.Window to the frame.
	isExtended  bool
	keepsWindow bool // of a cancellation
	query       []byte
}

// appendTo encodes the frame. The deadline is sent relative to now, so clocks need not agree.
func (f *requestFrame) appendTo(output []byte, now time.Time) []byte {
	var remaining time.Duration
	if !f.read.Deadline.IsZero() {
		remaining = f.read.Deadline.Sub(now)
	}
	flags := encodeFlag(!f.read.Deadline.IsZero(), flagDeadline) | encodeFlag(f.read.Background, flagBackground) |
		encodeFlag(f.read.Expedited, flagExpedited) | encodeFlag(f.read.Download, flagDownload) |
		encodeFlag(f.isExtended, flagExtended) | encodeFlag(f.read.Report, flagReport) | encodeFlag(f.keepsWindow, flagKeepWindow)
	output = append(output, byte(f.kind), flags, f.read.Key.Fragment, encodeFlag(f.isExtended, f.read.VideoIDLength))
	output = byteOrder.AppendUint32(output, f.id)
	output = append(output, f.read.Key.Version[:]...)
	output = byteOrder.AppendUint64(output, uint64(f.read.Key.ID))
	output = byteOrder.AppendUint64(output, uint64(f.read.Offset))
	output = byteOrder.AppendUint32(output, uint32(f.read.Length))
	output = byteOrder.AppendUint32(output, uint32(max(math.MinInt32, min(math.MaxInt32, remaining.Microseconds()))))
	if f.isExtended {
		output = append(output, byte(len(f.read.FollowingLengths)), f.read.UseCount)
		output = byteOrder.AppendUint32(output, f.read.ReaderID)
		output = byteOrder.AppendUint64(output, uint64(f.read.FirstOffset))
		for _, length := range f.read.FollowingLengths {
			output = byteOrder.AppendUint32(output, length)
		}
	}
	return append(output, f.query...)
}

func encodeFlag(isSet bool, value uint8) uint8 {
	if isSet {
		return value
	}
	return 0
}

// measureRequestFrame returns the size of the frame that starts input, as far as input shows it.
func measureRequestFrame(input []byte) int {
	switch {
	case len(input) >= requestFrameSize && requestType(input[0]) == typeQuery:
		return requestFrameSize + int(min(byteOrder.Uint32(input[40:]), MaxQueryBytes))
	case len(input) < requestFrameSize || input[1]&flagExtended == 0:
		return requestFrameSize
	case len(input) == requestFrameSize:
		return requestFrameSize + extensionSize
	}
	return requestFrameSize + extensionSize + 4*int(input[requestFrameSize])
}

// parseExtension returns the total length of the following blocks.
func parseExtension(read *Read, input []byte) (followingBytes int) {
	read.UseCount, read.ReaderID, read.FirstOffset = input[1], byteOrder.Uint32(input[2:]), int64(byteOrder.Uint64(input[6:]))
	read.FollowingLengths = slices.Grow(read.FollowingLengths, int(input[0]))
	for encoded := range slices.Chunk(input[extensionSize:], 4) {
		read.FollowingLengths = append(read.FollowingLengths, byteOrder.Uint32(encoded))
		followingBytes += int(byteOrder.Uint32(encoded))
	}
	return followingBytes
}

// parseRequestFrame requires exactly the bytes that measureRequestFrame counts.
func parseRequestFrame(input []byte, now time.Time) (requestFrame, error) {
	frame := requestFrame{
		kind: requestType(input[0]), id: byteOrder.Uint32(input[4:]),
		isExtended: input[1]&flagExtended != 0, keepsWindow: input[1]&flagKeepWindow != 0,
	}
	frame.read = Read{
		Key:        video.CopyKey{Version: video.Version(input[8:24]), Fragment: input[2], ID: video.CopyID(byteOrder.Uint64(input[24:]))},
		Manifest:   frame.kind == typeReadManifest,
		Offset:     int64(byteOrder.Uint64(input[32:])),
		Length:     int(byteOrder.Uint32(input[40:])),
		Background: input[1]&flagBackground != 0,
		Expedited:  input[1]&flagExpedited != 0,
		Download:   input[1]&flagDownload != 0,
		Report:     input[1]&flagReport != 0,
	}
	windowBytes := frame.read.Length
	if frame.kind == typeQuery {
		frame.query = input[requestFrameSize:]
	} else if frame.isExtended {
		frame.read.VideoIDLength = input[3]
		windowBytes += parseExtension(&frame.read, input[requestFrameSize:])
	}
	if input[1]&flagDeadline != 0 {
		frame.read.Deadline = now.Add(time.Duration(int32(byteOrder.Uint32(input[44:]))) * time.Microsecond)
	}
	if frame.kind < typeReadBlock || frame.kind > typeQuery || (frame.id == heartbeatID) != (frame.kind == typeHeartbeat) ||
		frame.read.Key.Fragment > video.ReplicaFragment || windowBytes > MaxPayloadBytes || frame.kind == typeQuery && windowBytes > MaxQueryBytes ||
		frame.read.Offset < 0 || frame.read.Offset > math.MaxInt64/2 {
		return requestFrame{}, fmt.Errorf("invalid request frame: type=%d id=%d fragment=%d offset=%d length=%d",
			frame.kind, frame.id, frame.read.Key.Fragment, frame.read.Offset, windowBytes)
	}
	return frame, nil
}

// responseHeader precedes chunkBytes of payload. The chunks of one response arrive in order,
// possibly between those of other responses.
type responseHeader struct {
	id                     uint32
	status                 Status
	totalBytes, chunkBytes int
	feedback               selection.Feedback
}

func (h *responseHeader) appendTo(output []byte) []byte {
	output = byteOrder.AppendUint32(output, h.id)
	output = byteOrder.AppendUint32(output, uint32(h.totalBytes))
	output = byteOrder.AppendUint32(output, uint32(h.chunkBytes))
	output = byteOrder.AppendUint32(output, uint32(h.feedback.QueueLength))
	output = byteOrder.AppendUint32(output, uint32(min(h.feedback.ServiceTime.Microseconds(), math.MaxUint32)))
	output = byteOrder.AppendUint16(output, uint16(min(h.feedback.Channels, math.MaxUint16)))
	output = byteOrder.AppendUint16(output, uint16(min(h.feedback.ClientCount, math.MaxUint16)))
	output = byteOrder.AppendUint16(output, uint16(math.Round(max(0, min(1, h.feedback.Utilization))*math.MaxUint16)))
	flags := flagAcceptsExtension | flagAcceptsQueries | encodeFlag(h.feedback.PrefersWindows, flagPrefersWindows) | encodeFlag(h.feedback.AreDisksStuck, flagDisksStuck)
	if h.status == StatusCongested {
		return append(output, byte(StatusBusy), flags|flagCongested)
	}
	return append(output, byte(h.status), flags)
}

func parseResponseHeader(input *[responseHeaderSize]byte) (responseHeader, error) {
	header := responseHeader{
		id:         byteOrder.Uint32(input[0:]),
		totalBytes: int(byteOrder.Uint32(input[4:])),
		chunkBytes: int(byteOrder.Uint32(input[8:])),
		feedback: selection.Feedback{
			QueueLength:    int(byteOrder.Uint32(input[12:])),
			ServiceTime:    time.Duration(byteOrder.Uint32(input[16:])) * time.Microsecond,
			Channels:       int(byteOrder.Uint16(input[20:])),
			ClientCount:    int(byteOrder.Uint16(input[22:])),
			Utilization:    float64(byteOrder.Uint16(input[24:])) / math.MaxUint16,
			PrefersWindows: input[27]&flagPrefersWindows != 0,
			AreDisksStuck:  input[27]&flagDisksStuck != 0,
		},
		status: Status(input[26]),
	}
	if header.status >= StatusDisconnected || header.totalBytes > MaxPayloadBytes || header.chunkBytes > min(header.totalBytes, maxChunkBytes) ||
		(header.totalBytes > 0 && (header.status != StatusOK || header.id == heartbeatID)) {
		return responseHeader{}, fmt.Errorf("invalid response header: id=%d status=%d total_bytes=%d chunk_bytes=%d",
			header.id, header.status, header.totalBytes, header.chunkBytes)
	}
	if header.status == StatusBusy && input[27]&flagCongested != 0 {
		header.status = StatusCongested
	}
	return header, nil
}
