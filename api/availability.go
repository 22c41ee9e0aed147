package api

import "time"

// Period is the time from From to just before Until. A zero bound is absent.
type Period struct {
	From  time.Time `json:"from,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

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
