package mpegts

import "bytes"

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
