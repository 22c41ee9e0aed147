package planner_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
)

// runOutage stops the 4 fastest of 24 servers, which all hold the most watched video.
func runOutage(policy string) *simulation {
	s := newSimulation(simulationConfig{policy, 24, 2, 60, 150, 0.008, 0.03})
	for fragment, node := range []video.NodeID{1, 2, 3, 4, 8, 10, 12, 14, 18, 20, 22, 24} {
		s.placements[1].Homes[fragment].Node = node
	}
	s.populate(0.66)
	s.run(40, arrivals{load: 0.66})
	for index := range 4 {
		s.input.Servers[index].Up = false
	}
	s.history = nil
	s.run(30, arrivals{load: 0.66})
	return s
}

func TestReliefCopiesBalanceAnOutageAndAreRemovedAfterIt(t *testing.T) {
	without := runOutage(fullPolicy + ",no-extra-copies,no-moves")
	s := runOutage(fullPolicy + ",no-moves")
	copyCount := s.countProposals(planner.AddExtra)
	t.Logf("peak utilization %.3f without copies, %.3f with %d", without.computePeakUtilization(), s.computePeakUtilization(), copyCount)
	require.Greater(t, without.computePeakUtilization(), 1.0)
	assert.Less(t, s.computePeakUtilization(), without.computePeakUtilization()-0.05)
	assert.Zero(t, s.refusals)
	assert.Less(t, copyCount, 30)
	for _, proposal := range s.history {
		source := proposal.Placement.Homes[proposal.Copy.Fragment].Node
		assert.True(t, s.input.Servers[source-1].Up, "a copy from node %d needs decoding", source)
	}

	for index := range 4 {
		s.input.Servers[index].Up = true
	}
	s.viewers = s.viewers[:len(s.viewers)/2] // No video is then hot enough for extra copies.
	s.run(45, arrivals{load: 0.33})
	for _, placement := range s.placements {
		for _, extra := range placement.Extras {
			assert.Less(t, int(extra.Range.Count), placement.ObjectCount, "a relief copy of video %s remains", placement.ID)
		}
	}
}

func TestAudienceWithFullBuffersGetsCopiesAtOnce(t *testing.T) {
	s := newSimulation(simulationConfig{fullPolicy, 96, 4, 100, 150, 0.02, 0.02})
	// Video 0 needs twice the capacity of its servers.
	for range int(2 * s.countRooflineViewers() * 12 / 96) {
		elapsed := time.Duration(s.random.Int64N(int64(8 * time.Minute)))
		nextObject := int((elapsed+viewerBuffer)/video.SegmentDuration) + 1
		s.viewers = append(s.viewers, simulatedViewer{0, s.random.IntN(len(s.gateways)), nextObject, s.now.Add(-elapsed)})
	}
	s.run(10, arrivals{})
	assert.Less(t, s.computePeakUtilization(), 0.8)
}
