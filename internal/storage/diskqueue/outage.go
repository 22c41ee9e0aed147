package diskqueue

import "time"

const (
	// An access that takes minOutageTime longer than expected has met a hung disk or a paused process.
	minOutageTime = time.Second
	// Outages with less than minOutageInterval between them are part of the disk's service time.
	minOutageInterval = time.Minute
)

// outageDetector keeps an isolated outage out of the service model. On a disk with few reads, one
// such sample would multiply the mean until hundreds of others had followed (journal/disk-health.md).
type outageDetector struct {
	endedAt    time.Duration // of the last outage; 0 before the first
	isIsolated bool
}

// addAccess reports whether an access was delayed by an isolated outage.
func (o *outageDetector) addAccess(startedAt, duration, expected time.Duration) bool {
	if duration < expected+minOutageTime {
		return false
	}
	if startedAt >= o.endedAt { // Otherwise it has met the same outage on another channel.
		o.isIsolated = o.endedAt == 0 || startedAt-o.endedAt >= minOutageInterval
		o.endedAt = startedAt + duration
	}
	return o.isIsolated
}
