package mpegts

import (
	"bytes"
	"encoding/binary"
	"io"

	"github.com/sovira/vodstore/internal/format/media/track"
)

const (
	// PacketBytes is the size of a transport packet.
	PacketBytes = 188
	syncByte    = 0x47
	// timestampedPacketBytes is the stride of M2TS, which has a 4-byte arrival time before each packet.
	timestampedPacketBytes = 192
	// HeaderBytes is the length of the prefix of a file from which DetectFraming decides.
	HeaderBytes = 32 * timestampedPacketBytes
)

// Framing locates the packets of a file: the first starts at firstOffset, and the next ones stride bytes apart.
type Framing struct{ firstOffset, stride int64 }

// DetectFraming reports whether header, the first bytes of a file, is from a transport stream. The
// file may begin within a packet.
func DetectFraming(header []byte) (framing Framing, found bool) {
	// A byte of the arrival time or of the PID can equal syncByte in every packet of header. Only
	// the true offset has continuity counters or null packets.
	bestCount := -1
	for _, stride := range []int{PacketBytes, timestampedPacketBytes} {
		for offset := range stride {
			if count, hasSyncBytes := countContinuousPackets(header, offset, stride); hasSyncBytes && count > bestCount {
				framing, bestCount = Framing{int64(offset), int64(stride)}, count
			}
		}
	}
	return framing, bestCount >= 0
}

func countContinuousPackets(header []byte, offset, stride int) (continuousCount int, hasSyncBytes bool) {
	const minPacketCount = 3
	packetCount := 0
	for ; offset+4 <= len(header); offset, packetCount = offset+stride, packetCount+1 {
		if header[offset] != syncByte {
			return 0, false
		}
		pid, previous := readPID(header[offset+1:]), offset-stride
		if packetCount > 0 && pid == readPID(header[previous+1:]) && (pid == nullPID || (header[offset+3]-header[previous+3])&15 == 1) {
			continuousCount++
		}
	}
	return continuousCount, packetCount >= minPacketCount
}

type packet struct {
	data, payload []byte
	offset        int64
	pid           int
	startsUnit    bool
}

// packetReader is safe for concurrent use.
type packetReader struct {
	source io.ReaderAt
	Framing
}

// visitPackets visits the complete packets from the one at offset to end. visit may modify their bytes.
func (r packetReader) visitPackets(offset, end int64, visit func(*packet) (isDone bool, err error)) error {
	buffer := make([]byte, min(end-offset, 1024*r.stride))
	var current packet
	for offset+PacketBytes <= end {
		chunk := buffer[:min(int64(len(buffer)), end-offset)]
		if err := track.ReadFull(r.source, chunk, offset); err != nil {
			return err
		}
		for position := int64(0); position+PacketBytes <= int64(len(chunk)); position, offset = position+r.stride, offset+r.stride {
			data := chunk[position:][:PacketBytes]
			if data[0] != syncByte {
				return track.NewInvalidError("the transport stream is damaged: the packet at offset %d starts with %#x, expected %#x", offset, data[0], syncByte)
			}
			current = packet{data: data, payload: data[4:], offset: offset, pid: readPID(data[1:]), startsUnit: data[1]&0x40 != 0}
			if hasPayload, isCorrupt := data[3]&0x10 != 0, data[1]&0x80 != 0; !hasPayload || isCorrupt {
				current.payload, current.startsUnit = nil, false
			} else if current.hasAdaptationField() {
				current.payload = data[min(5+int(data[4]), PacketBytes):]
			}
			if isDone, err := visit(&current); isDone || err != nil {
				return err
			}
		}
	}
	return nil
}

func readPID(data []byte) int { return int(binary.BigEndian.Uint16(data) & 0x1fff) }

func (p *packet) hasAdaptationField() bool { return p.data[3]&0x20 != 0 }

// getAdaptationFlags returns 0 for a packet without them.
func (p *packet) getAdaptationFlags() byte {
	if !p.hasAdaptationField() || p.data[4] == 0 {
		return 0
	}
	return p.data[5]
}

func (p *packet) isRandomAccessPoint() bool { return p.getAdaptationFlags()&0x40 != 0 }

// hasStuffing reports whether the adaptation field is longer than its flags and PCR need, which marks the end of a PES packet.
func (p *packet) hasStuffing() bool {
	const hasClockReference, clockReferenceBytes = 0x10, 6
	flags := p.getAdaptationFlags()
	return p.hasAdaptationField() && (flags == 0 || p.data[4] > 1+clockReferenceBytes*track.ConvertFlag(flags&hasClockReference != 0))
}

const timestampBytes, fixedPESBytes = 5, 9

// splitPESHeader returns the PTS and any DTS of a PES packet that starts in p, and the bytes after
// its header. Without a PTS, timestamps is empty.
func (p *packet) splitPESHeader() (timestamps, payload []byte) {
	const hasPresentationTime, hasDecodeTime = 0x80, 0x40
	header := p.payload
	if !p.startsUnit || len(header) < fixedPESBytes || !bytes.HasPrefix(header, track.StartCode) {
		return nil, header
	}
	payload = header[min(fixedPESBytes+int(header[8]), len(header)):]
	if len(header) < fixedPESBytes+timestampBytes || header[7]&hasPresentationTime == 0 {
		return nil, payload
	}
	timestamps = header[fixedPESBytes:][:timestampBytes]
	if header[7]&hasDecodeTime != 0 && len(header) >= fixedPESBytes+2*timestampBytes {
		timestamps = header[fixedPESBytes:][:2*timestampBytes]
	}
	return timestamps, payload
}

// hasPartialPESHeader reports whether a PES header starts in p and continues in the next packet.
func (p *packet) hasPartialPESHeader() bool {
	return p.startsUnit && (len(p.payload) < fixedPESBytes || bytes.HasPrefix(p.payload, track.StartCode) && fixedPESBytes+int(p.payload[8]) > len(p.payload))
}

func readTimestamp(field []byte) int64 {
	return int64(field[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(field[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(field[3:])>>1)
}

// shiftTimes adds ticks to the PCR, PTS and DTS, modulo 2^33. It changes no byte from editedBytes on.
func (p *packet) shiftTimes(ticks int64) (editedBytes int) {
	const hasClockReference, clockReferenceEnd = 0x10, 12
	if p.hasAdaptationField() && 5+int(p.data[4]) >= clockReferenceEnd && p.data[5]&hasClockReference != 0 {
		// The base is the first 33 bits of the 8 bytes.
		binary.BigEndian.PutUint64(p.data[6:], binary.BigEndian.Uint64(p.data[6:])+uint64(ticks)<<31)
		editedBytes = clockReferenceEnd
	}
	timestamps, payload := p.splitPESHeader()
	for field := timestamps; len(field) > 0; field = field[timestampBytes:] {
		time := readTimestamp(field) + ticks
		field[0] = field[0]&0xf1 | byte(time>>29)&14
		binary.BigEndian.PutUint32(field[1:], uint32(time>>15)<<17|uint32(time&0x7fff)<<1|0x10001)
		// A damaged header may declare a length that excludes its timestamps.
		editedBytes = PacketBytes - min(len(payload), len(p.payload)-fixedPESBytes-len(timestamps))
	}
	return editedBytes
}
