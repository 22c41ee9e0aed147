package controller

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxShadowAge is the time without input after which a shadow's demand and placements are outdated.
	maxShadowAge = 30 * time.Second
	// maxShadowReportAge bounds the reports that wait for a step.
	maxShadowReportAge = 5 * time.Second
)

// shadowPlanner repeats the leader's planning steps on a standby, so that its first plan as
// the leader has admission budgets (journal/warm-standby.md).
type shadowPlanner struct {
	settings Settings
	catalog  *catalog.Catalog
	logger   *slog.Logger
	loads    sync.WaitGroup

	// forwardedAt is when the leader last passed a report on.
	forwardedAt atomic.Pointer[time.Time]
	reportMutex sync.Mutex // guards reports
	reports     []receivedDemand

	mutex      sync.Mutex // guards the following fields
	planner    *planner.Planner
	placements *placementLoader
	fence      cluster.Fence
	steppedAt  time.Time
	lastInput  planner.Input // without the demand
	interim    interimState
}

type receivedDemand struct {
	model.Demand
	receivedAt time.Time
}

func (s *shadowPlanner) addDemand(demand model.Demand) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.dropOldReports()
	s.reports = append(s.reports, receivedDemand{demand, time.Now()})
}

// dropOldReports requires reportMutex.
func (s *shadowPlanner) dropOldReports() {
	for len(s.reports) > 0 && time.Since(s.reports[0].receivedAt) > maxShadowReportAge {
		s.reports = s.reports[1:]
	}
}

func (s *shadowPlanner) takeDemand() (demand []model.Demand) {
	s.reportMutex.Lock()
	defer s.reportMutex.Unlock()
	s.dropOldReports()
	for _, report := range s.reports {
		demand = append(demand, report.Demand)
	}
	s.reports = nil
	return demand
}

// isCurrent reports whether the shadow describes the present state of the incarnation of fence.
func (s *shadowPlanner) isCurrent(fence cluster.Fence) bool {
	return s.planner != nil && s.fence.Incarnation == fence.Incarnation && time.Since(s.steppedAt) < maxShadowAge
}

// applyStep ignores the step of a deposed leader. It loads placements until ctx ends.
func (s *shadowPlanner) applyStep(ctx context.Context, step *planningStep) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isCurrent(s.fence) && step.Fence.Precedes(s.fence) {
		return
	} else if !s.isCurrent(step.Fence) {
		s.planner = planner.New(s.settings.getPlannerConfig(), s.settings.Policy)
		s.placements = &placementLoader{loadBatch: s.newBatchLoader(s.planner)}
	}
	s.fence, s.steppedAt, s.interim = step.Fence, time.Now(), interimUnchecked
	step.Input.Now, step.Input.IsShadow, step.Input.IsLoadingPlacements = s.steppedAt, true, s.placements.isLoading.Load()
	s.lastInput, step.Input.Demand = step.Input, s.takeDemand()
	if missing := s.planner.Step(step.Input).Missing; len(missing) > 0 {
		s.placements.startLoading(ctx, &s.loads, missing)
	}
	if changed, load := s.planner.SelectTracked(step.Changed), s.placements.loadBatch; len(changed) > 0 {
		s.loads.Go(func() { load(ctx, changed) })
	}
}

func (s *shadowPlanner) newBatchLoader(target *planner.Planner) func(context.Context, []video.Reference) {
	return func(ctx context.Context, references []video.Reference) {
		err := mover.VisitPlacements(ctx, s.catalog, references, func(index int, placement *video.Placement) {
			if placement == nil {
				target.Forget(references[index].Version)
			} else {
				target.SetPlacement(mover.OmitDisplacedHomes(placement))
			}
		})
		loop.LogFailure(ctx, s.logger, "loading placements", err)
	}
}

// takePlanner returns the planner for the term of fence, which is a new one unless the shadow is current.
func (s *shadowPlanner) takePlanner(fence cluster.Fence) *planner.Planner {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	taken := s.planner
	if !s.isCurrent(fence) {
		taken = planner.New(s.settings.getPlannerConfig(), s.settings.Policy)
	}
	s.planner = nil
	return taken
}

func (p *Process) serveReport(_ context.Context, encoded *control.EncodedGatewayReport) (*control.Empty, error) {
	report, err := control.DecodeGatewayReport(*encoded)
	if err == nil && p.standbyContext.Load() != nil {
		p.shadow.forwardedAt.Store(new(time.Now()))
		p.shadow.addDemand(report.Demand)
	}
	return &control.Empty{}, err
}

// serveStep answers at once on the leader, which has nothing to learn from a predecessor.
func (p *Process) serveStep(_ context.Context, step *planningStep) (*control.Empty, error) {
	if ctx := p.standbyContext.Load(); ctx != nil {
		p.shadow.applyStep(*ctx, step)
	}
	return &control.Empty{}, nil
}
