package shedding

import "time"

const (
	// maxSpeed is the highest playback rate that players offer.
	maxSpeed = 2
	// A player is steady, at normal speed and with a full buffer, once its inferred buffer has stayed within
	// steadyTolerance for steadyPeriod. That speed is assumed for up to speedLifetime without a hold.
	steadyPeriod, steadyTolerance, speedLifetime = 10 * time.Second, time.Second, 20 * time.Second
	// maxSteadySpeed is the highest speed that passes for normal.
	maxSteadySpeed = 1 + float64(steadyTolerance)/float64(steadyPeriod)
)

// bufferBound is a lower bound on a player's buffer. Without CMCD, a player that fills its buffer
// looks like one that plays faster, so the inferred buffer may be too long by any amount.
type bufferBound struct {
	// minBuffer assumes maxSpeed, except while the player was steady. fullBuffer is its value at that time.
	minBuffer, fullBuffer time.Duration
	// The inferred buffer has been near steadyBuffer since steadySince, when minBuffer was steadyMinBuffer.
	steadyBuffer, steadyMinBuffer time.Duration
	steadySince                   time.Time
	// heldTime sums the holds since the player was last steady, at steadyAt.
	steadyAt time.Time
	heldTime time.Duration
}

// advance adds the media time by which request is ahead of the previous one, which arrived at previousAt.
func (b *bufferBound) advance(request *Request, added time.Duration, previousAt, now time.Time) {
	if b.minBuffer += added - maxSpeed*now.Sub(previousAt); request.IsReported {
		b.minBuffer = request.Buffer
	} else if (request.Buffer - b.steadyBuffer).Abs() > steadyTolerance {
		b.restartPeriod(request, now)
	} else if now.Sub(b.steadySince) >= steadyPeriod {
		b.minBuffer = min(max(b.minBuffer, b.steadyMinBuffer, b.fullBuffer), request.Buffer)
		b.fullBuffer, b.steadyAt, b.heldTime = b.minBuffer, now, 0
		b.restartPeriod(request, now)
	}
}

// reset takes the buffer for empty, as after a seek.
func (b *bufferBound) reset(request *Request, now time.Time) {
	b.minBuffer, b.heldTime = 0, 0
	b.restartPeriod(request, now)
}

func (b *bufferBound) restartPeriod(request *Request, now time.Time) {
	b.steadyBuffer, b.steadyMinBuffer, b.steadySince = request.Buffer, b.minBuffer, now
}

func (b *bufferBound) recordHold(request *Request, hold time.Duration, now time.Time) {
	if b.heldTime += hold; hold > request.Duration*85/100 {
		b.restartPeriod(request, now.Add(hold)) // The hold would make any player look steady.
	}
}

// estimateBuffer is minBuffer for a player that keeps the normal speed which it had before its holds.
func (b *bufferBound) estimateBuffer(request *Request, now time.Time) time.Duration {
	if sinceSteady := now.Sub(b.steadyAt); !request.IsReported && sinceSteady-b.heldTime < speedLifetime {
		return min(b.minBuffer+scaleDuration(sinceSteady, maxSpeed-maxSteadySpeed), request.Buffer)
	}
	return b.minBuffer
}
