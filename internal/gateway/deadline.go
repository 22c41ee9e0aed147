package gateway

import (
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/sovira/vodstore/internal/cmcd"
)

const (
	// urgentSlack is the deadline of a request that a viewer is waiting for: a start or a seek.
	urgentSlack = 500 * time.Millisecond
	// maxSlack keeps a greedy player's deadline finite.
	maxSlack = time.Minute
	// maxSkip is the largest forward jump that is not a seek. A load balancer that spreads one
	// stream over several gateways shows each of them only some of its segments.
	maxSkip = 12 * time.Second

	streamIdleTimeout = 30 * time.Second
	maxStreamCount    = 500_000
)

// streamState is a gateway's estimate of one viewer's buffer.
type streamState struct {
	startedAt time.Time // when this gateway admitted the stream; zero after its first segment
	origin    time.Time // the segment at media time t is due at origin + t
	// first and end delimit the media time requested since the last seek.
	first, end time.Duration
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
	slack := s.origin.Add(start).Sub(now)
	// The audio and video renditions advance separately, so any position in the buffer is in order.
	isSeek := s.origin.IsZero() || start < s.first || start > s.end+maxSkip || slack < -duration
	switch {
	case report.Startup || (report.HasDeadline && report.Deadline == 0):
		isSeek = true
	case report.HasDeadline:
		isSeek, slack = false, report.Deadline
	}
	if isSeek {
		slack, s.first, s.end = urgentSlack, start, start
	}
	slack = max(slack, 0)
	timing := segmentTiming{deadline: now.Add(min(slack, maxSlack)), isUrgent: isSeek, startedAt: s.startedAt}
	s.origin, s.end, s.startedAt = now.Add(slack-start), max(s.end, start+duration), time.Time{}
	return timing
}
