package mpegts

import "github.com/sovira/vodstore/internal/format/media/track"

// continuityState describes the previous packet of a stream.
type continuityState struct {
	offset                              int64
	counter                             byte
	hasCounter, isCounting, hasStuffing bool
	// lacksReference is set in Scan from a loss of whole pictures until the next one is classified.
	lacksReference bool
}

// counterGap describes the continuity counter of a packet.
type counterGap struct {
	exists bool
	// isRestart means that the counter is 0, and isAfterEnd that the previous packet ended its PES packet.
	isRestart, isAfterEnd bool
	// isJoin means that the packet starts a PES packet after a PAT, as in concatenated segments and recordings.
	isJoin bool
}

// checkContinuity finds the gaps in the continuity counters of current (ISO 13818-1, section 2.4.3.3).
// A loss of a multiple of 16 packets leaves none.
func (s *scanner) checkContinuity(current *stream, p *packet) counterGap {
	const transportErrorFlag, payloadFlag, discontinuityFlag = 0x80, 0x10, 0x80
	state, counter := &current.continuity, p.data[3]&15
	switch {
	case p.data[1]&transportErrorFlag != 0: // The next packet shows the gap.
	case p.getAdaptationFlags()&discontinuityFlag != 0:
		state.hasCounter = false
	case p.data[3]&payloadFlag == 0: // Some multiplexers count these packets too.
		state.hasCounter = state.hasCounter && counter == state.counter
	default:
		step := (counter - state.counter) & 15
		gap := counterGap{
			// Some multiplexers do not count at all.
			exists:    state.hasCounter && current.packetCount > 0 && (step > 1 || step == 0 && state.isCounting && !p.startsUnit),
			isRestart: counter == 0, isAfterEnd: state.hasStuffing, isJoin: p.startsUnit && s.associationOffset > state.offset,
		}
		state.offset, state.counter, state.hasCounter, state.isCounting, state.hasStuffing = p.offset, counter, true, step == 1, p.hasStuffing()
		return gap
	}
	return counterGap{}
}

// handleCounterGap decides which frames a gap before the current packet has damaged. It precedes the use of the payload.
func (s *scanner) handleCounterGap(current *stream, gap counterGap, hasTimestamp bool) {
	isTruncated := !hasTimestamp || len(current.frames.pending) > 0
	if current == s.video {
		isComplete := gap.isAfterEnd || gap.isRestart && (gap.isJoin || current.hasRegularStep)
		isTruncated = !hasTimestamp || !isComplete
	}
	if isTruncated || !gap.isJoin {
		if s.lossCount++; s.lossCount == 1 {
			s.firstLossOffset = current.continuity.offset
		}
	}
	switch lacksReference := current == s.video && !current.hasRegularStep; {
	case !isTruncated && !lacksReference:
	case current.collector == nil:
		s.hasDamagedFrames, current.continuity.lacksReference = s.hasDamagedFrames || isTruncated, lacksReference
	case current == s.video:
		current.collector.damage.addLoss(current.collector.payloadBytes, isTruncated, hasTimestamp && lacksReference)
	default:
		current.frames.discardFrame()
	}
}

func (s *scanner) warnAboutLostPackets() {
	if s.lossCount == 0 {
		return
	}
	effect := "browsers may stop with a decoding error; convert it with: "
	if s.isRepaired {
		effect = "damaged frames are omitted, and the picture is frozen or distorted up to the next keyframe; convert it with: "
	}
	s.AddWarning("packets are missing or damaged at %d positions, first at offset %d, where %s%s", s.lossCount, s.firstLossOffset, effect, track.TranscodeCommand)
}
