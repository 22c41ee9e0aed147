package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/catalog"
	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/planner"
	"github.com/sovira/vodstore/internal/video"
	"github.com/sovira/vodstore/internal/wait"
)

const (
	// reportWait is how long a step waits for the gateways. Later reports count in the next step.
	reportWait        = 100 * time.Millisecond
	maxPendingReports = 10_000
	// A premiere is resolved until premiereTail after its ramp, and removed after premiereRetention.
	premiereTail      = 6 * time.Hour
	premiereRetention = 7 * 24 * time.Hour
)

// planningState connects the planner's loop with the goroutines that feed it.
type planningState struct {
	mutex     sync.Mutex
	demand    []control.Demand
	premieres []planner.Premiere
	// missing holds the newest list of placements to load.
	missing chan []video.Reference
	plan    atomic.Pointer[control.Plan]
}

func (s *planningState) addDemand(demand control.Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.demand) < maxPendingReports {
		s.demand = append(s.demand, demand)
	}
}

func (s *planningState) takeInput(view *fleetView) planner.Input {
	input := planner.Input{Now: time.Now(), Servers: make([]planner.Server, len(view.registered))}
	for index, server := range view.registered {
		input.Servers[index] = planner.Server{Node: server.Node, Up: server.isUp(), Status: server.status}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	input.Demand, input.Premieres, s.demand = s.demand, s.premieres, nil
	return input
}

// getUploadWeight returns the node's share of new copies in the last plan, or 0.
func (s *planningState) getUploadWeight(id video.NodeID) float64 {
	if plan := s.plan.Load(); plan != nil && int(id) < len(plan.Servers) {
		return plan.Servers[id].UploadWeight
	}
	return 0
}

func (l *leader) runPlanner(ctx context.Context) {
	wait.Repeat(ctx, pollInterval, func() {
		l.peers.forEachGateway(func(gateway *peer) { signal(gateway.pollNow) })
		wait.Sleep(ctx, reportWait)
		view := l.fleet.getView()
		input := l.planning.takeInput(view)
		output := l.planner.Step(input)
		l.metrics.planSeconds.Observe(time.Since(input.Now).Seconds())
		// A plan in which most nodes are down would make the gateways refuse every start. Without
		// one they rely on their own observations.
		if 2*view.upCount >= len(view.registered) {
			l.planning.plan.Store(output.Plan)
			l.peers.publishPlan(output.Plan)
		}
		select {
		case <-l.planning.missing:
		default:
		}
		l.planning.missing <- output.Missing
		for _, proposal := range output.Proposals {
			l.goroutines.Go(func() { l.planner.Complete(proposal, l.applyProposal(ctx, proposal)) })
		}
	})
}

func (l *leader) applyProposal(ctx context.Context, proposal planner.Proposal) error {
	placement := proposal.Placement
	job := copyJob{placement: placement, target: proposal.Copy, isUrgent: proposal.Urgent}
	switch proposal.Kind {
	case planner.RemoveExtra:
		return l.mover.removeExtra(ctx, placement.Reference(), proposal.Copy)
	case planner.AddExtra:
		job.purpose = purposeExtra
		return l.mover.createCopy(ctx, job)
	}
	// The claim keeps a repair from changing other homes while the zone rule is being relied on.
	if !l.queue.claim(placement.Version) {
		return fmt.Errorf("version %s is being repaired or moved", placement.Version)
	}
	defer l.queue.release(placement.Version)
	current, err := l.loadVersion(ctx, placement.Reference())
	if err != nil {
		return err
	}
	if current.Homes != placement.Homes {
		return fmt.Errorf("%w: version %s has generation %d, expected %d", catalog.ErrEditConflict, current.Version, current.Generation, placement.Generation)
	}
	job.purpose, job.placement = purposeOptimizer, current
	return l.mover.createCopy(ctx, job)
}

// loadVersion reads a placement and passes the outcome on to the planner.
func (l *leader) loadVersion(ctx context.Context, reference video.Reference) (*video.Placement, error) {
	placement, err := l.catalog.GetVersion(ctx, reference)
	if err == nil {
		l.planner.SetPlacement(placement)
	} else if errors.Is(err, catalog.ErrNotFound) {
		l.planner.Forget(reference.Version)
	}
	return placement, err
}

func (l *leader) runPlacementLoader(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case references := <-l.planning.missing:
			l.loadPlacements(ctx, references)
		}
	}
}

// loadPlacements gives placements to the planner, reading all shards concurrently.
func (l *leader) loadPlacements(ctx context.Context, references []video.Reference) {
	byShard := map[int][]video.Reference{}
	for _, reference := range references {
		shardIndex := l.catalog.GetShardIndex(reference.ID)
		byShard[shardIndex] = append(byShard[shardIndex], reference)
	}
	var group sync.WaitGroup
	for shardIndex, references := range byShard {
		group.Go(func() {
			placements, err := l.catalog.GetVersions(ctx, shardIndex, references)
			l.logFailure(ctx, "loading placements", err)
			for index, placement := range placements {
				if placement == nil {
					l.planner.Forget(references[index].Version)
				} else {
					l.planner.SetPlacement(placement)
				}
			}
		})
	}
	group.Wait()
}

func (l *leader) runPremiereLoader(ctx context.Context) {
	wait.Repeat(ctx, pollInterval, func() { l.logFailure(ctx, "loading premieres", l.loadPremieres(ctx)) })
}

func (l *leader) loadPremieres(ctx context.Context) error {
	announced, err := l.catalog.ListPremieres(ctx)
	if err != nil {
		return err
	}
	var resolved []planner.Premiere
	for _, premiere := range announced {
		switch age := time.Since(premiere.StartsAt.Add(premiere.Ramp)); {
		case age > premiereRetention:
			err = l.catalog.DeletePremiere(ctx, premiere.VideoID)
		case age < premiereTail:
			var placement *video.Placement
			if placement, err = l.catalog.GetVideo(ctx, premiere.VideoID); err == nil {
				resolved = append(resolved, planner.Premiere{Premiere: premiere, Version: placement.Version})
			}
		}
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
	}
	l.planning.mutex.Lock()
	defer l.planning.mutex.Unlock()
	l.planning.premieres = resolved
	return nil
}
