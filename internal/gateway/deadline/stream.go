// Package deadline infers when a viewer needs a segment, from CMCD or from the stream's requests.
package deadline

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/cmcd"
	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// StartSlack is the deadline of a request that a viewer is waiting for: a start or a seek.
	StartSlack = 500 * time.Millisecond
	// pictureSlack ranks a picture of trick play behind starts and seeks, and keeps it from being hedged.
	pictureSlack = 2 * time.Second
	// excessSlack ranks a request behind those of all viewers.
	excessSlack = time.Minute
	// sufficientSlack limits the deadline in the storage queues, because players abandon a request after 10 s.
	sufficientSlack = 26 * time.Second
	// maxPlayerBuffer is the longest buffer that may be filled at any rate: maxMaxBufferLength of hls.js.
	maxPlayerBuffer = 10 * time.Minute
	// positionTolerance covers the rounding of segment times.
	positionTolerance = 100 * time.Millisecond
	// A request that adds up to maxSkip to the buffer is a short seek, unless the stream skips all the
	// time: then it fetches in parallel, or this gateway sees only some of its requests.
	// A skip adds 2 to the stream's score and a request in order subtracts 1.
	maxSkip      = 40 * time.Second
	maxSkipScore = 8
	// A player that has made minSteadyCount requests at the same buffer level, and then asks for
	// a later segment over earlyTolerance too soon, has seeked to it.
	minSteadyCount = 2
	earlyTolerance = 300 * time.Millisecond
	// A request that is repeated after retryAge has timed out.
	retryAge = 7 * time.Second
	// One viewer's rate is maxSpeed times real time over all tracks, with a burst of maxBurst of media.
	maxSpeed = 8
	maxBurst = 4 * time.Minute
	// maxFillBurst is maxPlayerBuffer of video, audio and subtitles. A reported buffer alone proves nothing.
	maxFillBurst = 3 * maxPlayerBuffer
	// An excess request that continues no track suspends the stream's rate for excessPenalty. Each of the few
	// requests that the many clients of a shared stream could be granted would cost as much as a start.
	excessPenalty = 2 * time.Second
	// After a burst, one seek in seekInterval opens a window. The same rate limits the seeks beside maxPendingCount loading
	// requests, which are other clients', or those that a proxy completes for a player that scrubs.
	seekInterval                                                = 4 * time.Second
	maxSeekWindowBurst, maxConcurrentSeekBurst, maxPendingCount = 10, 30, 6
	// Parallel requests overtake each other by up to maxParallelDistance.
	maxParallelDistance = time.Minute
)

// Request is a request for the media time [Start, Start+Duration) of one rendition.
type Request struct {
	Start, Duration time.Duration
	Rendition       int
	Report          cmcd.Data
	// pendingCount is the number of the stream's other requests for segments that are still loading.
	pendingCount int
}

// Timing is when a viewer needs a segment.
type Timing struct {
	// Deadline orders the request's reads in the storage queues.
	Deadline time.Time
	// PlayedAt is when the viewer's buffer runs out.
	PlayedAt time.Time
	// IsUrgent means that playback has not begun at this position, so lateness is no stall.
	IsUrgent bool
	// IsRepeated means that the stream has only one rendition, and has already requested this segment.
	IsRepeated bool
	// IsExcess means that the request is beyond one viewer's rate, which admission has not granted.
	IsExcess bool
	// IsSeek marks an urgent request with which a known stream leaves its position.
	IsSeek bool
	// IsFrequentSeek marks a seek that another will probably follow before a window would be used.
	IsFrequentSeek bool
	// IsScrubbing means that the stream has requested a picture of trick play since its last segment of rendition 0.
	IsScrubbing bool
	// IsFirst marks the first request after this gateway has admitted the stream.
	IsFirst bool
	// StartedAt is the time of the stream's start, if this is certainly its first segment.
	StartedAt time.Time
}

