package mpegts

import "github.com/sovira/vodstore/internal/format/media/track"

// continuityState describes the previous packet of a stream.
type continuityState struct {
	offset     int64
	counter    byte
	hasCounter bool
}

// checkContinuity counts the gaps in the continuity counters of current (ISO 13818-1, section 2.4.3.3).
// A loss of 15 or 16 packets, modulo 16, leaves none.
func (s *scanner) checkContinuity(current *stream, p *packet) {
	const transportErrorFlag, payloadFlag, discontinuityFlag = 0x80, 0x10, 0x80
	previous, counter := current.continuity, p.data[3]&15
	switch {
	case p.data[1]&transportErrorFlag != 0: // The next packet shows the gap.
	case p.hasAdaptationField() && p.data[4] > 0 && p.data[5]&discontinuityFlag != 0:
		current.continuity.hasCounter = false
	case p.data[3]&payloadFlag == 0: // Some multiplexers count these packets too.
		current.continuity.hasCounter = previous.hasCounter && counter == previous.counter
	default:
		current.continuity = continuityState{p.offset, counter, true}
		// Concatenated segments and recordings start with a PAT, and may restart their counters.
		isJoin := p.startsUnit && s.associationOffset > previous.offset
		if previous.hasCounter && (counter-previous.counter)&15 > 1 && !isJoin && current.packetCount > 0 {
			if s.lossCount++; s.lossCount == 1 {
				s.firstLossOffset = p.offset
			}
		}
	}
}

func (s *scanner) warnAboutLostPackets() {
	if s.lossCount > 0 {
		s.AddWarning("packets are missing or damaged at %d positions, first at offset %d, where browsers may stop with a decoding error; convert it with: %s",
			s.lossCount, s.firstLossOffset, track.TranscodeCommand)
	}
}
