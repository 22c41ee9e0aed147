package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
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
	// Premiere is the index of the premiere whose audience the viewer belongs to, or -1.
	Premiere int
	// Resident marks a viewer of the initial population, who is Elapsed into Spans[0] at Arrival.
	Resident bool
	Elapsed  time.Duration
}

func (s *Session) sumWatchTime() (total time.Duration) {
	for _, span := range s.Spans {
		total += span.Watch
	}
	return total
}

// distribution holds cumulative weights.
type distribution []float64

func newDistribution(count int, getWeight func(index int) float64) distribution {
	cumulative, total := make(distribution, count), 0.0
	for index := range cumulative {
		total += getWeight(index)
		cumulative[index] = total
	}
	return cumulative
}

func (d distribution) drawIndex(random *rand.Rand) int {
	index, _ := slices.BinarySearch(d, random.Float64()*d[len(d)-1])
	return index
}

func drawExponential(random *rand.Rand, mean time.Duration) time.Duration {
	return time.Duration(random.ExpFloat64() * float64(mean))
}

func (w *Workload) drawPlayer(random *rand.Rand) *scenario.Player {
	return &w.scenario.Players[w.players.drawIndex(random)]
}

// drawVideo draws by popularity. During the measurement, drift exchanges the top ranks with a run
// of other ranks that depends on the seed and the interval alone, so that all shards agree.
func (w *Workload) drawVideo(random *rand.Rand, arrival time.Duration) *Video {
	groupIndex := w.groups.drawIndex(random)
	videos, rank := w.groupVideos[groupIndex], w.popularity[groupIndex].drawIndex(random)
	drift := w.scenario.Catalog.Drift
	if rankCount := min(drift.Ranks, len(videos)/2); rankCount > 0 && arrival >= 0 {
		intervalRandom := rand.New(rand.NewPCG(w.scenario.Seed, uint64(arrival/drift.Interval)))
		offset := rankCount + intervalRandom.IntN(len(videos)-2*rankCount+1)
		if rank < rankCount {
			rank += offset
		} else if rank >= offset && rank < offset+rankCount {
			rank -= offset
		}
	}
	return videos[rank]
}

// drawSession draws an ordinary viewer. The total watch time never exceeds the video's length.
func (w *Workload) drawSession(random *rand.Rand, arrival time.Duration) *Session {
	behavior := w.scenario.Behavior
	session := &Session{Arrival: arrival, Video: w.drawVideo(random, arrival), Player: w.drawPlayer(random), Premiere: -1}
	segmentCount := session.Video.SegmentCount
	position := 0
	if random.Float64() < behavior.ResumeProbability {
		position = random.IntN(segmentCount)
	}
	remaining := time.Duration(segmentCount) * video.SegmentDuration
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
// are weighted by their length, and the position in the session is uniform.
func (w *Workload) drawResident(random *rand.Rand) *Session {
	for {
		session := w.drawSession(random, -w.scenario.Warmup-1)
		elapsed := time.Duration(random.Int64N(int64(w.longestVideo)))
		for index, span := range session.Spans {
			if elapsed < span.Watch {
				session.Arrival, session.Spans, session.Resident, session.Elapsed = -w.scenario.Warmup, session.Spans[index:], true, elapsed
				return session
			}
			elapsed -= span.Watch
		}
	}
}
