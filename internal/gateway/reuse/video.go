package reuse

import "time"

const (
	// maxLookback is the number of preceding objects that are searched for a viewer.
	maxLookback = 256
	// An object's popularity is measured over its last maxRequestCount/2 to maxRequestCount requests.
	maxRequestCount = 32
	// A paced request was announced by its viewer's position, so it counts only pacedWeight.
	pacedWeight = 0.6
	// Subtracting priorWeight keeps a chance pair of requests from looking popular.
	priorWeight = 3.0
	// One viewer may repeat a request for its audio or after a timeout. More repeats are viewers that share a stream.
	maxRepeats = 3
)

// Access is one stream's request for an object.
type Access struct {
	Object, Rendition int
	Stream            uint32
	// Start and Duration are the object's playback interval, or 0 if it has none.
	Start, Duration time.Duration
	// Buffered is the time until the viewer plays the object.
	Buffered time.Duration
	// SkippedCount is the number of earlier requests that were not recorded.
	SkippedCount int
}

// ObjectState is the latest request for an object, and its popularity.
type ObjectState struct {
	requestedAt, countedSince      time.Duration
	stream                         uint32
	startSeconds, bufferedSeconds  float32
	requestCount, unannouncedCount float32
	rendition, repeatCount         int16
}

// Video holds the state of each object of a version.
type Video []ObjectState

// Record adds a request, and forecasts the next one. now is the time since any fixed moment.
func (v Video) Record(access Access, now time.Duration) Forecast {
	state := &v[access.Object]
	follower, isPaced := v.findFollower(access, now)
	if state.repeatCount = min(state.repeatCount, maxRepeats) + 1; state.requestCount == 0 || state.stream != access.Stream {
		state.repeatCount = 0
	}
	if state.repeatCount == 0 || state.repeatCount > maxRepeats || access.SkippedCount > 0 {
		state.countRequests(float32(1+access.SkippedCount), isPaced, now)
	}
	state.requestedAt, state.stream, state.rendition = now, access.Stream, int16(access.Rendition)
	state.startSeconds, state.bufferedSeconds = float32(access.Start.Seconds()), float32(access.Buffered.Seconds())
	forecast := Forecast{Follower: follower}
	if count := float64(max(state.unannouncedCount-priorWeight, (state.unannouncedCount-1)/maxRequestCount)); count > 0 {
		forecast.Interval = time.Duration(max(1, min(float64(now-state.countedSince)/count, float64(UnknownWait))))
	}
	return forecast
}

func (s *ObjectState) countRequests(count float32, isPaced bool, now time.Duration) {
	if s.requestCount == 0 {
		s.countedSince = now
	}
	if s.requestCount += count; isPaced {
		count *= pacedWeight
	}
	if s.unannouncedCount += count; s.requestCount > maxRequestCount {
		s.requestCount, s.unannouncedCount, s.countedSince = s.requestCount/2, s.unannouncedCount/2, (s.countedSince+now)/2
	}
}

// findFollower returns when the nearest viewer behind access will reach its object, or 0. isPaced
// tells whether the stream itself advances at about playback speed.
func (v Video) findFollower(access Access, now time.Duration) (wait time.Duration, isPaced bool) {
	leader, isPrevious := v[access.Object].stream, true
	for index := access.Object - 1; index >= max(0, access.Object-maxLookback) && access.Duration > 0; index-- {
		state := &v[index]
		if state.requestCount == 0 || state.rendition != int16(access.Rendition) {
			continue
		}
		age := now - state.requestedAt
		if isPrevious {
			isPaced, isPrevious = state.stream == access.Stream && age > access.Duration/4, false
		}
		if state.stream != access.Stream && state.stream != leader && age < access.Duration+followerTimeout {
			// A viewer with a shorter buffer catches up at once.
			seconds := access.Start.Seconds() - float64(state.startSeconds) - max(0, access.Buffered.Seconds()-float64(state.bufferedSeconds))
			return max(1, time.Duration(seconds*float64(time.Second))-age), isPaced
		}
	}
	return 0, isPaced
}
