package planner_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// Prices take most of a step's time, and affect neither admission nor proposals.
const fullPolicy, modelPolicy = "full,no-prices", "model,no-prices"

func TestAdmissionReservesForWorstPause(t *testing.T) {
	for name, test := range map[string]struct {
		config      simulationConfig
		minimumLoad float64
	}{
		"one gateway":   {simulationConfig{fullPolicy, 24, 1, 40, 150, 0.01, 0.01}, 0.91},
		"many gateways": {simulationConfig{fullPolicy, 24, 64, 40, 150, 0.01, 0.01}, 0.91},
		"films":         {simulationConfig{fullPolicy, 24, 4, 40, 1800, 0.01, 0.02}, 0.88},
		"12 servers":    {simulationConfig{fullPolicy, 12, 2, 20, 150, 0.005, 0.02}, 0.6},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(test.config)
			// The roofline's number of viewers arrives in every 20 s.
			s.run(60, arrivals{load: s.placements[1].Duration.Seconds() / 20})
			worst := s.computeWorstPause()
			t.Logf("load %.3f, utilization after the worst pause %.3f", s.getLoad(), worst)
			assert.Greater(t, s.getLoad(), test.minimumLoad)
			// P4 allows 1%, and the buffers absorb a small excess until the playbacks end.
			assert.Less(t, worst, 1.005+0.5*viewerBuffer.Seconds()/s.placements[1].Duration.Seconds())
		})
	}
}

func TestAdmissionDoesNotRefuseBelowLimit(t *testing.T) {
	for _, config := range []simulationConfig{
		{fullPolicy, 36, 1, 60, 150, 0.007, 0.014}, {fullPolicy, 36, 64, 60, 150, 0.007, 0.014}, {fullPolicy, 36, 4, 60, 8, 0.007, 0.014},
	} {
		t.Run(fmt.Sprint(config), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(config)
			s.populate(0.88)
			s.run(20, arrivals{load: 0.88})
			s.refusals = 0
			s.run(60, arrivals{load: 0.88})
			assert.Zero(t, s.refusals)
		})
	}
}

func TestAdmissionRecoversWhenViewersLeave(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 24, 2, 40, 150, 0.02, 0.02})
	s.populate(1.2)
	s.run(20, arrivals{load: 2})
	require.Positive(t, s.refusals)
	s.viewers = s.viewers[:len(s.viewers)/2]
	s.run(6, arrivals{})
	s.refusals = 0
	s.run(10, arrivals{load: 2})
	assert.Zero(t, s.refusals)
}

func TestAdmissionKeepsOperatorsReserve(t *testing.T) {
	measureLoad := func(reserve float64) float64 {
		s, config := newSimulation(simulationConfig{fullPolicy, 24, 2, 40, 1800, 0.02, 0.02}), planner.DefaultConfig
		config.AdmissionReserve = reserve
		s.planner = planner.New(config, s.policy)
		s.run(90, arrivals{load: 200})
		return s.getLoad()
	}
	assert.InDelta(t, 0.6, measureLoad(0.4)/measureLoad(0), 0.04)
}

func TestAdmissionHoldsAfterElection(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 24, 2, 40, 150, 0.02, 0.02})
	s.run(40, arrivals{load: 30})
	s.planner, s.pending = planner.New(configWithoutReserve, s.policy), nil
	s.run(10, arrivals{load: 30})
	assert.Less(t, s.computeWorstPause(), 1.025)
}

func TestAdmissionHoldsAfterGatewayLoss(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 24, 2, 40, 150, 0.02, 0.02})
	s.run(40, arrivals{load: 30})
	s.gateways = s.gateways[:1]
	for index := range s.viewers {
		s.viewers[index].gatewayIndex = 0
	}
	s.run(40, arrivals{load: 30})
	assert.Less(t, s.computeWorstPause(), 1.05)
}

func TestMovesBalanceRandomPlacementAndStop(t *testing.T) {
	s := newSimulation(simulationConfig{modelPolicy, 36, 1, 100, 150, 0.005, 0.06})
	s.populate(0.8)
	before := s.computePeakUtilization() / s.getLoad()
	s.run(150, arrivals{load: 0.8})
	after, moveCount := s.computePeakUtilization()/s.getLoad(), s.countProposals(planner.MoveHome)
	s.run(100, arrivals{load: 0.8})
	lateCount := s.countProposals(planner.MoveHome) - moveCount
	t.Logf("peak over mean utilization %.3f, after %d moves %.3f; %d later moves", before, moveCount, after, lateCount)
	assert.Greater(t, before, 1.25)
	assert.Less(t, after, 1.06)
	assert.LessOrEqual(t, lateCount, moveCount/10)
	moved := map[string]bool{}
	for _, move := range s.history {
		key := fmt.Sprint(move.Placement.ID, "/", move.Copy.Fragment)
		require.False(t, moved[key], "fragment %s moved twice", key)
		moved[key] = true
		require.False(t, slices.ContainsFunc(move.Placement.Homes[:], func(home video.Copy) bool { return home.Node == move.Copy.Node }))
	}
}

func TestFragmentsMoveWhileReplicasThatServeNothingMove(t *testing.T) {
	s := newSimulation(simulationConfig{modelPolicy, 36, 1, 100, 150, 0.005, 0.06})
	s.input.AreReplicasMoving = true
	s.populate(0.8)
	s.run(60, arrivals{load: 0.8})
	assert.Positive(t, s.countProposals(planner.MoveHome))
}

