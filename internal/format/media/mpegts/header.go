package mpegts

import (
	"bytes"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// ReadStartSeconds returns the first presentation time in header, the first bytes of a file.
func ReadStartSeconds(header []byte) (seconds float64, found bool) {
	const ticksPerSecond = 90_000
	if framing, isTransportStream := DetectFraming(header); isTransportStream {
		_ = packetReader{bytes.NewReader(header), framing}.visitPackets(framing.firstOffset, int64(len(header)), func(p *packet) (bool, error) {
			if timestamps, _ := p.splitPESHeader(); len(timestamps) > 0 {
				seconds, found = float64(readTimestamp(timestamps))/ticksPerSecond, true
			}
			return found, nil
		}) // DetectFraming has checked the packets.
	}
	return seconds, found
}

// ListTrackKinds returns the kind of each stream in the first PMT of header, the first bytes of a file.
func ListTrackKinds(header []byte, framing Framing) (kinds []track.Kind) {
	const encryptedAC3, encryptedEAC3, encryptedAAC = 0xc1, 0xc2, 0xcf
	s, _ := newScanner(bytes.NewReader(header), int64(len(header)), framing) // It also declares the streams that it refuses.
	for _, current := range s.declared {
		if t := current.streamType; t == encryptedAC3 || t == encryptedEAC3 || t == encryptedAAC {
			current.Kind = track.Audio
		}
		kinds = append(kinds, current.Kind)
	}
	return kinds
}
