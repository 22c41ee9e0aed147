package mpegts

import (
	"bytes"
	"cmp"
	"math/bits"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// maxDuplicateCount bounds the memory for the duplicate packets of a stream. Further ones count as damage.
const maxDuplicateCount = 1 << 20

// continuityState describes the previous packet of a stream.
type continuityState struct {
	offset                              int64
	counter                             byte
	hasCounter, isCounting, hasStuffing bool
	// lacksReference is set in Scan from a loss of whole pictures until the next one is classified.
	lacksReference bool
	// duplicateOffsets are those of the packets that repeat the previous one, in order.
	duplicateOffsets []int64
	// hasDamage is set in Scan if a gap has damaged a frame.
	hasDamage bool
	// truncationCount is the number of gaps within frames, and truncationCounters has a bit for each counter after one.
	truncationCount    int
	truncationCounters uint16
	// wrongCount is the number of the next packets whose counters are known to be wrong.
	wrongCount, searchCount int
	// remainingBytes is what the current PES packet lacks of its declared length, or negative if it declares none.
	remainingBytes int
	// hasUnconfirmedGap means that the current PES packet has a gap that may be a jump of the counter.
	hasUnconfirmedGap bool
	// hasVariableRate is set from the first irregular step of the timestamps on.
	hasVariableRate bool
}

// hasWrongCounters reports whether several gaps all end at the same counter, as when a multiplexer resets or wraps it
// early. Three losses do so with a probability of 1 in 256.
func (c *continuityState) hasWrongCounters() bool {
	const minGapCount = 3
	return c.truncationCount >= minGapCount && bits.OnesCount16(c.truncationCounters) == 1
}

func (s *stream) hasDamagedFrames() bool {
	return s.continuity.hasDamage && !s.continuity.hasWrongCounters()
}

// counterGap describes the continuity counter of a packet.
type counterGap struct {
	exists, isDuplicate bool
	// isRestart means that the counter is 0, and isAfterEnd that the previous packet ended its PES packet.
	isRestart, isAfterEnd bool
	// isJoin means that the packet starts a PES packet after a PAT, as in concatenated segments and recordings.
	isJoin bool
	// isUnconfirmed means that the gap is within a PES packet that has its declared length, or that other PIDs jump there too.
	isUnconfirmed bool
}

// checkContinuity finds the gaps in the continuity counters of current (ISO 13818-1, section 2.4.3.3).
// A loss of a multiple of 16 packets leaves none.
func (s *scanner) checkContinuity(current *stream, p *packet) counterGap {
	const transportErrorFlag, payloadFlag, discontinuityFlag = 0x80, 0x10, 0x80
	state, counter := &current.continuity, p.getCounter()
	switch {
	case p.data[1]&transportErrorFlag != 0: // The next packet shows the gap.
		s.isLossConfirmed = true
	case p.getAdaptationFlags()&discontinuityFlag != 0:
		state.hasCounter = false
	case p.data[3]&payloadFlag == 0: // Some multiplexers count these packets too.
		state.hasCounter = state.hasCounter && counter == state.counter
	default:
		step := (counter - state.counter) & 15
		if step == 0 && state.isCounting && state.wrongCount == 0 && len(state.duplicateOffsets) < maxDuplicateCount && s.repeatsPacket(p, state.offset) {
			state.duplicateOffsets = append(state.duplicateOffsets, p.offset)
			return counterGap{isDuplicate: true}
		}
		if step != 1 && state.isCounting && state.hasCounter && state.wrongCount == 0 {
			state.wrongCount = s.countWrongCounters(state, p)
		}
		if state.wrongCount > 0 {
			state.wrongCount, counter, step = state.wrongCount-1, (state.counter+1)&15, 1
		}
		gap := counterGap{
			// Some multiplexers do not count at all.
			exists:    state.hasCounter && current.packetCount > 0 && (step > 1 || step == 0 && state.isCounting && !p.startsUnit),
			isRestart: counter == 0, isAfterEnd: state.hasStuffing, isJoin: p.startsUnit && s.associationOffset > state.offset,
		}
		isLengthIntact := gap.exists && s.completesDeclaredLength(state, p)
		// The length proves nothing for audio, whose PES packets may all have the same.
		gap.exists = gap.exists && (current != s.video || !isLengthIntact)
		mayBeJump := gap.exists && !p.startsUnit && state.remainingBytes < 0 && !state.hasStuffing && !s.isLossConfirmed
		gap.isUnconfirmed = isLengthIntact || mayBeJump && s.isJumpShared(p, state.offset, step)
		state.countPayload(p)
		state.offset, state.counter, state.hasCounter, state.isCounting, state.hasStuffing = p.offset, counter, true, step == 1, p.hasStuffing()
		return gap
	}
	return counterGap{}
}

// repeatsPacket reports whether p has the payload of the packet at offset, as ISO 13818-1 allows once.
func (s *scanner) repeatsPacket(p *packet, offset int64) bool {
	previous := make([]byte, PacketBytes)
	return track.ReadFull(s.reader.source, previous, offset) == nil && bytes.HasSuffix(previous, p.payload) && previous[3]>>4 == p.data[3]>>4 && previous[4] == p.data[4]
}

// handleCounterGap decides which frames a gap before the current packet has damaged. It precedes the use of the payload.
func (s *scanner) handleCounterGap(current *stream, gap counterGap, hasTimestamp bool) {
	isTruncated := !hasTimestamp || len(current.frames.pending) > 0
	if current == s.video {
		isComplete := gap.isAfterEnd || gap.isRestart && (gap.isJoin || current.hasRegularStep)
		isTruncated = !hasTimestamp || !isComplete
	}
	state := &current.continuity
	if isTruncated {
		state.truncationCount, state.truncationCounters = state.truncationCount+1, state.truncationCounters|1<<state.counter
	}
	// At a variable frame rate, a segment that restarts its counter may begin with any step.
	lacksReference := current == s.video && !current.hasRegularStep && (!gap.isRestart || current.hasJumped)
	if isTruncated || !gap.isJoin {
		s.lossCount, s.firstLossOffset = s.lossCount+1, cmp.Or(s.firstLossOffset, current.continuity.offset)
	} else if lacksReference {
		s.firstJoinOffset = cmp.Or(s.firstJoinOffset, current.continuity.offset)
	}
	state.hasUnconfirmedGap = state.hasUnconfirmedGap || gap.isUnconfirmed
	s.isLossConfirmed = s.isLossConfirmed || (isTruncated || lacksReference) && !gap.isUnconfirmed && !gap.isJoin
	switch {
	case !isTruncated && !lacksReference:
	case gap.isUnconfirmed && !s.isLossConfirmed:
		s.hasIgnoredGap = true
	case current.collector == nil:
		state.hasDamage, state.lacksReference = state.hasDamage || isTruncated, lacksReference
	case current == s.video:
		current.collector.damage.addLoss(current.collector.payloadBytes, isTruncated, hasTimestamp && lacksReference)
	case !state.hasWrongCounters():
		current.frames.discardFrame()
	}
}

// checkStep is called at the start of each PES packet. An irregular step after a gap confirms a loss, if the rate has been constant.
func (s *scanner) checkStep(current *stream) {
	state := &current.continuity
	if !current.hasRegularStep {
		s.isLossConfirmed = s.isLossConfirmed || state.hasUnconfirmedGap && !state.hasVariableRate
		state.hasVariableRate = true
	}
	state.hasUnconfirmedGap = false
}

// hasIgnoredLoss reports whether a gap was taken for a jump of the counter before a later one confirmed that the file lacks packets.
func (s *scanner) hasIgnoredLoss() bool { return s.hasIgnoredGap && s.isLossConfirmed }

func (s *scanner) warnAboutLostPackets() {
	if s.lossCount == 0 && s.hasDroppedPictures { // A recording begins within a GOP.
		s.AddWarning("pictures lack their references after a join, first at or after offset %d, and are not served", s.firstJoinOffset)
	}
	if s.lossCount == 0 {
		return
	}
	effect := "browsers may stop with a decoding error; convert it with: "
	if s.isRepaired && !s.hasIgnoredGap {
		effect = "damaged frames are omitted, and the picture is frozen or distorted up to the next keyframe; convert it with: "
	}
	s.AddWarning("packets are missing or damaged at %d positions, first at offset %d, where %s%s", s.lossCount, s.firstLossOffset, effect, track.TranscodeCommand)
}
