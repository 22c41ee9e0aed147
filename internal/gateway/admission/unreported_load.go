package admission

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// unreportedLoad holds the starts that a measurement of the load does not reflect: those of the
// current interval, and previousWeight of the previous one.
type unreportedLoad struct {
	start             time.Time
	current, previous debits
	previousWeight    float64
}

type debits struct {
	load  float64
	rates map[video.Version]float64 // objects per second
	// heldCounts are the starts that did not fit at once.
	heldCounts map[video.Version]int
}

// startInterval notes a new measurement, which does not reflect the starts of the last lag.
func (u *unreportedLoad) startInterval(now time.Time, lag time.Duration) {
	u.previous, u.previousWeight = u.current, min(1, lag.Seconds()/max(now.Sub(u.start).Seconds(), 1e-3))
	u.start, u.current = now, debits{rates: map[video.Version]float64{}, heldCounts: map[video.Version]int{}}
}

func (u *unreportedLoad) add(version video.Version, rate, cost float64) {
	u.current.load += rate * cost
	if len(u.current.rates) < maxDebitedVideos {
		u.current.rates[version] += rate
	}
}

func (u *unreportedLoad) addHold(version video.Version) {
	if len(u.current.heldCounts) < maxDebitedVideos || u.current.heldCounts[version] > 0 {
		u.current.heldCounts[version]++
	}
}

func (u *unreportedLoad) countHolds(version video.Version) int {
	return u.current.heldCounts[version] + u.previous.heldCounts[version]
}

func (u *unreportedLoad) getLoad() float64 { return u.current.load + u.previousWeight*u.previous.load }

func (u *unreportedLoad) getRate(version video.Version) float64 {
	return u.current.rates[version] + u.previousWeight*u.previous.rates[version]
}