func TestMovesRespectZonesAndFreeSpace(t *testing.T) {
	s := newSimulation(simulationConfig{modelPolicy, 36, 1, 100, 150, 0.005, 0.06})
	s.input.Servers[0].Status.FreeBytes = 0
	for index := range 8 {
		s.input.Servers[index].Node.Zone = "fast"
	}
	s.populate(0.8)
	s.run(60, arrivals{load: 0.8})
	require.NotEmpty(t, s.history)
	for _, move := range s.history {
		assert.NotEqual(t, video.NodeID(1), move.Copy.Node)
		homes := move.Apply(move.Placement).Homes
		if inZone := slices.DeleteFunc(homes[:], func(home video.Copy) bool { return home.Node > 8 }); move.Copy.Node <= 8 {
			assert.LessOrEqual(t, len(inZone), optimizer.MaxPerZone)
		}
	}
	assert.Zero(t, s.plan.Servers[1].UploadWeight)
	assert.Greater(t, s.plan.Servers[2].UploadWeight, 4*s.plan.Servers[36].UploadWeight)
}

func TestLightLoadChangesNothing(t *testing.T) {
	s := newSimulation(simulationConfig{"full", 24, 2, 40, 150, 0.005, 0.05})
	s.populate(0.08)
	s.run(60, arrivals{load: 0.08})
	assert.Empty(t, s.history)
	assert.Zero(t, s.refusals)
	report := s.planner.DescribeVideo(s.placements[0])
	var total float64
	for _, held := range report.Copies {
		total += held.Probability
	}
	assert.InDelta(t, video.DataFragments, total, 1e-6)
	assert.False(t, report.Bounds.Overloaded)
	assert.Positive(t, report.Bounds.MeanStartupSeconds)
}

func TestExtraCopiesCarryCrowd(t *testing.T) {
	for name, test := range map[string]struct {
		videoCount, segmentCount, position int
		isAnnounced                        bool
	}{
		"announced":             {100, 150, 0, true},
		"unannounced":           {100, 150, 60, false},
		"film in small catalog": {5, 1800, 1000, false},
		"small catalog":         {20, 100, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSimulation(simulationConfig{fullPolicy, 72, 4, test.videoCount, test.segmentCount, 0.02, 0.04})
			// The crowd needs 4 times the capacity of 12 average servers.
			background, crowdSize := min(0.002*float64(test.videoCount), 0.15), s.countRooflineViewers()*4*12/72
			s.populate(background)
			if test.isAnnounced {
				s.input.Premieres = []planner.Premiere{{Version: s.placements[0].Version, Premiere: video.Premiere{
					VideoID: "0", StartsAt: s.now.Add(20 * time.Second), Ramp: time.Minute, ExpectedViewers: int(crowdSize),
				}}}
			}
			s.run(20, arrivals{load: background})
			var peak, extraFraction float64
			for second := 0; second < 130; second += 10 {
				offered := arrivals{load: background, crowdPosition: test.position}
				if second < 60 {
					offered.crowdRate = crowdSize / 60
				}
				s.run(10, offered)
				peak, extraFraction = max(peak, s.computePeakUtilization()), max(extraFraction, s.computeExtraFraction())
			}
			t.Logf("load %.2f, peak utilization %.2f, %d refusals, %d additions, %d removals, %d moves, extra bytes %.3f", s.getLoad(), peak, s.refusals,
				s.countProposals(planner.AddExtra), s.countProposals(planner.RemoveExtra), s.countProposals(planner.MoveHome), extraFraction)
			assert.Less(t, peak, 1.0)
			assert.LessOrEqual(t, extraFraction, planner.DefaultConfig.ExtraCopyFraction)
			if test.isAnnounced {
				assert.Zero(t, s.refusals)
			}
			assert.Less(t, float64(s.refusals), 0.1*crowdSize)
			s.viewers = nil
			s.run(80, arrivals{})
			assert.Zero(t, s.computeExtraFraction())
		})
	}
}

func TestCrowdKeepsBuffersWhenBudgetIsTooSmall(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 72, 4, 3, 100, 0.02, 0.04})
	var drainedSeconds float64
	for second := 0; second < 130; second += 5 {
		var offered arrivals
		if second < 60 {
			offered.crowdRate = s.countRooflineViewers() * 4 * 12 / 72 / 60
		}
		s.run(5, offered)
		drainedSeconds = max(0, drainedSeconds+5*(1-1/s.computePeakUtilization()))
		require.Less(t, drainedSeconds, viewerBuffer.Seconds()/3)
	}
	assert.Positive(t, s.refusals)
}

func TestAdmissionLimitsCrowdWithoutExtraCopies(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy + ",no-extra-copies,no-moves", 48, 8, 50, 150, 0.01, 0.03})
	s.run(40, arrivals{crowdRate: s.countRooflineViewers() / 60})
	assert.InDelta(t, 0.97, s.computeWorstPause(), 0.05)
	s.refusals = 0
	s.run(10, arrivals{load: 0.5})
	assert.Less(t, s.refusals, 10, "videos on other servers are refused")
}

func TestFailedTargetIsAvoided(t *testing.T) {
	s := newSimulation(simulationConfig{modelPolicy, 36, 1, 100, 150, 0.005, 0.06})
	s.populate(0.8)
	for len(s.pending) == 0 {
		s.run(1, arrivals{load: 0.8})
	}
	failed := s.pending[0]
	s.planner.Complete(failed, errors.New("disk failure"))
	s.pending, s.history = s.pending[1:], nil
	isSameTarget := func(move planner.Proposal) bool { return move.Copy.Node == failed.Copy.Node }
	s.run(5, arrivals{load: 0.8})
	assert.False(t, slices.ContainsFunc(s.history, isSameTarget))
	s.run(20, arrivals{load: 0.8})
	assert.True(t, slices.ContainsFunc(s.history, isSameTarget))
}
