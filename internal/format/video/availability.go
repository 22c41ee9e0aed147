package video

import (
	"cmp"
	"fmt"
	"time"
)

// maxPeriodYear keeps a bound within the Unix nanoseconds of an int64.
const minPeriodYear, maxPeriodYear = 1971, 2261

// Period is the time from From to just before Until. A zero bound is absent.
type Period struct {
	From, Until time.Time `cbor:",omitzero"`
}

// ParsePeriod takes bounds in RFC 3339, or "".
func ParsePeriod(from, until string) (period Period, err error) {
	for _, bound := range []struct {
		name, text string
		value      *time.Time
	}{{"from", from, &period.From}, {"until", until, &period.Until}} {
		if bound.text == "" {
			continue
		}
		value, err := time.Parse(time.RFC3339, bound.text)
		if err != nil {
			return Period{}, fmt.Errorf("the period's bound %q is %.40q, expected an RFC 3339 time such as 2030-01-31T20:00:00Z", bound.name, bound.text)
		} else if *bound.value = value.UTC(); value.UTC().Year() < minPeriodYear || value.UTC().Year() > maxPeriodYear {
			return Period{}, fmt.Errorf("the period's bound %q is %s, expected a year from %d to %d", bound.name, bound.text, minPeriodYear, maxPeriodYear)
		}
	}
	if !period.Until.IsZero() && !period.Until.After(period.From) {
		return Period{}, fmt.Errorf("the period is from %s until %s, expected an end after its start", from, until)
	}
	return period, nil
}

// ErrEmptyPeriod refuses a bound that is on the wrong side of the video's other one.
var ErrEmptyPeriod = fmt.Errorf("%w: the period would be empty", ErrPreconditionFailed)

// ReplaceBounds returns p with the bounds that named has.
func (p Period) ReplaceBounds(named Period) (Period, error) {
	if !named.From.IsZero() {
		p.From = named.From
	}
	if !named.Until.IsZero() {
		p.Until = named.Until
	}
	if !p.Until.IsZero() && !p.Until.After(p.From) {
		return p, fmt.Errorf("%w: from %s until %s; name both bounds, because an upload keeps the other one", ErrEmptyPeriod, p.From.Format(time.RFC3339), p.Until.Format(time.RFC3339))
	}
	return p, nil
}

// Availability says when viewers may play any version of a video. The zero value always allows it.
type Availability struct {
	Period
	// IsWithdrawn overrides the period. No upload resets it.
	IsWithdrawn bool `cbor:",omitempty"`
}

// Equal reports whether both allow the same times for the same reasons.
func (a Availability) Equal(other Availability) bool {
	return a.IsWithdrawn == other.IsWithdrawn && a.From.Equal(other.From) && a.Until.Equal(other.Until)
}

// IsZero reports whether a always allows playback.
func (a Availability) IsZero() bool { return a.Equal(Availability{}) }

// Allows reports whether viewers may play at now.
func (a Availability) Allows(now time.Time) bool {
	return !a.IsWithdrawn && !now.Before(a.From) && (a.Until.IsZero() || now.Before(a.Until))
}

// Restricts reports whether a forbids any time that previous allows.
func (a Availability) Restricts(previous Availability) bool {
	endsEarlier := !a.Until.IsZero() && (previous.Until.IsZero() || a.Until.Before(previous.Until))
	return !previous.IsWithdrawn && cmp.Or(a.IsWithdrawn, a.From.After(previous.From), endsEarlier)
}

// Intersect returns the availability that allows only what both do.
func (a Availability) Intersect(other Availability) Availability {
	if a.IsWithdrawn = a.IsWithdrawn || other.IsWithdrawn; other.From.After(a.From) {
		a.From = other.From
	}
	if !other.Until.IsZero() && (a.Until.IsZero() || other.Until.Before(a.Until)) {
		a.Until = other.Until
	}
	return a
}

// Publish ends a withdrawal, and removes the bounds that exclude now.
func (a *Availability) Publish(now time.Time) {
	if a.IsWithdrawn = false; now.Before(a.From) {
		a.From = time.Time{}
	}
	if !now.Before(a.Until) {
		a.Until = time.Time{}
	}
}
