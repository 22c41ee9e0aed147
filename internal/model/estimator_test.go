package model

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var sampleClock atomic.Int64

// addSample adds an operation that starts a second after the previous one.
func addSample(estimator *Estimator, seconds float64) {
	estimator.Add(time.Duration(sampleClock.Add(int64(time.Second))), convertToDuration(seconds), 0)
}

func convertToDuration(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

// runServer adds the samples of a server at 70% utilization, and fits once a second.
func runServer(estimator *Estimator, service Service, seconds int, random *rand.Rand) (fitted Service) {
	for range seconds {
		for range int(0.7*service.Rate() + 0.5) {
			addSample(estimator, drawServiceTime(service, random))
		}
		fitted = estimator.Fit(service.Channels).Positioning
	}
	return fitted
}

func TestEstimatorRecoversParameters(t *testing.T) {
	for _, service := range []Service{
		newService(1, 0.004, 0.006, 0), newService(1, 0.004, 0.006, 0.01), newService(8, 0.0002, 0.001, 0.01),
		newService(4, 0.02, 0.08, 0.01), newService(1, 0.02, 0.001, 0.01), newService(2, 0.001, 0.02, 0),
	} {
		var worstShift, worstExpMean float64
		for seed := range uint64(20) {
			random, estimator := rand.New(rand.NewPCG(seed, 2)), new(Estimator)
			for range 4000 {
				addSample(estimator, drawServiceTime(service, random))
			}
			fitted := estimator.Fit(service.Channels).Positioning
			worstShift = max(worstShift, math.Abs(fitted.Shift/service.Shift-1))
			worstExpMean = max(worstExpMean, math.Abs(fitted.ExpMean/service.ExpMean-1))
			assert.InDelta(t, service.HiccupProbability, fitted.HiccupProbability, 0.01, "%+v", service)
		}
		t.Logf("%+v: worst errors: shift %.3f, exponential mean %.3f", service, worstShift, worstExpMean)
		assert.Less(t, worstShift, 0.1, "%+v", service)
		assert.Less(t, worstExpMean, 0.1, "%+v", service)
	}
}

func TestEstimatorFollowsChanges(t *testing.T) {
	base := newService(1, 0.004, 0.006, 0.01)
	for name, change := range map[string]struct {
		before, after Service
		seconds       int
		tolerance     float64
	}{
		"10 times slower": {base, newService(1, 0.04, 0.06, 0.01), 8, 0.5},
		"10 times faster": {newService(1, 0.04, 0.06, 0.01), base, 4, 0.25},
		"2 times slower":  {base, newService(1, 0.008, 0.012, 0.01), 5, 0.25},
		"injection":       {newService(1, 0.0005, 0.001, 0), base, 4, 0.25},
		"same mean":       {base, newService(1, 0.008, 0.002, 0.01), 10, 0.15},
	} {
		for seed := range uint64(10) {
			random, estimator := rand.New(rand.NewPCG(seed, 3)), new(Estimator)
			runServer(estimator, change.before, 60, random)
			fitted := runServer(estimator, change.after, change.seconds, random)
			assert.InEpsilon(t, change.after.Shift+change.after.ExpMean, fitted.Shift+fitted.ExpMean, change.tolerance, "%s, seed %d", name, seed)
			assert.InEpsilon(t, change.after.Shift, fitted.Shift, change.tolerance, "%s, seed %d", name, seed)
		}
	}
}

func TestEstimatorRetainsStationarySamplesAcrossPause(t *testing.T) {
	service := newService(1, 0.004, 0.006, 0.01)
	random, estimator := rand.New(rand.NewPCG(1, 4)), new(Estimator)
	runServer(estimator, service, 700, random)
	addSample(estimator, 60)
	assert.InEpsilon(t, service.Rate(), runServer(estimator, service, 10, random).Rate(), 0.05)
	assert.Equal(t, windowSize, estimator.histogram.total)
	assert.InEpsilon(t, service.Shift+service.ExpMean*math.Ln2, float64(estimator.Quantiles()[50]), 0.05)
}

func TestEstimatorIsStableUnderBurstsOnManyChannels(t *testing.T) {
	service := newService(64, 0.008, 0.012, 0.01)
	random, estimator := rand.New(rand.NewPCG(1, 8)), new(Estimator)
	type operation struct{ start, end float64 }
	var operations []operation
	for burstStart := 0.0; burstStart < 100; burstStart += 2.3 {
		for range service.Channels {
			for start := burstStart; start < burstStart+0.5; start = operations[len(operations)-1].end {
				operations = append(operations, operation{start, start + drawServiceTime(service, random)})
			}
		}
	}
	slices.SortFunc(operations, func(a, b operation) int { return cmp.Compare(a.end, b.end) })
	for second := 1.0; second < 100; second++ {
		for ; len(operations) > 0 && operations[0].end < second; operations = operations[1:] {
			estimator.Add(convertToDuration(operations[0].start), convertToDuration(operations[0].end-operations[0].start), 0)
		}
		require.InEpsilon(t, service.Mean(), estimator.Fit(service.Channels).Positioning.Mean(), 0.15, "second %v", second)
	}
}

func TestEstimatorPreservesMeanOfOtherDistributions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	for name, draw := range map[string]func() float64{
		"constant":  func() float64 { return 0.005 },
		"lognormal": func() float64 { return 0.003 * math.Exp(random.NormFloat64()) },
		"bimodal":   func() float64 { return 0.00002 + 0.008*float64(random.IntN(2)) },
	} {
		var estimator Estimator
		var total float64
		for range 4000 {
			seconds := draw()
			addSample(&estimator, seconds)
			total += seconds
		}
		assert.InEpsilon(t, total/4000, estimator.Fit(1).Positioning.Mean(), 0.01, name)
	}
}

func TestEstimatorAcceptsDegenerateInput(t *testing.T) {
	var estimator Estimator
	require.False(t, estimator.Fit(4).Positioning.IsMeasured())
	require.Nil(t, estimator.Quantiles())
	for _, seconds := range []float64{0, -1, 1e9} {
		addSample(&estimator, seconds)
		rate := estimator.Fit(4).Positioning.Rate()
		assert.True(t, rate > 0 && rate < 1e7, "rate %v after sample %v", rate, seconds)
	}
}

func BenchmarkEstimatorFit(b *testing.B) {
	service, random, estimator := newService(1, 0.004, 0.006, 0.01), rand.New(rand.NewPCG(1, 6)), new(Estimator)
	runServer(estimator, service, 700, random)
	for b.Loop() {
		addSample(estimator, drawServiceTime(service, random))
		estimator.Fit(1)
	}
}
