package planner

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
)

// extremeInput draws inputs from many orders of magnitude, zero included.
type extremeInput struct{ *rand.Rand }

func (e extremeInput) drawMagnitude(lowExponent, highExponent float64) float64 {
	if e.IntN(6) == 0 {
		return 0
	}
	return math.Pow(10, lowExponent+(highExponent-lowExponent)*e.Float64())
}

func (e extremeInput) drawServer(id int) Server {
	server := Server{Node: cluster.Node{ID: video.NodeID(id), Mode: cluster.ModeActive}, Up: e.IntN(8) > 0}
	if e.IntN(8) == 0 {
		server.Node.Mode = cluster.ModeDraining
	}
	server.Status = ServerStatus{
		Utilization: e.drawMagnitude(-2, 0), BacklogSeconds: e.drawMagnitude(-3, 3),
		UnusedRatio: e.drawMagnitude(-3, 2), CacheBytes: int64(e.drawMagnitude(3, 12)), FlashBytes: int64(e.drawMagnitude(3, 12)), MemoryBytes: int64(e.drawMagnitude(3, 12)),
		Model:     model.Disk{SecondsPerByte: e.drawMagnitude(-9, -5), MeanBytes: e.drawMagnitude(0, 7)},
		FreeBytes: int64(e.drawMagnitude(6, 12)), StoredBytes: int64(e.drawMagnitude(6, 12)),
		Service: model.Service{
			Channels: int(e.drawMagnitude(0, 3)), Shift: e.drawMagnitude(-6, 0), ExpMean: e.drawMagnitude(-8, 0),
			HiccupProbability: e.drawMagnitude(-4, -1), Hiccup: e.drawMagnitude(-3, 0.5),
		},
	}
	return server
}

func (e extremeInput) drawPlacement(serverCount int) *video.Placement {
	placement := &video.Placement{Record: video.Record{
		Version: video.NewVersion(), ObjectCount: int(e.drawMagnitude(0, 2.5)), SegmentCount: int(e.drawMagnitude(0, 2.5)),
		Duration: time.Duration(e.drawMagnitude(8, 13)), FragmentBytes: int64(e.drawMagnitude(2, 8)),
	}}
	// One ID is beyond the registered nodes, as just after a node has joined.
	for fragment, index := range e.Perm(serverCount + 1)[:video.TotalFragments] {
		placement.Homes[fragment] = video.Copy{Node: video.NodeID(index + 1), Fragment: uint8(fragment)}
	}
	return placement
}

func (e extremeInput) drawTraffic() model.Traffic {
	draw := func() float32 { return float32(e.drawMagnitude(-1, 6)) }
	return model.Traffic{Requests: draw(), Misses: draw(), Operations: draw(), Bytes: draw()}
}

func (e extremeInput) drawDemand(placement *video.Placement) model.VideoDemand {
	return model.VideoDemand{
		Reference: placement.Reference(), Delivered: e.drawTraffic(), Playing: e.drawTraffic(),
		AdmittedRate: float32(e.drawMagnitude(-1, 3)), OfferedRate: float32(e.drawMagnitude(-1, 3)),
		Positions: []model.ObjectReads{{Index: uint32(e.drawMagnitude(0, 3)), Reads: uint32(e.drawMagnitude(0, 4))}},
	}
}

func requireValidProposal(t *testing.T, proposal Proposal, servers []Server) {
	if proposal.Kind == RemoveExtra {
		require.Contains(t, proposal.Placement.Extras, proposal.Copy)
		return
	}
	target := servers[proposal.Copy.Node-1]
	require.True(t, target.Up && target.Node.Mode == cluster.ModeActive && target.Status.FreeBytes > 0, "target %+v", target)
	require.Equal(t, proposal.Kind == MoveHome, proposal.Copy.Range.IsWhole())
	require.LessOrEqual(t, int(proposal.Copy.Range.First+proposal.Copy.Range.Count), proposal.Placement.ObjectCount)
	require.False(t, slices.ContainsFunc(proposal.Placement.ListCopies(), func(held video.Copy) bool {
		return held.Node == proposal.Copy.Node && held.Range.Contains(int(proposal.Copy.Range.First))
	}), "the target already holds a fragment of the range")
}

func TestOutputIsValidForExtremeInput(t *testing.T) {
	full, err := policy.Parse("full")
	require.NoError(t, err)
	proposalCount := 0
	for seed := range uint64(60) {
		draw, planner := extremeInput{rand.New(rand.NewPCG(seed, 9))}, New(DefaultConfig, full)
		require.Empty(t, planner.Step(Input{}).Proposals)
		input, placements := Input{Now: time.Unix(1e9, 0)}, map[video.Version]*video.Placement{}
		for id := range 12 + draw.IntN(20) {
			input.Servers = append(input.Servers, draw.drawServer(id+1))
		}
		var versions []video.Version
		for range 5 {
			placement := draw.drawPlacement(len(input.Servers))
			placements[placement.Version], versions = placement, append(versions, placement.Version)
		}
		input.Premieres = []Premiere{{Version: versions[0], Premiere: video.Premiere{
			StartsAt: input.Now, Ramp: time.Duration(draw.drawMagnitude(9, 12)), ExpectedViewers: int(draw.drawMagnitude(1, 9)),
		}}}
		for range 12 {
			changed := draw.IntN(len(input.Servers))
			input.Servers[changed] = draw.drawServer(changed + 1)
			input.Now, input.Demand = input.Now.Add(time.Duration(draw.drawMagnitude(8, 10.5))), []model.Demand{{Interval: time.Second, CacheBytes: int64(draw.drawMagnitude(3, 12))}}
			for _, version := range versions {
				input.Demand[0].Videos = append(input.Demand[0].Videos, draw.drawDemand(placements[version]))
			}
			output := planner.Step(input)
			total := output.Plan.Admission.Budget.Headroom + output.Plan.Admission.Budget.OfferedLoad
			for _, server := range output.Plan.Servers {
				total += math.Abs(server.Price) + server.Load + server.UploadWeight + server.Headroom
			}
			for _, hot := range output.Plan.Admission.HotVideos {
				total += hot.Budget.Headroom + hot.Budget.Cost + hot.ClusterCost + hot.CachedHeadroom
			}
			for _, proposal := range output.Proposals {
				requireValidProposal(t, proposal, input.Servers)
				proposalCount++
				if draw.IntN(5) == 0 {
					planner.Complete(proposal, errors.New("injected failure"))
					continue
				}
				placements[proposal.Placement.Version] = proposal.Apply(placements[proposal.Placement.Version])
				planner.Complete(proposal, nil)
			}
			for _, version := range versions {
				planner.SetPlacement(placements[version])
			}
			bounds := planner.DescribeVideo(placements[versions[1]]).Bounds
			total += bounds.MeanStallSeconds + bounds.MeanStartupSeconds + bounds.P99StartupSeconds + bounds.StallProbability
			require.True(t, total >= 0 && total < math.MaxFloat64, "seed %d: plan %+v, bounds %+v", seed, output.Plan, bounds)
		}
	}
	require.Greater(t, proposalCount, 100)
}
