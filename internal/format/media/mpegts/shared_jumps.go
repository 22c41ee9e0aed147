package mpegts

const (
	// maxJumpSearchCount bounds the searches of isJumpShared. Further gaps count as losses.
	maxJumpSearchCount = 1024
	nullPID            = 0x1fff
)

// pidCounter follows the continuity counter of one PID, whether or not it is served.
type pidCounter struct {
	counter                byte
	hasCounter, isCounting bool
	// jumpOffset and jumpStep describe the last packet whose counter did not follow the previous one.
	jumpOffset int64
	jumpStep   byte
}

func (c *pidCounter) measureStep(p *packet) byte { return (p.getCounter() - c.counter) & 15 }

func (s *scanner) recordCounter(p *packet) {
	if len(p.payload) == 0 || p.pid == nullPID {
		return
	}
	if s.counters[p.pid] == nil {
		s.counters[p.pid] = &pidCounter{}
	}
	state := s.counters[p.pid]
	if step := state.measureStep(p); state.hasCounter && step == 1 {
		state.isCounting = true
	} else if state.hasCounter {
		state.jumpOffset, state.jumpStep = p.offset, step
	}
	state.counter, state.hasCounter = p.getCounter(), true
}

// isJumpShared reports whether other PIDs jump together with p, whose counter is step after that of the packet at previousOffset.
// A multiplexer that restarts changes most counters, whereas a loss within one picture spares most. Another served stream suffices if its step is equal.
func (s *scanner) isJumpShared(p *packet, previousOffset int64, step byte) bool {
	if s.jumpSearchCount++; s.jumpSearchCount > maxJumpSearchCount {
		return false
	}
	steps, pending := map[int]byte{}, map[int]bool{}
	for pid, state := range s.counters {
		switch {
		case pid == p.pid || !state.isCounting:
		case state.jumpOffset > previousOffset:
			steps[pid] = state.jumpStep
		default:
			pending[pid] = true
		}
	}
	// The scan itself reports a read error when it reaches that offset.
	_ = s.reader.visitPackets(p.offset, min(s.size, p.offset+maxCounterSearchBytes), func(next *packet) (isDone bool, err error) {
		if pending[next.pid] && len(next.payload) > 0 {
			steps[next.pid] = s.counters[next.pid].measureStep(next)
			delete(pending, next.pid)
		}
		return len(pending) == 0, nil
	})
	jumpCount := 0
	for pid, otherStep := range steps {
		if otherStep == step && s.findServedStream(pid) >= 0 {
			return true
		} else if otherStep != 1 {
			jumpCount++
		}
	}
	return 2*jumpCount > len(steps)
}
