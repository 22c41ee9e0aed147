package planner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model"
)

// lendingAudience is a fluid audience on a cluster whose admission limit is a load of 1.
type lendingAudience struct {
	lending
	load, admittedLoad float64
	// retryFraction of the refused starts is offered again.
	retryFraction, retriedLoad float64
}

// run returns the fraction of the demand that was not admitted.
func (a *lendingAudience) run(seconds int, demand, usefulFraction float64) float64 {
	const sessionSeconds, maxViewerCount = 200, 2000
	var totalLoad float64
	for range seconds {
		offered := demand/sessionSeconds + a.retriedLoad
		present := totals{presentLoad: a.load, viewerCount: maxViewerCount * a.load, offeredLoad: offered, attemptRate: maxViewerCount * offered, startRate: maxViewerCount * a.admittedLoad}
		a.admittedLoad = min(offered, a.lendHeadroom(max(0, 1-a.load), &present, usefulFraction, 1)/model.PlanSeconds)
		a.load, a.retriedLoad = a.load*(1-1.0/sessionSeconds)+a.admittedLoad, a.retryFraction*(offered-a.admittedLoad)
		totalLoad += a.admittedLoad
	}
	return 1 - totalLoad*sessionSeconds/demand/float64(seconds)
}

func TestNothingIsLentWithoutAnOverload(t *testing.T) {
	var audience lendingAudience
	require.InDelta(t, 0, audience.run(3600, 0.95, 1), 1e-9)
	audience.run(20, 3, 1)
	require.Zero(t, audience.share, "after a short surge")
}

func TestLentShareFollowsTheUsefulCopiesAndTheExcessDemand(t *testing.T) {
	for _, test := range []struct{ demand, usefulFraction, expectedLoad float64 }{{3, 1, 0.5}, {3, 0.2, 0.9}, {3, 0, 1}, {1.2, 1, 0.8}} {
		audience := lendingAudience{lending: lending{overloadSeconds: 3600}, load: 1}
		audience.run(3000, test.demand, test.usefulFraction)
		require.InDelta(t, test.expectedLoad, audience.load, 0.04, "%+v", test)
	}
}

func TestNewPlannerLendsOnlyTheExcessOfAnAudienceThatItFinds(t *testing.T) {
	audience := lendingAudience{lending: lending{overloadSeconds: 600}, load: 1, admittedLoad: 0.005}
	audience.run(100, 1.2, 1)
	require.InDelta(t, 0.2, audience.share, 0.04)
}

func TestSomeStartsAreAdmittedWhileTheLoadFalls(t *testing.T) {
	var audience lendingAudience
	audience.run(1000, 2, 0)
	audience.run(30, 2, 1)
	require.InDelta(t, 0.85, audience.run(60, 2, 1), 0.05)
}

func TestLendingEndsWithTheOverloadDespiteRetries(t *testing.T) {
	for retryFraction, recoverySeconds := range map[float64]int{0: 300, 0.9: 1200} {
		audience := lendingAudience{retryFraction: retryFraction}
		audience.run(700, 3, 1)
		require.Greater(t, audience.share, 0.4)
		audience.run(recoverySeconds, 0.8, 1)
		require.InDelta(t, 0, audience.run(600, 0.8, 1), 1e-3, "retry_fraction=%v", retryFraction)
	}
}

func TestRetriesProlongAShortOverloadByAtMostItsLength(t *testing.T) {
	audience := lendingAudience{retryFraction: 0.9}
	audience.run(2000, 0.75, 1)
	audience.run(80, 4, 1)
	require.Greater(t, audience.share, 0.3)
	require.LessOrEqual(t, audience.leaseSeconds, 80.0, "the lease alone ends the lending if the attempts do not subside")
	audience.run(150, 0.75, 1)
	require.Less(t, audience.share, 0.01)
}

func TestIdleHoursResetThePaybackTime(t *testing.T) {
	var audience lendingAudience
	audience.run(4*3600, 2, 0)
	require.InEpsilon(t, paybackFactor*4*3600, audience.getPaybackSeconds(), 0.05)
	audience.run(12*3600, 0.5, 0)
	require.Zero(t, audience.overloadSeconds)
}

func TestLendingDoesNotProlongTheRefusalsAfterASurge(t *testing.T) {
	countRefusingSeconds := func(surgeSeconds int, retryFraction, usefulFraction float64) (lastSecond int) {
		audience := lendingAudience{retryFraction: retryFraction}
		audience.run(2000, 0.75, usefulFraction)
		audience.run(surgeSeconds, 4, usefulFraction)
		for second := range 2000 {
			if audience.run(1, 0.75, usefulFraction) > 0.1 || audience.retriedLoad > 0 {
				lastSecond = second
			}
		}
		return lastSecond
	}
	for _, surgeSeconds := range []int{50, 80, 200, 700} {
		for _, retryFraction := range []float64{0, 0.7, 0.9, 0.95} {
			withLending, withoutLending := countRefusingSeconds(surgeSeconds, retryFraction, 1), countRefusingSeconds(surgeSeconds, retryFraction, 0)
			require.LessOrEqual(t, withLending, withoutLending+20, "surge_seconds=%d retry_fraction=%v", surgeSeconds, retryFraction)
		}
	}
}
