package shedding

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

const (
	// A buffer up to longBuffer fills at any rate.
	longBuffer = 30 * time.Second
	// A hold lasts at most maxHoldFactor times its segment. One of neutralHoldFactor lowers no player's rung.
	maxHoldFactor, neutralHoldFactor = 1.5, 0.8
	// A player on an excluded rung is paced at pacingFactor times the lowest such bitrate. CMSD allows cmsdFactor times it.
	pacingFactor, cmsdFactor = 0.8, 0.95
	// leavingWindowLength is the number of segments that such a player usually still requests.
	leavingWindowLength = 4
	// Holds for longer than their segments leave drainedBuffer, or take maxDrainedTime from a shorter one.
	drainedBuffer, maxDrainedTime = 20 * time.Second, 4 * time.Second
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
	// seekPeriodEnd is the media time of the last seek plus seekPeriod, or 0.
	seekPeriodEnd time.Duration
	// bitrates are those of the last two requests. An audio track that is also a variant alternates with the video.
	bitrates [2]float64

	// limitFactor multiplies the plan's limit, so that the streams of one rung do not all switch at once.
	limitFactor float64
	// maxBitrate is the limit in force, or 0. windowEnd is the media time up to which the disks have read the present rung.
	maxBitrate float64
	windowEnd  time.Duration
	buffer     bufferBound

	// ignoredCount counts the consecutive requests for an excluded rung, pacedTime sums their holds, and
	// drainedTime what those have taken from the buffer.
	ignoredCount            int
	pacedTime, drainedTime  time.Duration
	ignoresCMSD, isAdaptive bool
	probe                   probe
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
	if request.IsSeek {
		s.seekPeriodEnd = request.Start + seekPeriod
	}
	if !isContiguous || request.Bitrate != s.bitrates[0] && request.Bitrate != s.bitrates[1] {
		s.windowEnd = 0
	}
	previousBitrate := s.getBitrate()
	s.requestedAt, s.start, s.end, s.bitrates = now, request.Start, request.Start+request.Duration, [2]float64{request.Bitrate, s.bitrates[0]}
	if s.getBitrate() < previousBitrate && s.ignoredCount > 0 {
		s.isAdaptive = true
		s.ignoredCount, s.pacedTime, s.drainedTime = 0, 0, 0
	}
	return isContiguous
}

// updateLimit follows the plan once the player would switch near the end of its window. An earlier switch
// would discard what the disks have read, and relieve them no sooner.
func (s *stream) updateLimit(request *Request, plan *model.SheddingPlan) {
	reactionCount := time.Duration(cmsdRequestCount)
	if s.ignoresCMSD || request.Buffer >= drainedBuffer {
		reactionCount = leavingWindowLength
	}
	if !plan.DefersFilling || s.windowEnd-request.Start <= reactionCount*request.Duration {
		s.maxBitrate = s.limitFactor * plan.MaxBitrate
	}
}

// selectSignal keeps the stream below excludedBitrate, unless that is 0.
func (s *stream) selectSignal(request *Request, excludedBitrate float64, defersFilling bool, seekLevel float64, now time.Time) (signal Signal) {
	isFixed := !request.isLadder() || s.pacedTime >= pacingTimeout
	if excludedBitrate > 0 && !isFixed {
		signal = Signal{MaxBitrate: cmsdFactor * excludedBitrate, Hold: s.computePacingHold(request, excludedBitrate)}
		if request.Bitrate >= excludedBitrate && (signal.Hold > 0 || !s.ignoresCMSD) {
			signal.MaxWindowLength = leavingWindowLength
		}
	} else {
		s.ignoredCount = 0
	}
	if buffer, fillLimit := s.buffer.minBuffer, s.computeFillLimit(seekLevel); defersFilling && buffer > fillLimit {
		hold := scaleDuration(request.Duration, neutralHoldFactor)
		if isFixed {
			hold = buffer - fillLimit + request.Duration
		}
		signal.Hold = max(signal.Hold, limitHold(hold, request.Duration, buffer))
	}
	s.buffer.recordHold(request, signal.Hold, now)
	return signal
}

// computePacingHold imitates a link that is too slow for excludedBitrate. Pacing only the excluded rungs
// would make a player return to them every few segments.
func (s *stream) computePacingHold(request *Request, excludedBitrate float64) time.Duration {
	isAboveLimit := request.Bitrate >= excludedBitrate
	if isAboveLimit {
		if s.ignoredCount++; s.ignoredCount > cmsdRequestCount {
			s.ignoresCMSD = true
		}
	} else if s.getBitrate() < excludedBitrate {
		s.ignoredCount = 0
	}
	// A long buffer can afford not to wait for the effect of CMSD.
	if !s.ignoresCMSD && request.Buffer < drainedBuffer {
		return 0
	}
	buffer := s.buffer.likelyBuffer
	if s.isAdaptive && request.Bitrate > request.Bitrates[0] {
		buffer = request.Buffer // At any speed, such a player copes with a slow link.
	}
	if !isAboveLimit {
		hold := scaleDuration(request.Duration, request.Bitrate/excludedBitrate)
		// A hold of 1/maxSpeed of its segment drains no buffer.
		return max(limitHold(hold, request.Duration, buffer), limitHold(min(hold, request.Duration/maxSpeed), request.Duration, request.Buffer))
	}
	hold := limitHold(scaleDuration(request.Duration, request.Bitrate/(pacingFactor*excludedBitrate)), request.Duration, buffer)
	if s.drainedTime < maxDrainedTime {
		hold = max(hold, min(scaleDuration(request.Duration, 1/pacingFactor), maxHold, buffer/(maxSpeed+1)))
	}
	if hold >= min(request.Duration, maxHold) {
		s.pacedTime, s.drainedTime = s.pacedTime+hold, s.drainedTime+max(0, hold-request.Duration)
	} else if !s.isAdaptive {
		return 0 // It would lower no rung.
	}
	return hold
}

// limitHold keeps a hold from emptying the buffer. One that lasts no longer than its segment leaves the
// buffer at the next request unchanged.
func limitHold(hold, segmentDuration, buffer time.Duration) time.Duration {
	return min(hold, maxHold, max(0, buffer)/(maxSpeed+1), scaleDuration(segmentDuration, maxHoldFactor), max(segmentDuration, buffer-drainedBuffer))
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(factor * float64(duration))
}
