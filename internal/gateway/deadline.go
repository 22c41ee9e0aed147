package gateway

import (
	"slices"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/fragment/selection"
)

const (
	// urgentSlack is the deadline of a request that a viewer is waiting for: a start or a seek.
	urgentSlack = 500 * time.Millisecond
	// maxSlack keeps a greedy player's deadline finite.
	maxSlack = time.Minute
	// Slack beyond pacedSlack counts only 1/longSlackDivisor in the storage queues.
	pacedSlack       = 26 * time.Second
	longSlackDivisor = 6
	// positionTolerance covers the rounding of segment times.
	positionTolerance = 100 * time.Millisecond
	// A request up to maxSkip past the buffer is a short seek, unless the stream skips all the time:
	// then it fetches in parallel, or a load balancer shows this gateway only some of its requests.
	// A skip adds 2 to the stream's score and a request in order subtracts 1.
	maxSkip      = 40 * time.Second
	maxSkipScore = 8
	// A player that has made minSteadyCount requests at the same buffer level, and then asks for
	// the next segment over earlyTolerance too soon, has seeked to it.
	minSteadyCount = 2
	earlyTolerance = 300 * time.Millisecond
	// A stream may have one urgent request every urgentInterval, and a burst of urgentBurst/urgentInterval.
	urgentInterval = 500 * time.Millisecond
	urgentBurst    = 10 * time.Second

	streamIdleTimeout = 30 * time.Second
	maxStreamCount    = 500_000
)

// streamState is a gateway's estimate of one viewer's buffer.
type streamState struct {
	startedAt time.Time // when this gateway admitted the stream; zero after its first segment
	origin    time.Time // the segment at media time t is due at origin + t
	// first and end delimit the media time requested since the last seek.
	first, end time.Duration
	// cursors are the ends of each track's last segment, the most recent first; 0 if unused.
	cursors   [3]time.Duration
	skipScore int8
	// steadyCount is the number of consecutive requests whose inferred slack equalled previousSlack.
	steadyCount   int8
	previousSlack time.Duration
	// steadySlack is the slack of the last steady pace since a seek, or 0.
	steadySlack time.Duration
	// urgentAt is the virtual clock that limits the rate of urgent requests.
	urgentAt time.Time
}

// streamTable infers deadlines. Losing an entry only makes a stream's next request urgent.
type streamTable struct {
	states *otter.Cache[uint64, streamState]
}

func newStreamTable() *streamTable {
	return &streamTable{states: otter.Must(&otter.Options[uint64, streamState]{
		MaximumSize:      maxStreamCount,
		ExpiryCalculator: otter.ExpiryWriting[uint64, streamState](streamIdleTimeout),
	})}
}

func (t *streamTable) countViewers() int { return t.states.EstimatedSize() }

func (t *streamTable) recordStart(streamID uint64, now time.Time) {
	t.states.Set(streamID, streamState{startedAt: now})
}

// segmentTiming is when a viewer needs a segment.
type segmentTiming struct {
	deadline  time.Time
	playedAt  time.Time // like deadline, but without its limits
	isUrgent  bool      // playback has not begun at this position, so lateness is no stall
	startedAt time.Time // nonzero for a stream's first segment
}

// recordSegment returns the timing of a request for the media time [start, start+duration).
func (t *streamTable) recordSegment(streamID uint64, start, duration time.Duration, report cmcd.Data, now time.Time) segmentTiming {
	var timing segmentTiming
	t.states.Compute(streamID, func(state streamState, _ bool) (streamState, otter.ComputeOp) {
		timing = state.advance(start, duration, report, now)
		return state, otter.WriteOp
	})
	return timing
}

func (s *streamState) advance(start, duration time.Duration, report cmcd.Data, now time.Time) segmentTiming {
	slack, isSeek := s.inferSlack(start, duration, now)
	switch {
	case report.Startup || (report.HasDeadline && report.Deadline == 0):
		isSeek = true
	case report.HasDeadline:
		isSeek, slack = false, report.Deadline
	}
	if isSeek {
		slack, s.first, s.end, s.steadySlack = urgentSlack, start, start, 0
		clear(s.cursors[1:])
	}
	timing := segmentTiming{deadline: now.Add(s.limitUrgency(min(slack, maxSlack), now)), isUrgent: isSeek, startedAt: s.startedAt}
	timing.playedAt = now.Add(slack)
	s.origin, s.end, s.startedAt = now.Add(slack-start), max(s.end, start+duration), time.Time{}
	return timing
}

// inferSlack estimates the time until the viewer's buffer is empty, and moves a cursor.
func (s *streamState) inferSlack(start, duration time.Duration, now time.Time) (slack time.Duration, isSeek bool) {
	track := slices.IndexFunc(s.cursors[:], func(cursor time.Duration) bool { return cursor > 0 && (cursor-start).Abs() < positionTolerance })
	isInOrder := track >= 0
	if !isInOrder {
		track = len(s.cursors) - 1
	}
	copy(s.cursors[1:], s.cursors[:track])
	s.cursors[0] = start + duration

	slack, isEarly := s.recordSlack(s.origin.Add(start).Sub(now))
	// A player that continues a track has the previous segment to play, even if it has been paused
	// or has come from another gateway.
	minSlack := duration * 3 / 4
	switch {
	case s.origin.IsZero():
		return 0, true
	case isInOrder:
		s.skipScore = max(0, s.skipScore-1)
		return max(slack, minSlack), isEarly
	case slack < -duration || start > s.end+maxSkip:
		return 0, true
	case (start - s.first).Abs() < duration:
		// The first segment of another track.
		return max(slack, 0), false
	case start < s.first:
		return 0, true
	}
	isSeek = s.skipScore < 2
	s.skipScore = min(s.skipScore+2, maxSkipScore)
	return max(slack, minSlack), isSeek
}

// recordSlack reports whether a request breaks a steady pace by arriving early. It limits the slack
// to that of the pace, because a seek that went unnoticed would otherwise overstate it for good.
func (s *streamState) recordSlack(slack time.Duration) (limited time.Duration, isEarly bool) {
	isEarly = s.steadyCount == minSteadyCount && slack > s.previousSlack+earlyTolerance
	exceedsPace := s.steadySlack > 0 && slack > s.steadySlack+earlyTolerance
	if s.steadyCount = min(s.steadyCount+1, minSteadyCount); exceedsPace || (slack-s.previousSlack).Abs() > positionTolerance {
		s.steadyCount = 0
	}
	if s.steadyCount == minSteadyCount {
		s.steadySlack = slack
	} else if exceedsPace {
		slack = s.steadySlack
	}
	s.previousSlack = slack
	return slack, isEarly
}

// limitUrgency postpones the deadlines of a stream that claims urgency all the time, such as a
// download in random order or a player that always reports an empty buffer.
func (s *streamState) limitUrgency(slack time.Duration, now time.Time) time.Duration {
	if slack > selection.UrgentSlack {
		return slack
	}
	debt := min(max(s.urgentAt.Sub(now), 0)+urgentInterval, urgentBurst+maxSlack)
	s.urgentAt = now.Add(debt)
	return max(slack, debt-urgentBurst)
}

// getQueueDeadline returns the deadline that orders a read in the storage queues. A player with a
// long buffer yields to a paced one for less than 6 s, because players abandon a request after 10 s.
func getQueueDeadline(deadline, now time.Time) time.Time {
	excess := max(deadline.Sub(now)-pacedSlack, 0)
	return deadline.Add(excess/longSlackDivisor - excess)
}
