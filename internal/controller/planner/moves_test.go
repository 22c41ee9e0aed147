package planner_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
)

const oldServerCount = 16

// runDoubledFleet calls prepare, doubles a fleet at 80% of its capacity, and runs it for 10 s.
func runDoubledFleet(prepare func(*simulation)) *simulation {
	s := newSimulation(simulationConfig{modelPolicy, oldServerCount, 1, 40, 150, 0.01, 0.01})
	prepare(s)
	s.populate(0.8)
	s.run(30, arrivals{load: 0.8})
	for _, added := range s.input.Servers[:oldServerCount] {
		added.Node.ID, added.Status.StoredBytes = added.Node.ID+oldServerCount, 0
		s.input.Servers = append(s.input.Servers, added)
	}
	s.run(10, arrivals{load: 0.4})
	return s
}

func TestMovesToNewServersUseOnlySpareTimeBeyondTheBudget(t *testing.T) {
	budgetedCount := runDoubledFleet(func(s *simulation) { s.input.AreRepairsPending = true }).countProposals(planner.MoveHome)
	require.Positive(t, budgetedCount)
	s := runDoubledFleet(func(*simulation) {})
	assert.Greater(t, s.countProposals(planner.MoveHome), 3*budgetedCount)
	isSource := map[video.NodeID]bool{}
	for _, move := range s.pending {
		source := move.Placement.GetHome(move.Copy).Node
		assert.False(t, isSource[source], "node %d supplies two moves", source)
		assert.Greater(t, move.Copy.Node, video.NodeID(oldServerCount))
		isSource[source] = true
	}
	for name, occupy := range map[string]func(*planner.ServerStatus){
		"uploads": func(status *planner.ServerStatus) { status.UploadRate = status.Service.Rate() },
		"backlog": func(status *planner.ServerStatus) { status.BacklogSeconds = 2 },
	} {
		s := runDoubledFleet(func(s *simulation) {
			for index := range s.input.Servers {
				occupy(&s.input.Servers[index].Status)
			}
		})
		assert.InDelta(t, budgetedCount, s.countProposals(planner.MoveHome), 2, name)
	}
}

func TestFragmentsOfReplicatedVideosDoNotMove(t *testing.T) {
	s := runDoubledFleet(func(s *simulation) {
		for _, placement := range s.placements[:10] {
			objects := video.ObjectRange{Count: uint32(placement.ObjectCount)}
			placement.Runs = []video.Run{{Segments: objects, SegmentBytes: video.DataFragments * blockBytes}}
			placement.Extras = []video.Copy{{Node: 1, Fragment: video.ReplicaFragment, ID: video.NewReplicaID(), Range: objects, Objects: video.NewObjectSet(objects)}}
		}
	})
	require.NotEmpty(t, s.history)
	for _, move := range s.history {
		assert.GreaterOrEqual(t, s.findVideo(move.Placement.ID), 10)
	}
}
