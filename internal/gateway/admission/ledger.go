package admission

import (
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// ledger holds the starts that a measurement of the load does not reflect: those of the current
// interval, and previousWeight of the previous one.
type ledger struct {
	start             time.Time
	current, previous debits
	previousWeight    float64
}

type debits struct {
	load  float64
	rates map[video.Version]float64 // objects per second
}

// startInterval notes a new measurement, which does not reflect the starts of the last lag.
func (l *ledger) startInterval(now time.Time, lag time.Duration) {
	l.previous, l.previousWeight = l.current, min(1, lag.Seconds()/max(now.Sub(l.start).Seconds(), 1e-3))
	l.start, l.current = now, debits{rates: map[video.Version]float64{}}
}

func (l *ledger) add(version video.Version, rate, cost float64) {
	l.current.load += rate * cost
	if len(l.current.rates) < maxDebitedVideos {
		l.current.rates[version] += rate
	}
}

func (l *ledger) getLoad() float64 { return l.current.load + l.previousWeight*l.previous.load }

func (l *ledger) getRate(version video.Version) float64 {
	return l.current.rates[version] + l.previousWeight*l.previous.rates[version]
}
