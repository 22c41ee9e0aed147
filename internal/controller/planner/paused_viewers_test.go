package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model"
)

func TestBurstOfDeparturesKeepsItsCapacity(t *testing.T) {
	var viewers pausedViewers
	now := time.Unix(1e9, 0)
	runDepartures := func(perSecond int, duration time.Duration) (pausedCount float64) {
		report := model.Demand{Interval: time.Second, Streams: model.StreamCounts{Active: 2000, NetDepartures: perSecond}}
		for range duration / time.Second {
			now = now.Add(time.Second)
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.sumLoad()
	}
	assert.Zero(t, runDepartures(8, 5*time.Minute))
	runDepartures(8+60, 10*time.Second)
	assert.InDelta(t, 600, runDepartures(8, 90*time.Second), 75)
	assert.InDelta(t, 600, runDepartures(8-60, 10*time.Second), 75, "the traffic lacks those who have just resumed")
	assert.Less(t, runDepartures(8, time.Minute), 50.0)

	runDepartures(8+60, 10*time.Second)
	assert.Zero(t, runDepartures(8, maxViewerPause+time.Minute), "these have left")
	assert.Zero(t, runDepartures(40, 2*maxViewerPause), "a lasting rate becomes the usual one")
}

func TestReserveIsIndependentOfTheLoadMeasuredDuringSilence(t *testing.T) {
	for _, viewerLoadInSilence := range []float64{0, 100} {
		var viewers pausedViewers
		now := time.Unix(1e9, 0)
		runSteps := func(stepCount int, streams model.StreamCounts, viewerLoad float64) (reserve float64) {
			report := model.Demand{Interval: time.Second, Streams: streams}
			for range stepCount {
				now = now.Add(time.Second)
				viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, viewerLoad)
			}
			return viewers.sumLoad()
		}
		runSteps(120, model.StreamCounts{Active: 1000}, 1)
		runSteps(16, model.StreamCounts{Active: 1000}, viewerLoadInSilence)
		runSteps(4, model.StreamCounts{Active: 500, NetDepartures: 250}, viewerLoadInSilence)
		assert.InDelta(t, 1000, runSteps(30, model.StreamCounts{}, viewerLoadInSilence), 50)
		runSteps(4, model.StreamCounts{Active: 500, NetDepartures: -250}, 1)
		assert.Less(t, runSteps(60, model.StreamCounts{Active: 1000}, 1), 50.0, "all viewers have resumed")
	}
}

