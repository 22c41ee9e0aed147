package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
)

// simulateLatencies returns the sorted latencies of Poisson requests that each read from 8 of 12
// equal FIFO servers.
func simulateLatencies(disk Disk, drawBytes func(*rand.Rand) float64, utilization float64, count int) []float64 {
	random, service := rand.New(rand.NewPCG(1, 7)), disk.ComputeService()
	requestRate := utilization * service.Rate() * 12 / 8
	freeAt := make([]float64, 12*service.Channels)
	latencies := make([]float64, count)
	var now float64
	for i := range latencies {
		now += random.ExpFloat64() / requestRate
		for _, server := range random.Perm(12)[:8] {
			channels := freeAt[server*service.Channels:][:service.Channels]
			channel := slices.Index(channels, slices.Min(channels))
			channels[channel] = max(channels[channel], now) + drawServiceTime(disk.Positioning, random) + drawBytes(random)*disk.SecondsPerByte
			latencies[i] = max(latencies[i], channels[channel]-now)
		}
	}
	slices.Sort(latencies)
	return latencies
}

func TestBoundsHoldInMonteCarlo(t *testing.T) {
	for _, service := range []Service{
		newService(1, 0.004, 0.006, 0), newService(1, 0.004, 0.006, 0.01), newService(1, 0.04, 0.06, 0.01),
		newService(8, 0.02, 0.03, 0), newService(8, 0.002, 0.003, 0.01), newService(2, 0.004, 0.006, 0.01),
	} {
		for _, utilization := range []float64{0.3, 0.6, 0.85} {
			latencies := simulateLatencies(Disk{Positioning: service}, func(*rand.Rand) float64 { return 0 }, utilization, 100_000)
			sources := slices.Repeat([]Source{{Service: service, Load: utilization * service.Rate(), Probability: 8.0 / 12}}, 12)
			bounds := ComputeBounds(sources, 1)
			var mean, excess float64
			for _, latency := range latencies {
				mean += latency / float64(len(latencies))
				excess += max(0, latency-video.SegmentSeconds) / float64(len(latencies))
			}
			p99 := latencies[len(latencies)*99/100]
			t.Logf("%+v at %.2f: mean %.3f <= %.3f, p99 %.3f <= %.3f", service, utilization, mean, bounds.MeanStartupSeconds, p99, bounds.P99StartupSeconds)
			assert.LessOrEqual(t, mean, bounds.MeanStartupSeconds)
			assert.LessOrEqual(t, p99, bounds.P99StartupSeconds)
			assert.LessOrEqual(t, excess, bounds.MeanStallSeconds)
			assert.Less(t, bounds.P99StartupSeconds, 4*p99, "the bound is too loose to be useful")
		}
	}
}

func TestBoundsHoldForOperationsOfVaryingSize(t *testing.T) {
	for _, sizes := range [][]float64{{4e6}, {0.3e6, 4e6}, {0.3e6, 1.5e6, 3e6, 4e6, 4e6, 7e6}, append(slices.Repeat([]float64{0.3e6}, 9), 20e6)} {
		for _, hiccupProbability := range []float64{0, 0.01} {
			var samples []sample
			for _, size := range sizes {
				samples = append(samples, sample{bytes: float32(size)})
			}
			disk := fitTransfer(samples)
			disk.Positioning, disk.SecondsPerByte = newService(1, 0.00765, 0.00255, hiccupProbability), hardDisk.SecondsPerByte
			service := disk.ComputeService()
			for _, utilization := range []float64{0.3, 0.85} {
				latencies := simulateLatencies(disk, func(random *rand.Rand) float64 { return sizes[random.IntN(len(sizes))] }, utilization, 40_000)
				bounds := ComputeBounds(slices.Repeat([]Source{{Service: service, Load: utilization * service.Rate(), Probability: 8.0 / 12}}, 12), 1)
				p99 := latencies[len(latencies)*99/100]
				t.Logf("sizes %v at %.2f: p99 %.3f <= %.3f", sizes, utilization, p99, bounds.P99StartupSeconds)
				assert.LessOrEqual(t, p99, bounds.P99StartupSeconds)
				assert.Less(t, bounds.P99StartupSeconds, 4*p99)
			}
		}
	}
}

func TestMeanExcessIsIntegralOfTail(t *testing.T) {
	bound := NewLatencyBound([]Source{
		{newService(1, 0.004, 0.005, 0.01), 60, 1}, {newService(1, 0.01, 0.05, 0), 12, 0.7}, {newService(4, 0.004, 0.005, 0), 100, 0.3},
	})
	for _, from := range []float64{0, 1} {
		const step = 1e-3
		var integral float64
		for x := from + step/2; x < 20; x += step {
			integral += bound.ComputeTail(x) * step
		}
		assert.InEpsilon(t, integral, bound.ComputeMeanExcess(from), 1e-3)
	}
}

func TestOverloadedSourceHasNoBound(t *testing.T) {
	service := newService(1, 0.004, 0.006, 0)
	assert.True(t, ComputeBounds([]Source{{service, 10, 1}, {service, 100, 0.5}}, 10).Overloaded)
	assert.False(t, ComputeBounds([]Source{{service, 0, 1}, {service, 100, 0}}, 10).Overloaded)
}
