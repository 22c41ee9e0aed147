// Package planner is the controller's decision loop. From the servers' measurements and the
// gateways' demand it computes the plan, and proposes moves and extra copies. It does no I/O.
package planner

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
	"github.com/sovira/vodstore/internal/model/policy"
)

// Planner holds the state between steps. It is safe for concurrent use.
type Planner struct {
	config Config
	policy policy.Policy

	// mutex guards the following fields. Each exported method holds it throughout.
	mutex                sync.Mutex
	random               *rand.Rand
	now                  time.Time
	reportedAt           time.Time // of the last step with demand reports
	fleet                fleet
	videos               videoTable
	calibration          calibration
	totals               totals
	pausedViewers        pausedViewers
	pausedShare          float64 // of the capacity, in the pause that the last step reserved for
	solver               optimizer.PriceSolver
	flows                []optimizer.Flow // the committed load; reused between steps
	flowBuffer           []optimizer.Flow // of listFlows
	plan                 *model.Plan
	weights              []float64 // of the servers, under plan
	pending              pendingProposals
	copyCredit           float64   // storage operations that new copies may spend
	urgentCopyProposedAt time.Time // the last proposal of an extra copy for a crowd
	statistics           Statistics
	shedding             shedding
	lending              lending
}

// New returns a Planner for one term of leadership.
func New(config Config, policy policy.Policy) *Planner {
	return &Planner{
		config: config, policy: policy, random: rand.New(rand.NewPCG(1, 1)),
		videos:  videoTable{byVersion: map[video.Version]*videoState{}},
		solver:  optimizer.PriceSolver{TailWeight: config.TailWeight},
		plan:    &model.Plan{},
		pending: pendingProposals{byVersion: map[video.Version][]Proposal{}, failedAt: map[video.NodeID]time.Time{}},
	}
}

// Step computes a new plan. The controller calls it about once a second.
func (p *Planner) Step(input Input) Output {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := 1.0
	if !p.now.IsZero() {
		elapsed = max(input.Now.Sub(p.now).Seconds(), 1e-3)
	}
	p.now = input.Now
	p.fleet.update(input.Servers, elapsed)
	// Reports that have missed a step cover its time too.
	reportedSeconds := elapsed
	if gap := p.now.Sub(p.reportedAt); gap <= reportTimeout {
		reportedSeconds = max(gap.Seconds(), elapsed)
	}
	p.videos.update(input, reportedSeconds, p.fleet.unit)
	if len(input.Demand) > 0 {
		p.reportedAt = p.now
		p.calibration.update(&p.fleet, &p.videos, reportedSeconds)
	}
	p.updateCommitments()
	p.pausedViewers.update(p.videos.lastReports, input.Demand, p.now, elapsed, p.totals.computeViewerLoad())
	// Those who have paused are past the time of early exits.
	playingShare := p.totals.presentLoad / max(p.totals.presentLoad+p.pausedViewers.sumLoad(), 1e-9)
	p.videos.viewers.departureRate, p.videos.viewers.windowSeconds = playingShare*p.pausedViewers.departures.getContinuingRate(), p.totals.windowSeconds

	p.flows = p.listFlows(p.flows[:0], 0)
	balance := p.computeBalance(optimizer.ThinFlows(p.flows, maxBalancedFlows))
	p.fleet.smoothUtilizations(balance, elapsed)
	p.plan = &model.Plan{ID: uint64(p.now.UnixNano()), Servers: p.planServers(balance)}
	p.statistics = p.computeStatistics(balance)
	p.planShedding(input.Demand, elapsed)
	p.planAdmission(balance, input.UsefulCopyFraction, elapsed)

	output := Output{Plan: p.plan}
	if !input.IsLoadingPlacements {
		output.Missing = p.videos.listMissing(p.now)
	}
	if input.IsShadow {
		return output
	}
	p.addCopyCredit(sum(balance.Loads), elapsed)
	output.Proposals = p.proposeExtraCopies()
	// Where read replicas serve most misses, moving them relieves the same disks for less.
	areReplicasDominant := p.videos.reads.countCopiesPerMiss() < video.DataFragments/2
	yieldsToReplicas := input.AreReplicasMoving && areReplicasDominant
	spareSlots := 0
	if !areReplicasDominant && !input.AreRepairsPending {
		spareSlots = p.countSpareMoves()
	}
	// A crowd shifts the load from chunk to chunk, and moves would only chase it.
	if p.policy.Moves && !yieldsToReplicas && p.now.Sub(p.urgentCopyProposedAt) > retention {
		output.Proposals = append(output.Proposals, p.proposeMoves(balance, spareSlots)...)
	}
	return output
}

// SetPlacement supplies a placement: one listed in Output.Missing, one that any move, repair or
// extra copy changed, and after an election each one that has extra copies. It ignores older
// generations, and versions that have neither demand nor extra copies.
func (p *Planner) SetPlacement(placement *video.Placement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	placement, replicatedShare := omitReplicas(placement)
	state := p.videos.byVersion[placement.Version]
	if state == nil && len(placement.Extras) > 0 {
		state = p.videos.add(placement.Reference())
	}
	if state != nil && (state.placement == nil || state.placement.Generation <= placement.Generation) {
		state.placement, state.replicatedShare = placement, replicatedShare
		if state.positions == nil && len(placement.Extras) > 0 {
			// After an election, the next step must already know which ranges are being read.
			state.positions = make([]float64, placement.ObjectCount)
		}
	}
}

// omitReplicas returns placement without its read replicas, and the fraction of its bytes that they hold.
func omitReplicas(placement *video.Placement) (_ *video.Placement, replicatedShare float64) {
	if !slices.ContainsFunc(placement.Extras, video.Copy.IsReplica) {
		return placement, 0
	}
	for _, extra := range placement.Extras {
		if extra.IsReplica() && !extra.IsAlternate() {
			replicatedShare += float64(placement.EstimateCopyBytes(extra)) / float64(video.DataFragments*placement.FragmentBytes+1)
		}
	}
	extras := slices.DeleteFunc(slices.Clone(placement.Extras), video.Copy.IsReplica)
	return &video.Placement{Record: placement.Record, Extras: extras}, min(replicatedShare, 1)
}

// Forget drops a version that no longer exists.
func (p *Planner) Forget(version video.Version) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if state := p.videos.byVersion[version]; state != nil {
		*state = videoState{reference: state.reference, requestedAt: p.now}
	}
}

// Complete reports the outcome of a proposal. After a success, call SetPlacement first.
func (p *Planner) Complete(proposal Proposal, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pending.complete(proposal, err, p.now)
}
