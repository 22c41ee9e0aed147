package api

import "time"

// Period is the time from From to just before Until. A zero bound is absent.
type Period struct {
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

// RestoringPeriod marks an upload as the restore of an export, which accepts a source that only earlier releases have accepted.
// It keeps the video from playing until its takedowns are in place, and tells a later run that they may not be.
// It has both bounds, because an upload would keep the end of a video that it replaces.
var RestoringPeriod = Period{From: time.Date(2261, time.December, 31, 23, 59, 59, 1, time.UTC), Until: time.Date(2261, time.December, 31, 23, 59, 59, 2, time.UTC)}

// FormatBounds returns the bounds in RFC 3339, or "" for an absent one.
func (p Period) FormatBounds() (from, until string) { return formatBound(p.From), formatBound(p.Until) }

func formatBound(bound time.Time) string {
	if bound.IsZero() {
		return ""
	}
	return bound.UTC().Format(time.RFC3339Nano)
}

// AvailabilityState says whether viewers can play a video now, or why not.
type AvailabilityState string

// The states of a video's availability.
const (
	StateAvailable AvailabilityState = "available"
	StateScheduled AvailabilityState = "scheduled" // before Period.From
	StateExpired   AvailabilityState = "expired"   // from Period.Until
	StateWithdrawn AvailabilityState = "withdrawn" // until it is published, whatever its period
)

// Availability applies to all versions of a video.
type Availability struct {
	Period
	State AvailabilityState `json:"state"`
}
