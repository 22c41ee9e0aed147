package workload

import (
	"math/rand/v2"
	"slices"
	"time"
)

// applyBehaviorChanges edits an ordinary viewer's session. Times assume that starts, seeks and stalls
// take no time.
func (w *Workload) applyBehaviorChanges(random *rand.Rand, session *Session) {
	seekInterval := w.scenario.Behavior.SeekInterval
	for _, change := range w.scenario.BehaviorChanges {
		if change.SeekInterval > 0 {
			// Times between seeks are exponential, so the rest of a session can be drawn anew at any time.
			if seekInterval = change.SeekInterval; session.truncateAt(max(change.At, session.Arrival)) {
				session.drawRemainder(random, seekInterval)
			}
		}
		at := change.At + time.Duration(random.Float64()*float64(change.Spread))
		if change.LeaveShare > 0 && random.Float64() < change.LeaveShare && session.truncateAt(at) {
			return
		}
		if random.Float64() < change.SeekShare && session.truncateAt(at) {
			session.addSeek(random)
			session.drawRemainder(random, seekInterval)
		}
		if spanIndex, watched, isPresent := session.locateTime(at); isPresent && random.Float64() < change.PauseShare {
			session.Spans[spanIndex].Pauses = append(session.Spans[spanIndex].Pauses, Pause{watched, change.Pause})
		}
	}
}

// locateTime returns the span that the viewer is in at the given time, and how much of it has been watched.
func (s *Session) locateTime(at time.Duration) (spanIndex int, watched time.Duration, isPresent bool) {
	if at < s.Arrival {
		return 0, 0, false
	}
	watched = at - s.Arrival + s.Elapsed
	for spanIndex, span := range s.Spans {
		for _, pause := range span.Pauses {
			if watched > pause.After {
				watched = max(pause.After, watched-pause.Duration)
			}
		}
		if watched < span.Watch {
			return spanIndex, watched, true
		}
		watched -= span.Watch
	}
	return 0, 0, false
}

// truncateAt removes what follows the given time, and reports whether the viewer is present then.
func (s *Session) truncateAt(at time.Duration) bool {
	spanIndex, watched, isPresent := s.locateTime(at)
	if isPresent {
		last := &s.Spans[spanIndex]
		s.Spans, last.Watch = s.Spans[:spanIndex+1], watched
		last.Pauses = slices.DeleteFunc(last.Pauses, func(pause Pause) bool { return pause.After > watched })
	}
	return isPresent
}
