package mpegts

import (
	"encoding/binary"
	"slices"
)

const (
	// maxWrongCounterRun is the number of consecutive wrong counters after which the sequence must resume.
	maxWrongCounterRun = 3
	// maxCounterSearchBytes bounds one search for the next packets of a stream.
	maxCounterSearchBytes = 4 << 20
	// maxCounterSearchCount bounds the searches of a stream. Further gaps count as losses.
	maxCounterSearchCount = 4096
	// pesPrefixBytes precede those that PES_packet_length counts.
	pesPrefixBytes = 6
)

// visitNextPackets visits p and the following packets of its stream that have a payload.
func (s *scanner) visitNextPackets(state *continuityState, p *packet, visit func(*packet) (isDone bool)) {
	if state.searchCount++; state.searchCount > maxCounterSearchCount {
		return
	}
	// The scan itself reports a read error when it reaches that offset.
	_ = s.reader.visitPackets(p.offset, min(s.size, p.offset+maxCounterSearchBytes), func(next *packet) (isDone bool, err error) {
		return next.pid == p.pid && len(next.payload) > 0 && visit(next), nil
	})
}

// countWrongCounters returns the number of packets from p on whose counters are wrong although none is missing, or 0. The sequence
// then resumes as if they had been right, which two losses imitate only if they are that close and add up to a multiple of 16.
func (s *scanner) countWrongCounters(state *continuityState, p *packet) (wrongCount int) {
	var actual, expected []byte
	s.visitNextPackets(state, p, func(next *packet) (isDone bool) {
		counter, expectedCounter := next.getCounter(), (state.counter+1+byte(len(actual)))&15
		if counter != expectedCounter {
			actual, expected = append(actual, counter), append(expected, expectedCounter)
			return len(actual) > maxWrongCounterRun
		}
		// Packets in the wrong order have the expected counters.
		if slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
			s.isLossConfirmed = true
		} else {
			wrongCount = len(actual)
		}
		return true
	})
	return wrongCount
}

// completesDeclaredLength reports whether the packets from p on have exactly the bytes that the current PES packet lacks.
func (s *scanner) completesDeclaredLength(state *continuityState, p *packet) (isComplete bool) {
	if p.startsUnit || state.remainingBytes <= 0 {
		return false
	}
	remainingBytes, counter := state.remainingBytes, p.getCounter()
	s.visitNextPackets(state, p, func(next *packet) (isDone bool) {
		if next.startsUnit || next.getCounter() != counter {
			isComplete = next.getCounter() == counter && remainingBytes == 0
			return true
		}
		remainingBytes, counter = remainingBytes-len(next.payload), (counter+1)&15
		return remainingBytes < 0
	})
	return isComplete
}

// countPayload updates remainingBytes, which is negative if the PES packet declares no length.
func (c *continuityState) countPayload(p *packet) {
	if p.startsUnit && len(p.payload) >= pesPrefixBytes {
		c.remainingBytes = pesPrefixBytes + int(binary.BigEndian.Uint16(p.payload[pesPrefixBytes-2:]))
	}
	c.remainingBytes = max(c.remainingBytes-len(p.payload), -1)
}

func (p *packet) getCounter() byte { return p.data[3] & 15 }
