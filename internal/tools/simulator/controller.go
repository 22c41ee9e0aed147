package simulator

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const (
	stepInterval = time.Second
	// blocksPerTransfer blocks of a copy take one operation of a physical disk.
	blocksPerTransfer = 32
)

var errCopyFailed = errors.New("the source or the target of the copy is down")

type controller struct {
	planner *planner.Planner // nil without a leader
	plan    *model.Plan
}

func (s *simulation) electController() {
	s.controller.planner = planner.New(s.scenario.GetPlannerConfig(), s.policy)
	for _, source := range s.workload.Videos {
		if stored := s.videos[source.ID]; stored != nil {
			s.controller.planner.SetPlacement(stored.copies.Placement)
		}
	}
}

func (s *simulation) collectInput() planner.Input {
	input := planner.Input{Now: s.Now()}
	for index, server := range s.servers {
		input.Servers = append(input.Servers, planner.Server{
			Node: cluster.Node{ID: video.NodeID(index + 1)}, Up: !server.isSilentFor(pollTimeout, s.Now()), Status: server.measureStatus(),
		})
	}
	for index, premiere := range s.scenario.Premieres {
		if stored := s.videos[s.workload.PremiereVideos[index].ID]; premiere.Announced && stored != nil {
			input.Premieres = append(input.Premieres, planner.Premiere{Version: stored.copies.Placement.Version, Premiere: video.Premiere{
				VideoID: stored.ID, StartsAt: origin.Add(premiere.At), Ramp: premiere.Ramp, ExpectedViewers: int(s.scenario.CountViewers(premiere.Share)),
			}})
		}
	}
	return input
}

func (s *simulation) stepController() {
	s.AfterFunc(stepInterval, s.stepController)
	input, leader := s.collectInput(), s.controller.planner
	if leader == nil {
		return
	}
	for _, gateway := range s.gateways {
		if !gateway.isDown {
			report := gateway.tracker.TakeReport()
			report.CacheBytes, report.Shedding = gateway.cacheBytes, gateway.shedder.TakeReport()
			input.Demand = append(input.Demand, report)
		}
	}
	output := leader.Step(input)
	s.controller.plan = output.Plan
	for _, gateway := range s.gateways {
		gateway.setPlan(output.Plan)
	}
	for _, reference := range output.Missing {
		leader.SetPlacement(s.videos[reference.ID].copies.Placement)
	}
	for _, proposal := range output.Proposals {
		s.executeProposal(leader, proposal)
	}
}

func (s *simulation) executeProposal(leader *planner.Planner, proposal planner.Proposal) {
	stored := s.videos[proposal.Placement.ID]
	complete := func(err error) {
		if err == nil && leader == s.controller.planner {
			stored.copies = selection.NewCopyIndex(proposal.Apply(stored.copies.Placement))
			leader.SetPlacement(stored.copies.Placement)
		}
		leader.Complete(proposal, err)
	}
	if proposal.Kind == planner.RemoveExtra {
		complete(nil)
		return
	}
	first, count := int(proposal.Copy.Range.First), cmp.Or(int(proposal.Copy.Range.Count), proposal.Placement.ObjectCount)
	s.copyBlocks(proposal, objectKey{stored, first}, count, complete)
}

// copyBlocks reads count blocks from other copies of the fragment, and writes each to the target.
func (s *simulation) copyBlocks(proposal planner.Proposal, next objectKey, count int, complete func(error)) {
	if count <= 0 {
		complete(nil)
		return
	}
	batchCount := 1
	if s.scenario.HasPhysicalDisks() {
		batchCount = min(count, blocksPerTransfer)
	}
	transfer := func(nodes []video.Copy, onSuccess func()) {
		nodes = slices.DeleteFunc(nodes, func(held video.Copy) bool { return s.getServer(held.Node).isSilentFor(0, s.Now()) })
		if len(nodes) == 0 {
			complete(errCopyFailed)
			return
		}
		held := nodes[s.random.IntN(len(nodes))]
		pending := &access{Request: next.locateBlock(held), onEnd: func(succeeded bool) {
			if succeeded {
				onSuccess()
			} else {
				complete(errCopyFailed)
			}
		}}
		if pending.Class, pending.Length = diskqueue.Background, batchCount*pending.Length; proposal.Urgent {
			pending.Class = diskqueue.Expedited
		}
		s.getServer(held.Node).submit(pending)
	}
	transfer(next.video.copies.AppendAll(nil, next.index, 1<<proposal.Copy.Fragment), func() {
		transfer([]video.Copy{proposal.Copy}, func() {
			s.copyBlocks(proposal, objectKey{next.video, next.index + batchCount}, count-batchCount, complete)
		})
	})
}
