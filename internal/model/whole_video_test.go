package model

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

// wholeVideoSystem is the setting of Al-Abbasi and Aggarwal for one video on equal FIFO servers: a
// playback queues the reads of all its segments at once. It is a reference for the paced bounds,
// and no policy schedules this way.
type wholeVideoSystem struct {
	service                   Service
	serverCount, segmentCount float64
	playbackRate, startupTime float64 // playbacks per second, and seconds until the first segment is due
}

const readsPerSegment = 8

// computeStallFactor returns H(t), a bound on E[exp(t*lateness)] of one server's fragments.
func (s wholeVideoSystem) computeStallFactor(t float64) float64 {
	arrivalRate, mgf := s.playbackRate*readsPerSegment/s.serverCount, math.Exp(s.service.ComputeLogMGF(t))
	utilization := arrivalRate * s.segmentCount * s.service.Mean()
	// The Pollaczek-Khinchine formula for the wait behind other playbacks.
	waitMGF := (1 - utilization) * t / (t - arrivalRate*(math.Pow(mgf, s.segmentCount)-1))
	ratio := mgf * math.Exp(-t*video.SegmentSeconds)
	return waitMGF * mgf * math.Exp(-t*s.startupTime) * (1 - math.Pow(ratio, s.segmentCount)) / (1 - ratio)
}

func TestWholeVideoReferenceVector(t *testing.T) {
	system := wholeVideoSystem{
		service: Service{Channels: 1, Shift: 0.01, ExpMean: 1.0 / 20}, serverCount: 12, segmentCount: 150, playbackRate: 0.1, startupTime: 2,
	}
	const decayRate = 0.02
	factor := system.computeStallFactor(decayRate)
	meanStall := math.Log1p(readsPerSegment*factor) / decayRate
	assert.InEpsilon(t, 14.83416, factor, 1e-6)
	assert.InEpsilon(t, 239.2383, meanStall, 1e-6)
	assert.InEpsilon(t, 0.03981045, math.Exp(-decayRate*400)*readsPerSegment*factor, 1e-6, "P(stall >= 400 s)")

	// The same reads, one segment at a time.
	probability := readsPerSegment / system.serverCount
	source := Source{Service: system.service, Load: system.playbackRate * system.segmentCount * probability, Probability: probability}
	paced := ComputeBounds(slices.Repeat([]Source{source}, int(system.serverCount)), int(system.segmentCount))
	assert.False(t, paced.Overloaded)
	assert.Less(t, paced.MeanStallSeconds, meanStall/1000)
}
