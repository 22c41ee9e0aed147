package shedding

import (
	"slices"
	"time"
)

const (
	// No response is held for a buffer under minHeldBuffer, and a buffer up to longBuffer fills at any rate.
	minHeldBuffer, longBuffer = 12 * time.Second, 30 * time.Second
	// A hold lasts at most maxHoldFactor times its segment. One of neutralHoldFactor lowers no player's rung.
	maxHoldFactor, neutralHoldFactor = 1.5, 0.8
	// A player on an excluded rung is paced at pacingFactor times the lowest such bitrate.
	pacingFactor = 0.8
	// leavingWindowLength is the number of segments that such a player usually still requests.
	leavingWindowLength = 4
	// drainedBuffer is the least that a hold for longer than its segment leaves of a buffer.
	drainedBuffer = 20 * time.Second
	// maxHold is below the 10 s after which some players abandon a request.
	maxHold = 7 * time.Second
	// A player ignores CMSD if it has kept its rung for cmsdRequestCount requests, and pacing if it has for pacingTimeout.
	cmsdRequestCount, pacingTimeout = 2, 40 * time.Second
	positionTolerance               = 100 * time.Millisecond
)

// stream is what a gateway has learned about one player.
type stream struct {
	requestedAt time.Time
	start, end  time.Duration // of the last segment
	// bitrates are those of the last two requests. An audio track that is also a variant alternates with the video.
	bitrates [2]float64

	buffer bufferBound

	// ignoredCount counts the consecutive requests for an excluded rung, and pacedTime sums their holds.
	ignoredCount                       int
	pacedTime                          time.Duration
	ignoresCMSD, isAdaptive, obeysCMSD bool
	probe                              probe
}

func (s *stream) getBitrate() float64 { return slices.Max(s.bitrates[:]) }

// recordRequest reports whether the request follows the previous one. Otherwise a cache may serve the stream.
func (s *stream) recordRequest(request *Request, now time.Time) (isContiguous bool) {
	isContiguous = !request.IsUrgent && s.end > 0 && request.Start < s.end+positionTolerance
	if isContiguous {
		s.buffer.advance(request, request.Start-s.start, s.requestedAt, now)
	} else {
		s.buffer.reset(request, now)
	}
	previousBitrate := s.getBitrate()
	s.requestedAt, s.start, s.end, s.bitrates = now, request.Start, request.Start+request.Duration, [2]float64{request.Bitrate, s.bitrates[0]}
	if s.getBitrate() < previousBitrate && s.ignoredCount > 0 {
		s.obeysCMSD, s.isAdaptive = s.pacedTime == 0 && !s.ignoresCMSD, true
		s.ignoredCount, s.pacedTime = 0, 0
	}
	return isContiguous
}

// selectSignal keeps the stream below excludedBitrate, unless that is 0.
func (s *stream) selectSignal(request *Request, excludedBitrate float64, defersFilling bool, now time.Time) (signal Signal) {
	minBuffer, isAboveLimit := s.buffer.minBuffer, excludedBitrate > 0 && request.Bitrate >= excludedBitrate
	isFixed := !request.isLadder() || s.pacedTime >= pacingTimeout
	if isAboveLimit {
		if s.ignoredCount++; s.ignoredCount > cmsdRequestCount {
			s.ignoresCMSD, s.obeysCMSD = true, false
		}
	} else if s.getBitrate() < excludedBitrate || excludedBitrate == 0 {
		s.ignoredCount = 0
	}
	if !s.ignoresCMSD {
		signal.MaxBitrate = 0.95 * excludedBitrate
	}
	if excludedBitrate > 0 && !isFixed && (s.ignoresCMSD || request.Buffer >= drainedBuffer && !s.obeysCMSD) {
		buffer, rate := s.buffer.estimateBuffer(request, now), excludedBitrate
		if s.isAdaptive {
			buffer = request.Buffer
		}
		if isAboveLimit {
			rate *= pacingFactor
		}
		if signal.Hold = limitHold(scaleDuration(request.Duration, request.Bitrate/rate), request.Duration, buffer); isAboveLimit {
			s.pacedTime += signal.Hold
		}
	}
	if defersFilling && minBuffer > longBuffer {
		factor := neutralHoldFactor
		if isFixed {
			factor = maxHoldFactor
		}
		signal.Hold = max(signal.Hold, limitHold(scaleDuration(request.Duration, factor), request.Duration, minBuffer))
	}
	s.buffer.recordHold(request, signal.Hold, now)
	if isAboveLimit && !isFixed {
		signal.MaxWindowLength = leavingWindowLength
	}
	return signal
}

// limitHold keeps a hold from emptying the buffer. One that lasts no longer than its segment leaves the
// buffer at the next request unchanged.
func limitHold(hold, segmentDuration, buffer time.Duration) time.Duration {
	if buffer < minHeldBuffer {
		return 0
	}
	return min(hold, maxHold, buffer/(maxSpeed+1), scaleDuration(segmentDuration, maxHoldFactor), max(segmentDuration, buffer-drainedBuffer))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
