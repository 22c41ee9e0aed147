package shedding

import "time"

const (
	// maxSpeed is the highest playback rate that players offer.
	maxSpeed = 2
	// A player is steady, at normal speed and with a full buffer, once its inferred buffer has stayed within
	// steadyTolerance for steadyPeriod.
	steadyPeriod, steadyTolerance = 10 * time.Second, time.Second
)

// bufferBound is a lower bound on a player's buffer. Without CMCD, a player that fills its buffer
// looks like one that plays faster, so the inferred buffer may be too long by any amount.
type bufferBound struct {
	// minBuffer assumes maxSpeed, except while the player was steady. likelyBuffer assumes steadySpeed.
	minBuffer, likelyBuffer time.Duration
	// The inferred buffer has been near periodBuffer since periodStart, when minBuffer was periodMinBuffer.
	periodBuffer, periodMinBuffer time.Duration
	periodStart                   time.Time
	// These are the inferred buffer, minBuffer and the speed when the player was last steady. The speed is 0 before
	// that, and once the inferred buffer has grown further, as it does if the viewer speeds up.
	steadyBuffer, fullBuffer time.Duration
	steadySpeed              float64
}

// advance adds the media time by which request is ahead of the previous one, which arrived at previousAt.
func (b *bufferBound) advance(request *Request, added time.Duration, previousAt, now time.Time) {
	if request.IsReported {
		b.minBuffer, b.likelyBuffer = request.Buffer, request.Buffer
		return
	}
	b.minBuffer += added - maxSpeed*now.Sub(previousAt)
	b.likelyBuffer += added - scaleDuration(now.Sub(previousAt), b.steadySpeed)
	if gain, period := request.Buffer-b.periodBuffer, now.Sub(b.periodStart); gain.Abs() > steadyTolerance {
		b.restartPeriod(request, now)
	} else if period >= steadyPeriod {
		b.minBuffer = min(max(b.minBuffer, b.periodMinBuffer, b.fullBuffer), request.Buffer)
		b.steadyBuffer, b.fullBuffer, b.likelyBuffer, b.steadySpeed = request.Buffer, b.minBuffer, b.minBuffer, 1+max(0, gain.Seconds()/period.Seconds())
		b.restartPeriod(request, now)
	}
	if request.Buffer > b.steadyBuffer+2*steadyTolerance {
		b.steadySpeed = 0
	}
	if b.steadySpeed == 0 {
		b.likelyBuffer = b.minBuffer
	}
	b.likelyBuffer = min(max(b.likelyBuffer, b.minBuffer), request.Buffer)
}

// reset takes the buffer for empty, as after a seek.
func (b *bufferBound) reset(request *Request, now time.Time) {
	b.minBuffer, b.likelyBuffer = 0, 0
	b.restartPeriod(request, now)
}

func (b *bufferBound) restartPeriod(request *Request, now time.Time) {
	b.periodBuffer, b.periodMinBuffer, b.periodStart = request.Buffer, b.minBuffer, now
}

func (b *bufferBound) recordHold(request *Request, hold time.Duration, now time.Time) {
	if hold > request.Duration*85/100 {
		b.restartPeriod(request, now.Add(hold)) // The hold would make any player look steady.
	}
}
