package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

const (
	// maxWatchTimeFactor truncates the exponential watch time at this multiple of its mean.
	maxWatchTimeFactor = 8
	// rampTimeConstants is the length of the ramp in time constants of the rate of joins. A resident's
	// first reads cost more than its later ones, so that rate falls with the spare capacity.
	rampTimeConstants = 1.6
)

// Span is uninterrupted viewing. Every span of a session but the first begins with a seek.
type Span struct {
	FirstSegment int
	Watch        time.Duration
}

// CountFetched returns how many segments a player with the given buffer has fetched after watching
// for elapsed, if requests take no time.
func (s Span) CountFetched(video *Video, buffer, elapsed time.Duration) int {
	return min(video.SegmentCount-s.FirstSegment, scenario.CountSegments(elapsed+buffer))
}

// Session is everything that one viewer will do.
type Session struct {
	Arrival time.Duration // relative to the start of the measurement
	Video   *Video
	Player  *scenario.Player
	Spans   []Span
	// Rung is the index of the preferred rendition.
	Rung int
	// TransferTime is the time that the viewer's link needs for one segment.
	TransferTime time.Duration
	// Premiere is the index of the premiere whose audience the viewer belongs to, or -1.
	Premiere int
	// Resident marks a viewer of the initial population, who is Elapsed into Spans[0] at Arrival.
	Resident bool
	Elapsed  time.Duration
}

// ComputeBuffer returns the duration that the player buffers of the given rendition.
func (s *Session) ComputeBuffer(byteScale float64, rung int) time.Duration {
	segmentCount := float64(s.Player.BufferBytes) * byteScale / float64(s.Video.Renditions[rung].SegmentBytes)
	return max(s.Player.Buffer, time.Duration(segmentCount*float64(video.SegmentDuration)))
}

// skipTo drops the first elapsed of the watch time, and reports whether any is left.
func (s *Session) skipTo(elapsed time.Duration) bool {
	for s.Elapsed = elapsed; len(s.Spans) > 0 && s.Elapsed >= s.Spans[0].Watch; s.Spans = s.Spans[1:] {
		s.Elapsed -= s.Spans[0].Watch
	}
	return len(s.Spans) > 0
}

func (s *Session) sumWatchTime() (total time.Duration) {
	for _, span := range s.Spans {
		total += span.Watch
	}
	return total
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

// drawViewer returns a session without spans.
func (w *Workload) drawViewer(random *rand.Rand, arrival time.Duration, watched *Video) *Session {
	session := &Session{Arrival: arrival, Video: watched, Player: &w.scenario.Players[w.players.drawIndex(random)], Premiere: -1}
	if watched.IsLadder() {
		session.Rung = w.bitrates.drawIndex(random)
	}
	if speed := w.scenario.Behavior.LinkSpeed; speed > 0 {
		session.TransferTime = time.Duration(float64(video.SegmentDuration) / speed / (0.5 + random.Float64()))
	}
	return session
}

// drawSession draws an ordinary viewer.
func (w *Workload) drawSession(random *rand.Rand, arrival time.Duration) *Session {
	behavior := w.scenario.Behavior
	session := w.drawViewer(random, arrival, w.drawVideo(random, arrival))
	segmentCount := session.Video.SegmentCount
	position := 0
	if random.Float64() < behavior.ResumeProbability {
		position = random.IntN(segmentCount)
	}
	remaining := time.Duration(segmentCount) * video.SegmentDuration
	if behavior.WatchTime > 0 {
		remaining = min(drawExponential(random, behavior.WatchTime), w.longestSession)
	}
	if random.Float64() < behavior.LeaveProbability {
		remaining = min(remaining, drawExponential(random, behavior.LeaveAfter))
	}
	for {
		untilSeek := time.Duration(math.MaxInt64)
		if behavior.SeekInterval > 0 {
			untilSeek = drawExponential(random, behavior.SeekInterval)
		}
		untilEnd := min(remaining, time.Duration(segmentCount-position)*video.SegmentDuration)
		session.Spans = append(session.Spans, Span{FirstSegment: position, Watch: min(untilSeek, untilEnd)})
		if untilEnd <= untilSeek {
			return session
		}
		remaining -= untilSeek
		position = random.IntN(segmentCount)
	}
}

// drawResident draws a viewer who is watching at a random instant of the steady state: sessions
// are weighted by their length, and the position in the session is uniform. It returns nil if the
// session ends before the viewer's turn to join during the ramp.
func (w *Workload) drawResident(random *rand.Rand) *Session {
	s := w.scenario
	session := w.drawSession(random, -s.Warmup-1)
	for !session.skipTo(time.Duration(random.Int64N(int64(w.longestSession)))) {
		session = w.drawSession(random, -s.Warmup-1)
	}
	var delay time.Duration
	if s.Ramp > 0 {
		// The remainder of an exponential variable has the truncated exponential distribution.
		delay = drawExponential(random, time.Duration(float64(s.Ramp)/rampTimeConstants)) % s.Ramp
	}
	if !session.skipTo(session.Elapsed + delay) {
		return nil
	}
	session.Arrival, session.Resident = delay-s.Warmup, true
	return session
}