// A stream counts on each gateway that serves it while its owner is slow or cut off from metadata.
func TestStreamsThatReturnToOneGatewayHaveNotPaused(t *testing.T) {
	var viewers pausedViewers
	now, activeCount := time.Unix(1e9, 0), 2000
	runDepartures := func(perSecond, seconds int) (pausedCount float64) {
		for range seconds {
			now, activeCount = now.Add(time.Second), activeCount-perSecond
			report := model.Demand{Interval: time.Second, Streams: model.StreamCounts{Active: activeCount, NetDepartures: perSecond}}
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.sumLoad()
	}
	runDepartures(0, 200)
	runDepartures(-80, 10)
	runDepartures(0, 40)
	runDepartures(80, 10)
	assert.Less(t, runDepartures(0, 30), 100.0)
	runDepartures(80, 10)
	assert.Greater(t, runDepartures(0, 30), 720.0, "these have paused")
	assert.Zero(t, runDepartures(0, 300))
	runDepartures(-80, 10)
	runDepartures(0, 60)
	runDepartures(80, 10)
	assert.Greater(t, runDepartures(0, 30), 600.0, "viewers who resumed after a long pause have paused again")
}

func TestExitsKeepNoCapacity(t *testing.T) {
	var viewers pausedViewers
	now := time.Unix(1e9, 0)
	runSteps := func(stepCount int, streams model.StreamCounts) (pausedCount float64) {
		report := model.Demand{Interval: time.Second, Streams: streams}
		for range stepCount {
			now = now.Add(time.Second)
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.sumLoad()
	}
	runSteps(300, model.StreamCounts{Active: 1000, NetDepartures: 2, Exits: 2, UncachedActive: 1000, UncachedDepartures: 2})
	assert.InEpsilon(t, 0.002, viewers.departures.getUsualRate(), 0.02)
	runSteps(4, model.StreamCounts{Active: 500, NetDepartures: 250, Exits: 200, UncachedActive: 500, UncachedDepartures: 250})
	assert.InDelta(t, 200, runSteps(30, model.StreamCounts{}), 30, "a fifth may have paused")
	runSteps(10, model.StreamCounts{Active: 1000, UncachedActive: 1000})
	assert.Less(t, viewers.departures.getContinuingRate(), 0.0005, "the next audience has not begun to leave")
}

// The streams reach the gateways only while the CDN refills its cache.
func TestStreamsThatReturnToACDNHaveNotPaused(t *testing.T) {
	for name, test := range map[string]struct {
		earlierVideos []model.VideoDemand
		expectedCount float64
	}{"starts have preceded": {[]model.VideoDemand{{AdmittedRate: 1}}, 0}, "an idle site has taken them over": {nil, 800}} {
		var viewers pausedViewers
		now, activeCount := time.Unix(1e9, 0), 0
		runDepartures := func(perSecond, seconds int) {
			for range seconds {
				now, activeCount = now.Add(time.Second), activeCount-perSecond
				report := model.Demand{Interval: time.Second, Videos: test.earlierVideos, Streams: model.StreamCounts{Active: activeCount, NetDepartures: perSecond}}
				viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
			}
		}
		runDepartures(0, 200)
		runDepartures(-80, 10)
		runDepartures(0, 20)
		runDepartures(80, 10)
		runDepartures(0, 30)
		assert.InDelta(t, test.expectedCount, viewers.sumLoad(), 100, name)
	}
}

func TestGradualRiseOfDeparturesKeepsItsCapacity(t *testing.T) {
	var viewers pausedViewers
	now := time.Unix(1e9, 0)
	runDepartures := func(settledCount, earlyCount int, duration time.Duration) (pausedCount float64) {
		streams := model.StreamCounts{Active: 10000, NetDepartures: settledCount + earlyCount, SettledActive: 10000, SettledDepartures: settledCount}
		report := model.Demand{Interval: time.Second, Streams: streams}
		for range duration / time.Second {
			now = now.Add(time.Second)
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.sumLoad()
	}
	assert.Zero(t, runDepartures(10, 0, 10*time.Minute))
	assert.Zero(t, runDepartures(10, 50, 2*time.Minute), "these follow a surge of starts")
	assert.Zero(t, runDepartures(20, 0, 5*time.Minute), "the admission reserve covers a small rise")
	assert.Zero(t, runDepartures(10, 0, 10*time.Minute))
	assert.GreaterOrEqual(t, runDepartures(10+50, 0, 2*time.Minute), 6000.0)
	assert.GreaterOrEqual(t, runDepartures(10, 0, 2*time.Minute), 6000.0)
	assert.Zero(t, runDepartures(10, 0, maxViewerPause))
	assert.Zero(t, runDepartures(60, 0, 2*maxViewerPause), "a lasting rate becomes the baseline")
}

func TestEarlyExitsOfANewAudienceKeepNoCapacity(t *testing.T) {
	var viewers pausedViewers
	now := time.Unix(1e9, 0)
	runSteps := func(stepCount int, streams model.StreamCounts) (pausedCount float64) {
		report := model.Demand{Interval: time.Second, Streams: streams}
		for range stepCount {
			now = now.Add(time.Second)
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.sumLoad()
	}
	runSteps(16, model.StreamCounts{Active: 2000})
	assert.Zero(t, runSteps(45, model.StreamCounts{Active: 2000, NetDepartures: 35}))
	assert.Greater(t, runSteps(10, model.StreamCounts{Active: 1500, NetDepartures: 35 + 100}), 600.0, "half of the audience has paused")
}
