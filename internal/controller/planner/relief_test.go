package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
)

// A step adds its relief copies to the flows that it has, in place of listing them again.
func TestFlowsWithNewReliefsEqualANewListing(t *testing.T) {
	full, err := policy.Parse("full,no-prices")
	require.NoError(t, err)
	for _, videoCount := range []int{10, maxBalancedFlows + 1000} {
		p, input := New(DefaultConfig, full), Input{Now: time.Unix(1e9, 0), Demand: []model.Demand{{Interval: time.Second}}}
		for id := video.NodeID(1); id <= 36; id++ {
			input.Servers = append(input.Servers, Server{Node: cluster.Node{ID: id, Mode: cluster.ModeActive}, Up: id > 4, Status: ServerStatus{
				Service: model.Service{Channels: 1, ExpMean: 0.01}, FreeBytes: 1 << 40, StoredBytes: 1 << 40,
			}})
		}
		// The video in the middle saturates nodes 5 to 12, and the others hardly load nodes 13 to 24.
		placements := make([]*video.Placement, videoCount)
		for index := range placements {
			firstNode, demand := video.NodeID(13), model.VideoDemand{Playing: model.CountUncached(0.002)}
			if index == videoCount/2 {
				firstNode, demand = 1, model.VideoDemand{Delivered: model.CountUncached(150), Playing: model.CountUncached(150)}
			}
			placements[index] = &video.Placement{Record: video.Record{Version: video.NewVersion(), ObjectCount: 150, Duration: 10 * time.Minute}}
			for fragment := range uint8(video.TotalFragments) {
				placements[index].Homes[fragment] = video.Copy{Node: firstNode + video.NodeID(fragment), Fragment: fragment}
			}
			demand.Reference = placements[index].Reference()
			input.Demand[0].Videos = append(input.Demand[0].Videos, demand)
		}
		p.Step(input)
		for _, placement := range placements {
			p.SetPlacement(placement)
		}
		p.calibration = calibration{}
		p.updateCommitments()
		p.flows = p.listFlows(nil, 0)
		balance := p.computeBalance(optimizer.ThinFlows(p.flows, maxBalancedFlows))
		reliefs := p.proposeReliefs(balance)
		require.Len(t, reliefs, maxReliefsPerStep)
		listed := p.listFlows(nil, 0)
		require.Equal(t, listed, p.flows)
		expected := p.computeBalance(optimizer.ThinFlows(listed, maxBalancedFlows))
		require.Equal(t, expected.Flows, balance.Flows)
		require.InDeltaSlice(t, expected.Loads, balance.Loads, 0.1)

		for _, relief := range reliefs {
			p.Complete(relief, nil)
		}
		require.Empty(t, p.pending.byVersion)
	}
}
