package planner_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
)

const (
	viewerBuffer   = 26 * time.Second
	blockBytes     = 100_000
	ticksPerSecond = 4
)

// simulation connects the real planner, trackers and admission controllers to paced viewers. Reads
// take no time, and a proposal takes one second.
type simulation struct {
	now        time.Time
	random     *rand.Rand
	planner    *planner.Planner
	policy     policy.Policy
	input      planner.Input
	plan       *model.Plan
	gateways   []simulatedGateway
	placements []*video.Placement
	viewers    []simulatedViewer
	pending    []planner.Proposal
	history    []planner.Proposal
	refusals   int
	buffer     time.Duration // the level at which viewers request a segment
	// maxLoadedCount, unless 0, limits the placements that the planner gets in one step.
	maxLoadedCount int
}

type simulatedGateway struct {
	tracker   *demand.Tracker
	admission *admission.Controller
}

type simulatedViewer struct {
	videoIndex, gatewayIndex, nextObject int
	origin                               time.Time // object i is played at origin + i*SegmentDuration
}

type simulationConfig struct {
	policy                                              string
	serverCount, gatewayCount, videoCount, segmentCount int
	// Mean service times are evenly spaced from fastest to slowest. Placement is uniformly random.
	fastest, slowest float64
}

// configWithoutReserve lets the tests compare the admitted load with the fleet's capacity.
var configWithoutReserve = planner.Config{TailWeight: planner.DefaultConfig.TailWeight, ExtraCopyFraction: planner.DefaultConfig.ExtraCopyFraction}

func newSimulation(config simulationConfig) *simulation {
	selected, err := policy.Parse(config.policy)
	if err != nil {
		panic(err)
	}
	s := &simulation{now: time.Unix(1e9, 0), buffer: viewerBuffer, policy: selected, random: rand.New(rand.NewPCG(1, 1)), planner: planner.New(configWithoutReserve, selected)}
	for index := range config.serverCount {
		mean := config.fastest + (config.slowest-config.fastest)*float64(index)/float64(config.serverCount-1)
		s.input.Servers = append(s.input.Servers, planner.Server{
			Node: cluster.Node{ID: video.NodeID(index + 1), Mode: cluster.ModeActive}, Up: true,
			Status: planner.ServerStatus{
				Service: model.Service{Channels: 1, Shift: 0.4 * mean, ExpMean: 0.6 * mean}, FreeBytes: 1 << 40,
				StoredBytes: int64(config.videoCount*config.segmentCount) * blockBytes * video.TotalFragments / int64(config.serverCount),
			},
		})
	}
	for index := range config.videoCount {
		placement := &video.Placement{Record: video.Record{
			ID: fmt.Sprint(index), Version: video.NewVersion(), SegmentCount: config.segmentCount, ObjectCount: config.segmentCount,
			Duration: time.Duration(config.segmentCount) * video.SegmentDuration, FragmentBytes: int64(config.segmentCount) * blockBytes,
		}}
		for fragment := 0; fragment < video.TotalFragments; {
			node := video.NodeID(1 + s.random.IntN(config.serverCount))
			if !slices.ContainsFunc(placement.Homes[:], func(home video.Copy) bool { return home.Node == node }) {
				placement.Homes[fragment] = video.Copy{Node: node, Fragment: uint8(fragment)}
				fragment++
			}
		}
		s.placements = append(s.placements, placement)
	}
	getTime, drawUniform := func() time.Time { return s.now }, rand.New(rand.NewPCG(1, 2)).Float64
	for range config.gatewayCount {
		tracker := demand.NewTracker(getTime)
		s.gateways = append(s.gateways, simulatedGateway{tracker, admission.NewController(admission.Config{
			Enabled: selected.Admission, Tracker: tracker, Now: getTime, DrawUniform: drawUniform,
			GetServerState: func(id video.NodeID) admission.ServerState {
				return admission.ServerState{Suspected: !s.input.Servers[id-1].Up, Rate: s.input.Servers[id-1].Status.Service.Rate()}
			},
		})})
	}
	s.step()
	return s
}

func (s *simulation) listCapacities() []float64 {
	capacities := make([]float64, len(s.input.Servers)+1)
	for _, server := range s.input.Servers {
		capacities[server.Node.ID] = optimizer.Server{Service: server.Status.Service, Up: server.Up}.GetCapacity()
	}
	return capacities
}

// countRooflineViewers returns the number of viewers that would keep every server busy.
func (s *simulation) countRooflineViewers() (viewers float64) {
	for _, server := range s.input.Servers {
		viewers += server.Status.Service.Rate() / video.DataFragments * video.SegmentSeconds
	}
	return viewers
}

func (s *simulation) getLoad() float64 { return float64(len(s.viewers)) / s.countRooflineViewers() }

// drawVideo draws from a Zipf distribution with exponent 0.5, which never yields video 0.
func (s *simulation) drawVideo() int {
	return 1 + int(math.Pow(s.random.Float64(), 2)*float64(len(s.placements)-1))
}

// populate adds viewers at random positions, as in the steady state of the given load.
func (s *simulation) populate(load float64) {
	for range int(load * s.countRooflineViewers()) {
		videoIndex := s.drawVideo()
		elapsed := time.Duration(s.random.Int64N(int64(s.placements[videoIndex].Duration)))
		s.viewers = append(s.viewers, simulatedViewer{videoIndex, s.random.IntN(len(s.gateways)), int(elapsed/video.SegmentDuration) + 1, s.now.Add(-elapsed)})
	}
}

// arrivals are the attempted starts: ordinary ones for a load, and a crowd on video 0.
type arrivals struct {
	load, crowdRate float64
	crowdPosition   int
}

