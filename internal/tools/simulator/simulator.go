// Package simulator runs a benchmark scenario in virtual time. Deadline inference, demand tracking,
// admission, planning, selection, hedging, read-ahead and the disk queues are the production code. The network
// and the processors take no time, and there are no uploads or repairs.
package simulator

import (
	"math/rand/v2"

	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

type simulation struct {
	clock
	scenario *scenario.Scenario
	workload *workload.Workload
	policy   policy.Policy
	random   *rand.Rand
	// probeRandom is separate, so that probes change no other draw.
	probeRandom *rand.Rand
	recorder    *report.Recorder
	servers     []*server // indexed by video.NodeID - 1
	gateways    []*gateway
	controller  controller
	videos      map[string]*storedVideo
	// sharedCache is a CDN between the viewers and the gateways.
	sharedCache *cache
}

// storedVideo is a video with its current placement.
type storedVideo struct {
	*workload.Video
	copies   *selection.CopyIndex
	bitrates []float64 // of the rungs
	offsets  []int64   // of each block in a copy, and then the end of the last
}

// Run returns the report of one trial. It depends only on the scenario, which includes the seed.
func Run(input *scenario.Scenario) (*report.Report, error) {
	s, err := newSimulation(input, workload.New(input))
	if err != nil {
		return nil, err
	}
	return s.run(), nil
}

func newSimulation(input *scenario.Scenario, audience *workload.Workload) (*simulation, error) {
	selected, err := policy.Parse(input.Cluster.Policy)
	if err != nil {
		return nil, err
	}
	s := &simulation{
		clock: clock{now: -input.Warmup - input.Preroll - time.Hour}, scenario: input, workload: audience, policy: selected,
		random: rand.New(rand.NewPCG(input.Seed, 3)), recorder: report.NewRecorder(input, 0, 1), videos: map[string]*storedVideo{},
		probeRandom: rand.New(rand.NewPCG(input.Seed, 4)), sharedCache: newCache(input.ScaleBytes(input.SharedCache.Bytes)),
	}
	for _, injection := range input.ListInjections() {
		s.servers = append(s.servers, s.newServer(injection))
	}
	s.runUntil(s.now + time.Hour)
	for range input.Cluster.Gateways {
		s.gateways = append(s.gateways, s.newGateway())
	}
	s.electController()
	return s, s.placeVideos()
}

// placeVideos draws each video's servers by the upload weights of the idle cluster.
func (s *simulation) placeVideos() error {
	var candidates []optimizer.Candidate
	for node, server := range s.controller.planner.Step(s.collectInput()).Plan.Servers {
		candidates = append(candidates, optimizer.Candidate{Node: video.NodeID(node), Weight: server.UploadWeight})
	}
	for _, source := range s.workload.Videos {
		homes, err := optimizer.ChooseServers(candidates, nil, video.TotalFragments, s.random)
		if err != nil {
			return err
		}
		placement := &video.Placement{Record: video.Record{
			ID: source.ID, Version: xxh3.HashString128(source.ID).Bytes(), SegmentCount: source.SegmentCount, ObjectCount: source.SegmentCount * len(source.Renditions),
			Duration: time.Duration(source.SegmentCount) * video.SegmentDuration, FragmentBytes: source.Size() / video.DataFragments,
		}}
		for fragment, home := range homes {
			placement.Homes[fragment] = video.Copy{Node: home.Node, Fragment: uint8(fragment)}
			s.getServer(home.Node).storedBytes += placement.FragmentBytes
		}
		stored := &storedVideo{Video: source, copies: selection.NewCopyIndex(placement), offsets: make([]int64, placement.ObjectCount+1)}
		for index := range placement.ObjectCount {
			stored.offsets[index+1] = stored.offsets[index] + int64(objectKey{stored, index}.getBlockSize())
		}
		for _, rung := range source.Renditions[:max(1, len(source.Renditions)-1)] {
			stored.bitrates = append(stored.bitrates, 8*float64(rung.SegmentBytes)/video.SegmentSeconds)
		}
		s.videos[source.ID] = stored
	}
	return nil
}

func (s *simulation) getServer(node video.NodeID) *server { return s.servers[node-1] }

func (s *simulation) run() *report.Report {
	s.AfterFunc(stepInterval, s.stepController)
	for _, fault := range s.scenario.Faults {
		s.schedule(fault.At, func() { s.applyFault(fault) })
	}
	for _, at := range s.scenario.SharedCache.LossAt {
		s.schedule(at, func() { s.sharedCache = newCache(s.scenario.ScaleBytes(s.scenario.SharedCache.Bytes)) })
	}
	var viewers []*viewer
	for _, session := range s.workload.ListSessions(workload.Shard{Count: 1}, s.scenario.Duration) {
		viewers = append(viewers, s.addViewer(session))
	}
	s.runUntil(s.scenario.Duration)
	for _, remaining := range viewers {
		remaining.stopPlayback()
	}
	result := s.recorder.Report()
	result.Evaluate()
	return result
}