// Stream is one gateway's estimate of a viewer's buffer. The zero value is an unknown stream.
type Stream struct {
	startedAt   time.Time // when this gateway admitted the stream; zero after its first segment
	origin      time.Time // the segment at media time t is due at origin + t
	requestedAt time.Time // of the last request
	// first and end delimit the media time requested since the last seek.
	first, end time.Duration
	// cursors are the ends of each track's last segment, the most recent first; 0 if unused.
	cursors       [3]time.Duration
	renditions    uint64 // a bit for each rendition that was requested
	hasOtherTrack bool
	isScrubbing   bool
	skipScore     int8
	// The last request continued a track, and so did the one before it.
	isInOrder, wasInOrder bool
	// steadyCount is the number of consecutive requests whose inferred slack equalled previousSlack.
	steadyCount   int8
	previousSlack time.Duration
	// steadySlack is the slack of the last steady pace since a seek, or 0.
	steadySlack time.Duration
	// Filling a buffer, other files and trick play have buckets of their own, so that none delays a seek.
	segmentTokens, fillTokens, fileTokens, pictureTokens tokenBucket
	seekWindowTokens, concurrentSeekTokens               tokenBucket
}

// RecordStart notes that this gateway has admitted the stream.
func (s *Stream) RecordStart(now time.Time) { s.startedAt = now }

// Advance records a request and returns its timing.
func (s *Stream) Advance(request Request, now time.Time) Timing {
	s.renditions |= 1 << (request.Rendition & 63)
	isParallel := request.pendingCount > 1 && (request.Start-s.end).Abs() <= min(time.Duration(request.pendingCount+1)*request.Duration, maxParallelDistance)
	isRetry := s.findCursor(request.Start+request.Duration) >= 0
	isInOrder, isRepeated := s.moveCursor(request), s.renditions == 1 && s.first <= request.Start && request.Start < s.end
	slack, isSeek := s.inferSlack(request, isInOrder, now)
	switch report := request.Report; {
	case report.Startup || (report.HasDeadline && report.Deadline == 0):
		isSeek = true
	case report.HasDeadline:
		isSeek, slack = false, report.Deadline
	}
	if isSeek {
		slack, s.first, s.end, s.steadySlack, s.previousSlack = StartSlack, request.Start, request.Start, 0, StartSlack
		clear(s.cursors[1:])
	}
	timing := Timing{Deadline: now.Add(min(slack, sufficientSlack)), PlayedAt: now.Add(slack), IsUrgent: isSeek, IsRepeated: isRepeated}
	isFillingBuffer := isParallel || isInOrder && sufficientSlack < slack && slack <= maxPlayerBuffer
	isJump := isSeek && !isInOrder
	isConcurrent := isJump && request.pendingCount >= maxPendingCount
	switch {
	case isFillingBuffer && s.fillTokens.takeTokens(request.Duration, maxFillBurst, now):
	case isConcurrent && !s.concurrentSeekTokens.addDebt(seekInterval, maxConcurrentSeekBurst*seekInterval, now):
		timing = newExcessTiming(now)
	case !s.segmentTokens.takeTokens(request.Duration, maxBurst, now):
		timing = newExcessTiming(now)
		if !isInOrder {
			s.segmentTokens.refilledAt = now.Add(maxBurst/maxSpeed + excessPenalty)
		}
	case isJump:
		timing.IsSeek = !s.origin.IsZero() && !isRetry
		timing.IsFrequentSeek = isConcurrent || !s.seekWindowTokens.addDebt(seekInterval, maxSeekWindowBurst*seekInterval, now)
	}
	s.isScrubbing = s.isScrubbing && request.Rendition != 0
	timing.IsFirst, timing.IsScrubbing = !s.startedAt.IsZero(), s.isScrubbing
	// A later position may follow segments that a CDN or another gateway has served.
	if request.Start < request.Duration/2 {
		timing.StartedAt = s.startedAt
	}
	s.origin, s.end, s.startedAt = now.Add(slack-request.Start), max(s.end, request.Start+request.Duration), time.Time{}
	s.requestedAt, s.isInOrder, s.wasInOrder = now, isInOrder, s.isInOrder
	return timing
}

func newExcessTiming(now time.Time) Timing {
	return Timing{Deadline: now.Add(excessSlack), PlayedAt: now.Add(excessSlack), IsExcess: true}
}

// NewStartTiming returns the timing of a resource that has no media time.
func NewStartTiming(now time.Time) Timing {
	return Timing{Deadline: now.Add(StartSlack), PlayedAt: now.Add(StartSlack)}
}

// RecordFileRead returns the timing of one object of a package's other files, which costs as much as a segment.
func (s *Stream) RecordFileRead(now time.Time) Timing {
	if s.fileTokens.takeTokens(video.SegmentDuration, maxBurst, now) {
		return NewStartTiming(now)
	}
	return newExcessTiming(now)
}

