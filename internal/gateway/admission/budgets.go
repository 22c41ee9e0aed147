package admission

import (
	"cmp"
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// reportedLimit is the highest utilization that servers may report, before the reserve for a pause.
const reportedLimit = 0.99

// maxReportedBacklog, in seconds, is above what the planner allows. It matters before a plan has seen the backlog.
const maxReportedBacklog = 6

// ServerState is what a storage node's own responses and heartbeats say about it.
type ServerState struct {
	Suspected      bool
	AreDisksStuck  bool
	Utilization    float64 // recent fraction of channel time spent on foreground operations
	Rate           float64 // operations per second that it can serve; 0 if unknown
	BacklogSeconds float64
}

// isStuck ignores an old report, whose utilization has been discounted: the disks may have recovered since.
func (s ServerState) isStuck() bool { return s.AreDisksStuck && s.Utilization > 0.5 }

// homeStates are the states of a video's home servers.
type homeStates [video.TotalFragments]ServerState

func (h *homeStates) countSuspected() (count int) {
	for _, state := range h {
		if state.Suspected {
			count++
		}
	}
	return count
}

// isCongested reports whether most of the servers have so much work waiting that players would abandon a further read.
func (h *homeStates) isCongested() bool {
	count := 0
	for _, state := range h {
		if state.Rate > 0 && state.BacklogSeconds > maxReportedBacklog {
			count++
		}
	}
	return 2*count > len(h)
}

// indexedPlan derives a video's budgets from a plan, or estimates them from the servers' reports.
type indexedPlan struct {
	*model.Plan
	hotVideos map[video.Version]*model.HotVideo
	upCount   int
	// pauseReserve is the fastest server's fraction of the capacity.
	pauseReserve float64
}

func newIndexedPlan(plan *model.Plan) indexedPlan {
	indexed := indexedPlan{Plan: plan, hotVideos: map[video.Version]*model.HotVideo{}, pauseReserve: 1.0 / video.TotalFragments}
	for index, hot := range plan.Admission.HotVideos {
		indexed.hotVideos[hot.Version] = &plan.Admission.HotVideos[index]
	}
	var total, fastest float64
	for _, server := range plan.Servers {
		if server.Up {
			total, fastest = total+server.Service.Rate(), max(fastest, server.Service.Rate())
			indexed.upCount, indexed.pauseReserve = indexed.upCount+1, fastest/total
		}
	}
	return indexed
}

func (p *indexedPlan) getClusterBudget(placement *video.Placement) model.StartBudget {
	budget := p.Admission.Budget
	if hot := p.hotVideos[placement.Version]; hot != nil {
		budget.Cost = hot.ClusterCost
	} else {
		budget.Cost *= p.Admission.SizeCost.ComputeFactor(demand.EstimateObjectBytes(placement))
	}
	budget.Cost = cmp.Or(budget.Cost, 1)
	return budget
}

func (p *indexedPlan) getCachedHeadroom(placement *video.Placement) model.StartBudget {
	if hot := p.hotVideos[placement.Version]; hot != nil {
		return model.StartBudget{Headroom: hot.CachedHeadroom, Cost: hot.ClusterCost}
	}
	return model.StartBudget{}
}

func (p *indexedPlan) getVideoBudget(placement *video.Placement, states *homeStates) model.StartBudget {
	if hot := p.hotVideos[placement.Version]; hot != nil && hot.Budget.Cost > 0 {
		return hot.Budget
	}
	return p.combineHeadrooms(placement, states, func(fragment int) float64 {
		if node := placement.Homes[fragment].Node; int(node) < len(p.Servers) && p.Servers[node].Up {
			return p.Servers[node].Headroom
		}
		return p.estimateHeadroom(states[fragment])
	})
}

func (p *indexedPlan) estimateVideoBudget(placement *video.Placement, states *homeStates) model.StartBudget {
	return p.combineHeadrooms(placement, states, func(fragment int) float64 { return p.estimateHeadroom(states[fragment]) })
}

// estimateClusterBudget takes the servers of one video as a sample of the fleet.
func (p *indexedPlan) estimateClusterBudget(placement *video.Placement, states *homeStates) model.StartBudget {
	var total float64
	for _, state := range states {
		if !state.Suspected {
			total += p.estimateHeadroom(state)
		}
	}
	total *= max(1, float64(p.upCount)/video.TotalFragments)
	return model.StartBudget{Headroom: total / video.DataFragments, Cost: p.getClusterBudget(placement).Cost}
}

// combineHeadrooms returns a video's budget, given the headroom of each home server. The new load
// needs a reserve for a pause too, unless that pause has happened.
func (p *indexedPlan) combineHeadrooms(placement *video.Placement, states *homeStates, getHeadroom func(fragment int) float64) model.StartBudget {
	var supplies optimizer.PerFragment
	hasPaused := states.countSuspected() > 0
	for fragment, state := range states {
		if !state.Suspected {
			supplies[fragment] = getHeadroom(fragment)
		}
		// A server with a hung disk answers heartbeats, so it is not suspected.
		node := int(placement.Homes[fragment].Node)
		if node < len(p.Servers) && !p.Servers[node].Up && supplies[fragment] == 0 || state.isStuck() {
			hasPaused = true
		}
	}
	return model.StartBudget{Headroom: optimizer.ComputeMaxRate(supplies[:], !hasPaused), Cost: p.getClusterBudget(placement).Cost}
}

// estimateHeadroom returns the load that a server can add by its own report.
func (p *indexedPlan) estimateHeadroom(state ServerState) float64 {
	spare := max(0, reportedLimit*(1-p.pauseReserve)-state.Utilization)
	if state.Rate == 0 && spare > 0 {
		return math.MaxFloat32 // It has not reported a rate, so it has not been read from.
	}
	return spare * state.Rate
}
