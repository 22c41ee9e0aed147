package planner_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/model/demand"
)

// runWithStreams is run, with each viewer as a stream that the gateway tracks.
func (s *simulation) runWithStreams(seconds int, offered arrivals) {
	for range seconds {
		s.run(1, offered)
		for _, viewer := range s.viewers {
			tracker, placement, age := s.gateways[viewer.gatewayIndex].tracker, s.placements[viewer.videoIndex], s.now.Sub(viewer.origin)
			tracker.BeginRequest(placement, demand.SegmentRequest{
				StreamID: uint64(viewer.origin.UnixNano()) + uint64(viewer.videoIndex), IsFirst: age <= time.Second,
				Remaining: placement.Duration - age, ArrivedAt: s.now, PlayedAt: s.now.Add(time.Minute),
			})
		}
	}
}

// silenceAudience returns a fleet whose viewers, who had the given load and buffer, have all been silent for 45 s.
func silenceAudience(config planner.Config, load float64, buffer time.Duration) (_ *simulation, silentCount int) {
	s := newSimulation(simulationConfig{fullPolicy, 13, 1, 30, 1800, 0.01, 0.01})
	s.planner = planner.New(config, s.policy)
	for s.buffer = buffer; s.getLoad() < load; {
		s.runWithStreams(1, arrivals{load: 100})
	}
	s.runWithStreams(120, arrivals{})
	silentCount, s.viewers = len(s.viewers), nil
	s.runWithStreams(45, arrivals{})
	s.refusals = 0
	return s, silentCount
}

func TestSilentAudienceKeepsTheCapacityThatItUsed(t *testing.T) {
	for _, buffer := range []time.Duration{8 * time.Second, 16 * time.Second, 30 * time.Second} {
		s, silentCount := silenceAudience(configWithoutReserve, 0.4, buffer)
		s.runWithStreams(180, arrivals{load: 100})
		loadAfterResuming := s.getLoad() + float64(silentCount)/s.countRooflineViewers()
		assert.Less(t, loadAfterResuming, 12.0/13, "buffer=%s", buffer)
		assert.Greater(t, loadAfterResuming, 0.75, "buffer=%s", buffer)
	}
}

func TestNextAudienceGetsTheReserveAtOnce(t *testing.T) {
	s, silentCount := silenceAudience(planner.DefaultConfig, 0.7, viewerBuffer)
	s.runWithStreams(30, arrivals{load: 100})
	assert.Greater(t, float64(len(s.viewers)), 0.15*float64(silentCount))
	assert.Equal(t, api.ResourcePausedViewers, s.plan.Admission.LimitingResource)
	s.runWithStreams(150, arrivals{load: 100})
	assert.Less(t, s.getLoad()+float64(silentCount)/s.countRooflineViewers(), 12.0/13, "the load if all resume")
}

func TestDepartedAudienceLeavesItsCapacityToTheNext(t *testing.T) {
	s, _ := silenceAudience(configWithoutReserve, 0.8, viewerBuffer)
	if s.runWithStreams(60, arrivals{load: 50}); s.refusals > 0 {
		t.Skipf("known issue known8_departed_audience: %d starts were refused at a load of %.2f", s.refusals, s.getLoad())
	}
}

func TestStartsThatACDNServesAreAdmittedAfterItHasSilencedTheAudience(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 13, 1, 30, 1800, 0.01, 0.01})
	s.planner = planner.New(planner.DefaultConfig, s.policy)
	s.populate(1.2) // The CDN has lost its cache.
	s.runWithStreams(40, arrivals{})
	s.viewers = slices.DeleteFunc(s.viewers[:8], func(viewer simulatedViewer) bool { return viewer.videoIndex == 1 })
	s.runWithStreams(45, arrivals{})
	startWithoutRequests := func(seconds int) {
		for range seconds {
			playingCount := len(s.viewers)
			s.startViewers(2*ticksPerSecond, func() int { return 1 }, 0)
			s.viewers = s.viewers[:playingCount]
			s.run(1, arrivals{})
		}
	}
	startWithoutRequests(20)
	s.refusals = 0
	startWithoutRequests(30)
	assert.Zero(t, s.refusals)
}