// RecordPictureRead returns the timing of a picture of trick play. One viewer's rate is that of maxSpeed.
func (s *Stream) RecordPictureRead(now time.Time) Timing {
	if s.isScrubbing = true; s.pictureTokens.takeTokens(video.SegmentDuration, maxBurst, now) {
		return Timing{Deadline: now.Add(pictureSlack), PlayedAt: now.Add(pictureSlack)}
	}
	return newExcessTiming(now)
}

// findCursor returns the index of the track whose last segment ends at position, or -1.
func (s *Stream) findCursor(position time.Duration) int {
	return slices.IndexFunc(s.cursors[:], func(cursor time.Duration) bool {
		return cursor > 0 && (cursor-position).Abs() < positionTolerance
	})
}

// moveCursor reports whether the request continues one of the stream's tracks.
func (s *Stream) moveCursor(request Request) (isInOrder bool) {
	track := s.findCursor(request.Start)
	if isInOrder = track >= 0; !isInOrder {
		track = len(s.cursors) - 1
	}
	copy(s.cursors[1:], s.cursors[:track])
	s.cursors[0] = request.Start + request.Duration
	return isInOrder
}

// inferSlack estimates the time until the viewer's buffer is empty.
func (s *Stream) inferSlack(request Request, isInOrder bool, now time.Time) (slack time.Duration, isSeek bool) {
	if s.origin.IsZero() {
		return 0, true
	}
	start, duration := request.Start, request.Duration
	inferred := s.origin.Add(start).Sub(now)
	gain := inferred - s.previousSlack
	slack, isEarly := s.recordSlack(inferred)
	// A player that continues a track has the previous segment to play, even if it has been paused
	// or has come from another gateway.
	minSlack := duration * 3 / 4
	hasOneTrack := s.renditions&(s.renditions-1) == 0 && !s.hasOtherTrack
	switch {
	case isInOrder:
		s.skipScore = max(0, s.skipScore-1)
		return max(slack, minSlack), isEarly
	case (start+duration-s.end).Abs() < positionTolerance && now.Sub(s.requestedAt) > retryAge:
		return max(slack, 0), false
	case slack < -duration || (start > s.end && gain > maxSkip):
		return 0, true
	case (start - s.first).Abs() < duration:
		// The first segment of another track, which may share its rendition.
		s.hasOtherTrack = true
		return max(slack, 0), false
	case hasOneTrack && start < s.end && now.Sub(s.requestedAt) > earlyTolerance:
		// Only parallel requests overtake each other.
		return 0, true
	case start < s.first:
		return 0, true
	}
	isFilling := s.end-s.first <= 3*duration
	keepsPace := start > s.end && (gain < earlyTolerance || isFilling)
	if start > s.end && gain.Abs() < positionTolerance && slack < 2*duration {
		// The player waits between requests, so it has filled its buffer elsewhere.
		slack, s.previousSlack, s.steadySlack = 2*duration, 2*duration, 0
	}
	isSeek = inferred > slack || (s.skipScore < 2 && !keepsPace)
	s.skipScore = min(s.skipScore+2, maxSkipScore)
	return max(slack, minSlack), isSeek
}

// recordSlack reports whether a request breaks a steady pace by arriving early. It limits the slack
// to that of the pace, because a seek that went unnoticed would otherwise overstate it for good.
func (s *Stream) recordSlack(slack time.Duration) (limited time.Duration, isEarly bool) {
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

// tokenBucket meters requests by the time that it takes to refill.
type tokenBucket struct{ refilledAt time.Time }

// takeTokens reports whether a segment is within maxSpeed, and debits it if so.
func (b *tokenBucket) takeTokens(duration, burst time.Duration, now time.Time) bool {
	return b.addDebt(min(duration, video.SegmentDuration)/maxSpeed, burst/maxSpeed, now)
}

// addDebt delays the refill by cost, unless that would then take longer than maxDebt.
func (b *tokenBucket) addDebt(cost, maxDebt time.Duration, now time.Time) bool {
	debt := max(b.refilledAt.Sub(now), 0) + cost
	if debt > maxDebt {
		return false
	}
	b.refilledAt = now.Add(debt)
	return true
}
