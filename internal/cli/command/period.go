package command

import (
	"time"

	"github.com/sovira/vodstore/api"
)

// PeriodFlags are the bounds of an availability period.
type PeriodFlags struct {
	From  time.Time `placeholder:"TIME" help:"Viewers cannot play the video before this time, in RFC 3339 such as 2030-01-31T20:00:00Z."`
	Until time.Time `placeholder:"TIME" help:"Viewers cannot play the video from this time on."`
}

// HasBound reports whether either flag is given.
func (f PeriodFlags) HasBound() bool { return !f.From.IsZero() || !f.Until.IsZero() }

// FormatAvailability returns a text such as "scheduled, from 2030-01-31 21:00:00".
func FormatAvailability(availability *api.Availability) string {
	text := string(availability.State)
	if !availability.From.IsZero() {
		text += ", from " + FormatTime(availability.From)
	}
	if !availability.Until.IsZero() {
		text += ", until " + FormatTime(availability.Until)
	}
	return text
}