func (s *simulation) run(seconds int, offered arrivals) {
	for range seconds {
		for range ticksPerSecond {
			s.now = s.now.Add(time.Second / ticksPerSecond)
			s.startViewers(offered.load*s.countRooflineViewers()/s.placements[1].Duration.Seconds(), s.drawVideo, 0)
			s.startViewers(offered.crowdRate, func() int { return 0 }, offered.crowdPosition)
			s.advanceViewers()
		}
		s.step()
	}
}

func (s *simulation) startViewers(rate float64, drawVideo func() int, position int) {
	for remaining := rate/ticksPerSecond - s.random.ExpFloat64(); remaining > 0; remaining -= s.random.ExpFloat64() {
		viewer := simulatedViewer{drawVideo(), s.random.IntN(len(s.gateways)), position, s.now.Add(-time.Duration(position) * video.SegmentDuration)}
		if s.gateways[viewer.gatewayIndex].admission.Admit(s.placements[viewer.videoIndex]) == nil {
			s.viewers = append(s.viewers, viewer)
		} else {
			s.refusals++
		}
	}
}

func (s *simulation) advanceViewers() {
	for index := range s.viewers {
		viewer := &s.viewers[index]
		placement, tracker := s.placements[viewer.videoIndex], s.gateways[viewer.gatewayIndex].tracker
		if deadline := viewer.origin.Add(time.Duration(viewer.nextObject) * video.SegmentDuration); viewer.nextObject < placement.ObjectCount && deadline.Sub(s.now) <= s.buffer {
			tracker.RecordDelivery(placement, demand.Delivery{
				ObjectIndex: viewer.nextObject, Position: deadline.Sub(viewer.origin), PlayedAt: deadline, Work: model.DiskWork{Operations: video.DataFragments},
			})
			viewer.nextObject++
		}
	}
	s.viewers = slices.DeleteFunc(s.viewers, func(viewer simulatedViewer) bool {
		return s.now.Sub(viewer.origin) >= s.placements[viewer.videoIndex].Duration
	})
}

func (s *simulation) findVideo(id string) (index int) {
	_, _ = fmt.Sscan(id, &index)
	return index
}

func (s *simulation) completeProposal(proposal planner.Proposal) {
	index := s.findVideo(proposal.Placement.ID)
	s.placements[index] = proposal.Apply(s.placements[index])
	s.planner.SetPlacement(s.placements[index])
	s.planner.Complete(proposal, nil)
}

// setUtilizations makes the servers as busy as the demand reports say.
func (s *simulation) setUtilizations() {
	var operations, capacity float64
	for _, report := range s.input.Demand {
		for _, entry := range report.Videos {
			operations += float64(entry.Delivered.Operations)
		}
	}
	for _, rate := range s.listCapacities() {
		capacity += rate
	}
	for index := range s.input.Servers {
		s.input.Servers[index].Status.Utilization = operations / capacity
	}
}

func (s *simulation) step() {
	for _, proposal := range s.pending {
		s.completeProposal(proposal)
	}
	s.input.Now, s.input.Demand = s.now, nil
	for _, gateway := range s.gateways {
		s.input.Demand = append(s.input.Demand, gateway.tracker.TakeReport())
	}
	s.setUtilizations()
	output := s.planner.Step(s.input)
	for _, gateway := range s.gateways {
		gateway.admission.SetPlan(output.Plan)
	}
	for _, reference := range output.Missing[:min(len(output.Missing), cmp.Or(s.maxLoadedCount, math.MaxInt))] {
		s.planner.SetPlacement(s.placements[s.findVideo(reference.ID)])
	}
	s.plan, s.pending, s.history = output.Plan, output.Proposals, append(s.history, output.Proposals...)
}

// computePeakUtilization returns the utilization that the viewers' present positions force on the
// busiest server if the given servers pause. It does not depend on the planner's estimates.
func (s *simulation) computePeakUtilization(paused ...video.NodeID) float64 {
	type position struct{ videoIndex, object int }
	counts := map[position]int{}
	for _, viewer := range s.viewers {
		key := position{videoIndex: viewer.videoIndex}
		if len(s.placements[viewer.videoIndex].Extras) > 0 {
			key.object = min(viewer.nextObject, s.placements[viewer.videoIndex].ObjectCount-1)
		}
		counts[key]++
	}
	var flows []optimizer.Flow
	for key, count := range counts {
		flow := optimizer.Flow{Rate: float64(count) / video.SegmentSeconds}
		for _, held := range s.placements[key.videoIndex].ListCopies() {
			if held.Range.IsWhole() {
				flow.Homes[held.Fragment] = held.Node
			} else if held.Range.Contains(key.object) {
				flow.Extras = append(flow.Extras, held)
			}
		}
		flows = append(flows, flow)
	}
	return optimizer.NewBalance(s.listCapacities(), flows, 30).ExcludeServers(paused, 30).GetPeakUtilization()
}

// computeWorstPause returns the highest peak utilization with any one server paused.
func (s *simulation) computeWorstPause() (worst float64) {
	for _, server := range s.input.Servers {
		worst = max(worst, s.computePeakUtilization(server.Node.ID))
	}
	return worst
}

func (s *simulation) countProposals(kind planner.ProposalKind) (count int) {
	for _, proposal := range s.history {
		if proposal.Kind == kind {
			count++
		}
	}
	return count
}

// computeExtraFraction returns the bytes of the extra copies over those of the home copies.
func (s *simulation) computeExtraFraction() float64 {
	var extraBlocks, homeBlocks float64
	for _, placement := range s.placements {
		homeBlocks += float64(video.TotalFragments * placement.ObjectCount)
		for _, extra := range placement.Extras {
			extraBlocks += float64(extra.Range.Count)
		}
	}
	return extraBlocks / homeBlocks
}
