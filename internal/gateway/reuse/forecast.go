// Package reuse forecasts when an object will be requested again, from the viewers that approach it
// and from its popularity. Caches evict the object with the longest wait
// (journal/cooperative-cache.md). The package does no I/O.
package reuse

import "time"

const (
	// UnknownWait is the wait of an object that has been requested only once.
	UnknownWait = time.Hour
	// A viewer that is later than followerTimeout has left.
	followerTimeout = 4 * time.Second
)

// Forecast describes the future requests for an object. A zero field is unknown.
type Forecast struct {
	// Follower is the time until the nearest viewer reaches the object.
	Follower time.Duration
	// Interval is the mean time between the requests that no viewer's position announces.
	Interval time.Duration
}

// GetWait returns the expected time until the next request, when the forecast is age old.
func (f Forecast) GetWait(age time.Duration) time.Duration {
	wait := UnknownWait + age
	if f.Interval > 0 {
		wait = f.Interval + max(0, age-2*f.Interval)/2 // Arrivals are memoryless, but popularity fades.
	}
	if f.Follower > 0 && age < f.Follower+followerTimeout {
		return min(wait, f.Follower*3/2) // The viewer may leave or seek first.
	}
	return wait
}
