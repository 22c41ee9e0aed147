package admission

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/demand"
)

const (
	// minWaitingViewers is the least number of stalled viewers that makes an outage.
	minWaitingViewers = 16
	// Starts wait too. They are subtracted with this time constant, in samples.
	startTimeConstant = 100
	// From an outage's end, the limit on windows rises from firstWindowLength by one segment in each windowGrowthInterval,
	// and ends at lastWindowLength. Shorter windows would cost more than the admission reserve (journal/outage-admission.md).
	firstWindowLength, lastWindowLength = 9, 16
	windowGrowthInterval                = 12 * time.Second
)

// recovery shortens windows after an outage. All viewers then need a window at once, and the last one stalls
// until the disks have read them all. The windows must grow slowly, since each must outlast the reading of all the next ones.
type recovery struct {
	// startedRate is the objects per second of the recently admitted viewers.
	startedRate float64
	// stalledAt is the last time at which more viewers were stalled than playing.
	stalledAt time.Time
}

// addSample returns the most segments that a new window may have, or 0 without a limit.
func (r *recovery) addSample(rates demand.RequestRates, now time.Time) int {
	r.startedRate -= r.startedRate / startTimeConstant
	// A viewer who is starting counts in Committed twice: as admitted, and as waiting. The third covers the decay.
	if stalledRate := rates.Committed - rates.Playing - 3*r.startedRate; stalledRate > max(rates.Playing, minWaitingViewers/video.SegmentSeconds) {
		r.stalledAt = now
	}
	if age := now.Sub(r.stalledAt); age < (lastWindowLength-firstWindowLength+1)*windowGrowthInterval {
		return firstWindowLength + int(age/windowGrowthInterval)
	}
	return 0
}

// areMostStalled reports what the last samples showed. It precedes the servers' backlogs and the first late delivery.
func (r *recovery) areMostStalled(now time.Time) bool { return now.Sub(r.stalledAt) < time.Second }

// LimitWindowLength lowers the most segments that a new window may have, after an outage. 0 means no limit.
func (c *Controller) LimitWindowLength(maxLength int) int {
	if limit := int(c.maxWindowLength.Load()); limit > 0 && (maxLength == 0 || limit < maxLength) {
		return limit
	}
	return maxLength
}
