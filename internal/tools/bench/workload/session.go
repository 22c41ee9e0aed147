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

// Span is viewing without a seek. Every span of a session but the first begins with a seek.
type Span struct {
	FirstSegment int
	Watch        time.Duration
	// Pauses are in playback order. Watch excludes them.
	Pauses []Pause
}

// Pause stops playback and requests for Duration, once After of its span has been watched. The
// player keeps its buffer.
type Pause struct{ After, Duration time.Duration }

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

	// watchLimit is the watch time, from the beginning of Spans[0], after which the viewer leaves.
	watchLimit time.Duration
}

// ComputeBuffer returns the duration that the player buffers of the given rendition.
func (s *Session) ComputeBuffer(byteScale float64, rung int) time.Duration {
	segmentCount := float64(s.Player.BufferBytes) * byteScale / float64(s.Video.Renditions[rung].SegmentBytes)
	return max(s.Player.Buffer, time.Duration(segmentCount*float64(video.SegmentDuration)))
}

// skipTo drops the first elapsed of the watch time, and reports whether any is left.
func (s *Session) skipTo(elapsed time.Duration) bool {
	for s.Elapsed = elapsed; len(s.Spans) > 0 && s.Elapsed >= s.Spans[0].Watch; s.Spans = s.Spans[1:] {
		s.Elapsed, s.watchLimit = s.Elapsed-s.Spans[0].Watch, s.watchLimit-s.Spans[0].Watch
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
	session.watchLimit = time.Duration(segmentCount) * video.SegmentDuration
	if behavior.WatchTime > 0 {
		session.watchLimit = min(drawExponential(random, behavior.WatchTime), w.longestSession)
	}
	if random.Float64() < behavior.LeaveProbability {
		session.watchLimit = min(session.watchLimit, drawExponential(random, behavior.LeaveAfter))
	}
	session.Spans = []Span{{FirstSegment: position}}
	session.drawRemainder(random, behavior.SeekInterval)
	return session
}

// drawRemainder extends the last span, and adds others, until the viewer leaves or the video ends.
func (s *Session) drawRemainder(random *rand.Rand, seekInterval time.Duration) {
	for remaining := s.watchLimit - s.sumWatchTime(); ; {
		untilSeek, last := time.Duration(math.MaxInt64), &s.Spans[len(s.Spans)-1]
		if seekInterval > 0 {
			untilSeek = drawExponential(random, seekInterval)
		}
		untilEnd := min(remaining, time.Duration(s.Video.SegmentCount-last.FirstSegment)*video.SegmentDuration-last.Watch)
		last.Watch += min(untilSeek, untilEnd)
		if untilEnd <= untilSeek {
			return
		}
		remaining -= untilSeek
		s.addSeek(random)
	}
}

func (s *Session) addSeek(random *rand.Rand) {
	s.Spans = append(s.Spans, Span{FirstSegment: random.IntN(s.Video.SegmentCount)})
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
