package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

func drawServiceTime(service Service, random *rand.Rand) float64 {
	seconds := service.Shift + service.ExpMean*random.ExpFloat64()
	if random.Float64() < service.HiccupProbability {
		seconds += service.Hiccup
	}
	return seconds
}

func newService(channels int, shift, expMean, hiccupProbability float64) Service {
	return Service{Channels: channels, Shift: shift, ExpMean: expMean, HiccupProbability: hiccupProbability, Hiccup: 0.4}
}

func TestReferenceVectors(t *testing.T) {
	for _, vector := range []struct {
		service                                       Service
		load, utilization, decayRate, tail, capacity3 float64
	}{
		{newService(1, 0, 0.01, 0), 80, 0.8, 20, 5.310443e-18, 97},
		{newService(1, 0.004, 0.005, 0), 100, 0.9, 17.18611, 1.384229e-15, 109.1522},
		{newService(1, 0.004, 0.005, 0.01), 50, 0.65, 4.191486, 2.479035e-4, 58.45287},
		{newService(1, 0.01, 0.05, 0.01), 12, 0.768, 3.428134, 1.353607e-3, 12.47784},
		{newService(4, 0.004, 0.005, 0.01), 280, 0.91, 4.904184, 6.100177e-5, 291.1989},
	} {
		assert.InEpsilon(t, vector.utilization, vector.load/vector.service.Rate(), 1e-6)
		assert.InEpsilon(t, vector.decayRate, vector.service.ComputeDecayRate(vector.load), 1e-6)
		assert.InEpsilon(t, vector.capacity3, vector.service.ComputeEffectiveCapacity(3), 1e-6)
		assert.InEpsilon(t, vector.tail, LatencyBound{newExponentialTail(vector.service, vector.load, 1)}.ComputeTail(2), 1e-6)
	}
}

func TestDecayRateInvertsEffectiveCapacity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawSeconds := func() float64 { return math.Pow(10, -6+5*random.Float64()) }
	for range 2000 {
		service := newService(1<<random.IntN(8), drawSeconds(), drawSeconds(), 0.01*float64(random.IntN(2)))
		load := service.Rate() * (0.05 + 0.949*random.Float64())
		decayRate := service.ComputeDecayRate(load)
		assert.Greater(t, service.ComputeEffectiveCapacity(decayRate*0.999), load, "%+v", service)
		assert.Less(t, service.ComputeEffectiveCapacity(decayRate*1.001), load, "%+v", service)
		assert.Zero(t, service.ComputeDecayRate(service.Rate()))
	}
}
