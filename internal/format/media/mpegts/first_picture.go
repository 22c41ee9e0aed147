package mpegts

import (
	"bytes"
	"fmt"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// ExtractFirstPicture returns the first tableBytes of a served segment, followed by the packets of its first video PES
// packet. readPrefix returns the first minBytes or more, or the whole segment.
func ExtractFirstPicture(readPrefix func(minBytes int) ([]byte, error), tableBytes int) ([]byte, error) {
	var picture []byte
	videoPID, isComplete := -1, false
	for offset := tableBytes; !isComplete; {
		prefix, err := readPrefix(offset + PacketBytes)
		if err != nil {
			return nil, err
		} else if len(prefix) < offset+PacketBytes {
			break
		}
		reader := packetReader{bytes.NewReader(prefix), Framing{stride: PacketBytes}}
		err = reader.visitPackets(int64(offset), int64(len(prefix)), func(p *packet) (bool, error) {
			if videoPID < 0 && p.startsVideoUnit() {
				videoPID, picture = p.pid, bytes.Clone(prefix[:tableBytes])
			} else if isComplete = p.pid == videoPID && p.startsUnit; isComplete {
				return true, nil
			}
			if offset += PacketBytes; p.pid == videoPID {
				picture = append(picture, p.data...)
			}
			return false, nil
		})
		if err != nil {
			return nil, fmt.Errorf("read the stored segment: %v", err) //nolint:errorlint // The category would blame the request.
		}
	}
	if videoPID < 0 {
		return nil, fmt.Errorf("the stored segment has no PES packet with a stream_id from %#x to %#x", firstVideoStreamID, lastVideoStreamID)
	}
	return picture, nil
}

const firstVideoStreamID, lastVideoStreamID = 0xe0, 0xef

func (p *packet) startsVideoUnit() bool {
	rest, hasStartCode := bytes.CutPrefix(p.payload, track.StartCode)
	return p.startsUnit && hasStartCode && len(rest) > 0 && firstVideoStreamID <= rest[0] && rest[0] <= lastVideoStreamID
}
