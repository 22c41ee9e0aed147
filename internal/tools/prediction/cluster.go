package prediction

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

const (
	stepInterval = 4 * time.Second
	// reportInterval is long so that the integer counts of a report represent small rates.
	reportInterval = 1000 * time.Second
	// The planner runs for at least minSteps, and then until it proposes nothing.
	minSteps, maxSteps = 8, 60
)

// activeVideo is a video with viewers at the scenario's peak.
type activeVideo struct {
	placement *video.Placement
	share     float64 // of all segment requests
	// firstObject and endObject delimit the viewers' positions.
	firstObject, endObject int
}

// fluidCluster runs the real planner on constant rates, and applies its proposals at once.
type fluidCluster struct {
	planner *planner.Planner
	input   planner.Input
	plan    *model.Plan
	videos  []*activeVideo
	random  *rand.Rand
	// bufferSeconds is the time ahead at which the players with the least buffer request a segment.
	bufferSeconds float64
}

func newFluidCluster(s *scenario.Scenario, config planner.Config, selected policy.Policy, placementSeed uint64) (*fluidCluster, error) {
	c := &fluidCluster{planner: planner.New(config, selected), input: planner.Input{Now: time.Unix(0, 0)}}
	injections := s.ListInjections()
	for index, injection := range injections {
		c.input.Servers = append(c.input.Servers, planner.Server{
			Node: cluster.Node{ID: video.NodeID(index + 1)}, Up: true,
			Status: planner.ServerStatus{
				Service: scenario.ConvertToService(injection), FreeBytes: math.MaxInt64,
				StoredBytes: s.CountCatalogBytes() / video.DataFragments * video.TotalFragments / int64(len(injections)),
			},
		})
	}
	var candidates []optimizer.Candidate
	for node, server := range c.planner.Step(c.input).Plan.Servers {
		candidates = append(candidates, optimizer.Candidate{Node: video.NodeID(node), Weight: server.UploadWeight})
	}
	c.videos = listActiveVideos(s)
	c.random, c.bufferSeconds = rand.New(rand.NewPCG(s.Seed, placementSeed)), scenario.DefaultBuffer.Seconds()
	for _, player := range s.Players {
		c.bufferSeconds = min(c.bufferSeconds, (player.Buffer - video.SegmentDuration).Seconds())
	}
	for _, active := range c.videos {
		homes, err := optimizer.ChooseServers(candidates, nil, video.TotalFragments, c.random)
		if err != nil {
			return nil, err
		}
		for fragment, home := range homes {
			active.placement.Homes[fragment] = video.Copy{Node: home.Node, Fragment: uint8(fragment)}
		}
	}
	return c, nil
}

// listActiveVideos returns the premieres at the end of their ramps, and the videos of the
// scenario's initial population.
func listActiveVideos(s *scenario.Scenario) []*activeVideo {
	generated := workload.New(s)
	var videos []*activeVideo
	add := func(source *workload.Video) *activeVideo {
		videos = append(videos, &activeVideo{endObject: source.SegmentCount, placement: &video.Placement{Record: video.Record{
			ID: source.ID, Version: video.NewVersion(), SegmentCount: source.SegmentCount, ObjectCount: source.SegmentCount,
			Duration: time.Duration(source.SegmentCount) * video.SegmentDuration, FragmentBytes: source.Size() / video.DataFragments,
		}}})
		return videos[len(videos)-1]
	}
	ordinaryShare := 1.0
	for index, premiere := range s.Premieres {
		active := add(generated.PremiereVideos[index])
		active.share, active.firstObject = premiere.Share, scenario.CountSegments(premiere.Position)
		active.endObject = min(active.endObject, active.firstObject+1+scenario.CountSegments(premiere.Ramp))
		ordinaryShare -= premiere.Share
	}
	residents := slices.DeleteFunc(generated.ListSessions(workload.Shard{Count: 1}, 0), func(session *workload.Session) bool {
		return !session.Resident
	})
	bySource := map[*workload.Video]*activeVideo{}
	for _, session := range residents {
		if bySource[session.Video] == nil {
			bySource[session.Video] = add(session.Video)
		}
		bySource[session.Video].share += ordinaryShare / float64(len(residents))
	}
	return videos
}

// runUntilConverged runs the planner at a total rate of segment requests until the placement is stable.
func (c *fluidCluster) runUntilConverged(rate float64) {
	report := model.Demand{Interval: reportInterval}
	for _, active := range c.videos {
		reads := rate * active.share * reportInterval.Seconds()
		demand := model.VideoDemand{Reference: active.placement.Reference(), Delivered: model.CountUncached(reads), Playing: model.CountUncached(rate * active.share)}
		if perObject := uint32(reads) / uint32(active.endObject-active.firstObject); perObject > 1 {
			for index := active.firstObject; index < active.endObject; index++ {
				demand.Positions = append(demand.Positions, model.ObjectReads{Index: uint32(index), Reads: perObject})
			}
		}
		report.Videos = append(report.Videos, demand)
	}
	// The profile is a systematic sample of the viewers.
	const sampleCount = 1000
	var samples float64
	for _, active := range c.videos {
		for samples += sampleCount * active.share; samples > 0; samples-- {
			position := active.firstObject + c.random.IntN(active.endObject-active.firstObject)
			report.Viewers.AddRead(c.bufferSeconds, float64(active.placement.ObjectCount-position)*video.SegmentSeconds)
		}
	}
	c.input.Demand = []model.Demand{report}
	var capacity float64
	for _, server := range c.input.Servers {
		capacity += server.Status.Service.Rate()
	}
	for index := range c.input.Servers {
		c.input.Servers[index].Status.Utilization = rate * video.DataFragments / capacity
	}
	byVersion := map[video.Version]*activeVideo{}
	for _, active := range c.videos {
		byVersion[active.placement.Version] = active
	}
	for step := range maxSteps {
		c.input.Now = c.input.Now.Add(stepInterval)
		output := c.planner.Step(c.input)
		c.plan = output.Plan
		for _, proposal := range output.Proposals {
			active := byVersion[proposal.Placement.Version]
			active.placement = proposal.Apply(active.placement)
			c.planner.SetPlacement(active.placement)
			c.planner.Complete(proposal, nil)
		}
		if len(output.Missing) > 0 {
			for _, active := range c.videos {
				c.planner.SetPlacement(active.placement)
			}
		}
		if step >= minSteps && len(output.Proposals) == 0 {
			return
		}
	}
}
