package mpegts

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/media/track"
)

// HasSignature reports whether header, the first bytes of a file, starts a transport stream.
func HasSignature(header []byte) bool { return hasSyncBytes(header, 0) }

// HasTimestampedSignature is HasSignature for M2TS, which has a 4-byte timestamp before each packet.
func HasTimestampedSignature(header []byte) bool { return hasSyncBytes(header, 4) }

func hasSyncBytes(header []byte, prefixBytes int) bool {
	for offset := prefixBytes; offset < len(header); offset += prefixBytes + packetBytes {
		if header[offset] != syncByte {
			return false
		}
	}
	return len(header) > 2*prefixBytes+packetBytes
}

type packet struct {
	data, payload []byte
	offset        int64
	pid           int
	startsUnit    bool
}

func visitPackets(source io.ReaderAt, size int64, visit func(*packet) (isDone bool, err error)) error {
	buffer := make([]byte, min(size, 1024*packetBytes))
	var current packet
	for offset := int64(0); offset < size; {
		chunk := buffer[:min(int64(len(buffer)), size-offset)]
		if err := track.ReadFull(source, chunk, offset); err != nil {
			return err
		}
		for data := range slices.Chunk(chunk, packetBytes) {
			if data[0] != syncByte {
				return track.NewInvalidError("the transport stream is damaged: the packet at offset %d starts with %#x, expected %#x", offset, data[0], syncByte)
			}
			current = packet{data: data, payload: data[4:], offset: offset, pid: readPID(data[1:]), startsUnit: data[1]&0x40 != 0}
			if hasPayload := data[3]&0x10 != 0; !hasPayload {
				current.payload, current.startsUnit = nil, false
			} else if hasAdaptationField := data[3]&0x20 != 0; hasAdaptationField {
				current.payload = data[min(5+int(data[4]), packetBytes):]
			}
			if isDone, err := visit(&current); isDone || err != nil {
				return err
			}
			offset += packetBytes
		}
	}
	return nil
}

func readPID(data []byte) int { return int(binary.BigEndian.Uint16(data) & 0x1fff) }
