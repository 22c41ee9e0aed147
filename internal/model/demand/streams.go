package demand

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	maxStreams = 1 << 18
	// A stream has departed after departureTimeout without a request. A stalled player repeats its request sooner.
	departureTimeout = 16 * time.Second
	// A stream is active once its requests span minActiveSpan, which excludes the single misses of a CDN,
	// and from the age activationDelay. One that changes its gateway is thus counted by both at the same time.
	minActiveSpan, activationDelay = 2 * video.SegmentDuration, departureTimeout - video.SegmentDuration
	// A stream is settled from settlingTime after its start until the last 1/creditsDivisor of its video.
	settlingTime, creditsDivisor = time.Minute, 12
)

// streamSet holds the streams with a recent request, by their IDs.
type streamSet map[uint64]*streamActivity

type streamActivity struct {
	firstRequestAt, lastRequestAt      time.Time
	isResumed, isActive, hasReachedEnd bool
	isSettled                          bool
	missRatio                          float64 // of its video, at its last request
}

func (s streamSet) recordRequest(request SegmentRequest, duration time.Duration, playing model.Traffic) {
	stream := s[request.StreamID]
	if stream == nil {
		if len(s) == maxStreams {
			return
		}
		stream = &streamActivity{firstRequestAt: request.ArrivedAt, isResumed: !request.IsFirst}
		s[request.StreamID] = stream
	}
	stream.lastRequestAt, stream.hasReachedEnd = request.ArrivedAt, request.Remaining < 2*video.SegmentDuration
	stream.isSettled = (stream.isResumed || request.ArrivedAt.Sub(stream.firstRequestAt) >= settlingTime) && request.Remaining >= duration/creditsDivisor
	const prior = 0.01 // A video without traffic counts as uncached.
	stream.missRatio = float64(min(1, (max(0, playing.Misses)+prior)/(max(0, playing.Requests)+prior)))
}

// takeCounts returns the changes since its previous call.
func (s streamSet) takeCounts(now time.Time) (counts model.StreamCounts) {
	for id, stream := range s {
		if now.Sub(stream.lastRequestAt) > departureTimeout {
			if delete(s, id); stream.isActive && !stream.hasReachedEnd {
				counts.NetDepartures++
				counts.UncachedDepartures += stream.missRatio
				if stream.isSettled {
					counts.SettledDepartures++
				}
			}
			continue
		}
		if !stream.isActive && now.Sub(stream.firstRequestAt) > activationDelay && stream.lastRequestAt.Sub(stream.firstRequestAt) >= minActiveSpan {
			if stream.isActive = true; stream.isResumed {
				counts.NetDepartures--
				counts.UncachedDepartures -= stream.missRatio
			}
		}
		if stream.isActive {
			counts.Active++
			counts.UncachedActive += stream.missRatio
			if stream.isSettled {
				counts.SettledActive++
			}
		}
	}
	return counts
}
