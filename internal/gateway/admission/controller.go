// Package admission decides, in a gateway, whether a new stream may start. It does no I/O.
package admission

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

const (
	// MaxHold is how long a start may wait for the next plan. It leaves half of the startup limit
	// for the first segment.
	MaxHold = time.Second
	// From the age staleAge of a plan the servers' own reports may admit a start too, and from
	// planLifetime only they.
	staleAge, planLifetime = 4 * time.Second, 30 * time.Second
	// reportLag is the time in which those reports reflect a new stream.
	reportLag   = 2 * time.Second
	planSeconds = model.PlanSeconds
	// burstRenewalSeconds is the time in which the disks are taken to clear the first reads of a full headroom.
	burstRenewalSeconds = 10
	// The plan's RequestUtilization holds up to maxExtrapolationFactor times the requests at its arrival. It is
	// that of the busiest servers, so with few viewers it ignores the rest of the fleet.
	maxExtrapolationFactor = 8
	// maxDebitedVideos bounds the per-video accounting of one interval.
	maxDebitedVideos = 1 << 14
)

// Config holds the dependencies of a Controller.
type Config struct {
	// Enabled is policy.Policy.Admission. A disabled Controller admits and counts every start.
	Enabled        bool
	Tracker        *demand.Tracker
	GetServerState func(video.NodeID) ServerState
	Now            func() time.Time
	// DrawUniform returns a random number in [0, 1).
	DrawUniform func() float64
}

// Controller spends this gateway's share of the plan's budgets. It is safe for concurrent use.
type Controller struct {
	config          Config
	maxWindowLength atomic.Int64 // the last result of recovery

	// mutex guards the following fields, so that a start is checked and debited in one step. It is taken
	// before the mutex of config.Tracker.
	mutex    sync.Mutex
	plan     indexedPlan
	nextPlan chan struct{}
	// planned holds the debits that the plan does not reflect, and reported those that the servers'
	// reports do not.
	planned, reported unreportedLoad
	ratesAtPlan       demand.RequestRates
	// offeredLoad is a moving average of this gateway's part of the plan's OfferedLoad, and
	// offeredSincePlan the sum that it does not include yet.
	offeredLoad, offeredSincePlan float64
	gatewayLimit                  gatewayLimit
	recovery                      recovery
}

// NewController returns a Controller without a plan.
func NewController(config Config) *Controller {
	c := &Controller{config: config, plan: newIndexedPlan(&model.Plan{}), nextPlan: make(chan struct{})}
	c.planned.startInterval(config.Now().Add(-planLifetime), 0)
	return c
}

// SetPlan replaces the plan. It ignores the plan of a controller without demand reports.
func (c *Controller) SetPlan(plan *model.Plan) {
	indexed, now := newIndexedPlan(plan), c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if plan.Admission.GatewayCount == 0 || indexed.upCount == 0 || plan.ID == c.plan.ID {
		return
	}
	const timeConstantSeconds = 4 // as in the planner
	elapsed := max(now.Sub(c.planned.start).Seconds(), 1e-3)
	c.offeredLoad += -math.Expm1(-elapsed/timeConstantSeconds) * (c.offeredSincePlan/elapsed - c.offeredLoad)
	c.plan, c.offeredSincePlan, c.ratesAtPlan = indexed, 0, c.config.Tracker.GetRequestRates()
	c.planned.startInterval(now, c.config.Tracker.GetReportAge())
	close(c.nextPlan)
	c.nextPlan = make(chan struct{})
}

// Hold is a start that does not fit under the present plan. The caller should wait until NextPlan is
// closed, for at most MaxHold, and then call AdmitHeld.
type Hold struct {
	NextPlan <-chan struct{}
	// Resource is what the start lacked at the latest decision.
	Resource  api.Resource
	placement *video.Placement
	// draw is kept, because a second draw would admit more than the plan's fraction of the starts.
	draw float64
}

// Admit returns nil if it has admitted a new start.
func (c *Controller) Admit(placement *video.Placement) *Hold {
	c.config.Tracker.RecordAttempt(placement)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offeredSincePlan += demand.EstimateViewerRate(placement) * c.plan.getClusterBudget(placement).Cost
	draw := c.config.DrawUniform()
	if lacking := c.decide(placement, draw, false); lacking != "" {
		c.planned.addHold(placement.Version)
		return &Hold{c.nextPlan, lacking, placement, draw}
	}
	return nil
}

// AdmitHeld makes the final decision on a start.
func (c *Controller) AdmitHeld(hold *Hold) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hold.Resource = c.decide(hold.placement, hold.draw, c.planned.countHolds(hold.placement.Version) == 1)
	return hold.Resource == ""
}

// decide admits a start, or returns the resource that it lacks. isSoleHold means that it was held, and no other of its video.
func (c *Controller) decide(placement *video.Placement, draw float64, isSoleHold bool) (lacking api.Resource) {
	if c.config.Enabled {
		if c.config.Tracker.IsStalling(placement) {
			return c.explainLateness(placement)
		}
		if lacking = c.reserve(placement, draw, isSoleHold); lacking != "" {
			return lacking
		}
	}
	c.config.Tracker.RecordStart(placement)
	c.recovery.startedRate += demand.EstimateViewerRate(placement)
	return ""
}

// IsLateDespiteHeadroom reports whether this gateway refuses all starts because its segments are late, while the plan
// has room for them. The cause may then be its own network, and another gateway can take the start.
func (c *Controller) IsLateDespiteHeadroom() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	budget := c.plan.Admission.Budget
	hasHeadroom := c.config.Now().Sub(c.planned.start) < staleAge && budget.Headroom > planSeconds*budget.OfferedLoad
	return c.config.Enabled && hasHeadroom && c.config.Tracker.AreSeveralVideosStalling()
}

// explainLateness returns the likely cause of late segments.
func (c *Controller) explainLateness(placement *video.Placement) api.Resource {
	if c.gatewayLimit.isSaturated() {
		return api.ResourceGatewayCPU
	}
	busyCount := 0
	for _, home := range placement.Homes {
		if state := c.config.GetServerState(home.Node); state.Suspected || state.Utilization > model.SaturatedUtilization {
			busyCount++
		}
	}
	return model.ExplainLateness(busyCount, video.TotalFragments)
}

// reserve debits a start if the gateway, the cluster and the video have the headroom for it.
func (c *Controller) reserve(placement *video.Placement, draw float64, isSoleHold bool) (lacking api.Resource) {
	now, rate := c.config.Now(), demand.EstimateViewerRate(placement)
	if now.Sub(c.reported.start) > reportLag {
		c.reported.startInterval(now, reportLag)
	}
	rates := c.config.Tracker.GetRequestRates()
	if c.gatewayLimit.weighRate(rates.Committed+rate, rates.CommittedBytes+rate*demand.EstimateObjectBytes(placement)) > c.gatewayLimit.computeMaxRate(now) {
		return api.ResourceGatewayCPU
	}
	var states homeStates
	lastingUtilization := c.plan.Admission.RequestUtilization * min(rates.Playing, maxExtrapolationFactor*c.ratesAtPlan.Committed) / c.getShare()
	for fragment, home := range placement.Homes {
		states[fragment] = c.config.GetServerState(home.Node)
		states[fragment].Utilization = max(states[fragment].Utilization, lastingUtilization)
	}
	clusterBudget := c.plan.getClusterBudget(placement)
	fitsVideo := func(debits *unreportedLoad, budget model.StartBudget) bool {
		return c.isWithinShare(budget, budget.Cost*debits.getRate(placement.Version), rate, draw)
	}
	age := now.Sub(c.planned.start)
	// Until the next plan, as in a failover, the debits of the video's expected starts keep growing.
	videoBudget := c.plan.getVideoBudget(placement, &states)
	videoBudget = videoBudget.ExpectStarts(videoBudget.OfferedLoad * age.Seconds() / planSeconds)
	fitsPlan := age < planLifetime && c.fitsCluster(clusterBudget, rates, age, rate, draw)
	switch {
	case states.countSuspected() > video.ParityFragments:
		// Suspicion is not overload: the reads will try every server.
	case (states.isCongested() || c.recovery.areMostStalled(now)) && c.plan.getCachedHeadroom(placement).Headroom == 0:
		return api.ResourceDiskQueues
	case fitsPlan && fitsVideo(&c.planned, videoBudget):
	case fitsPlan && isSoleHold && videoBudget.OfferedLoad == 0 && videoBudget.Cost*(c.planned.getRate(placement.Version)+rate) <= videoBudget.Headroom:
		// The shares guard against a surge on all gateways, which would have brought further starts during the hold.
	case age < planLifetime && fitsVideo(&c.planned, c.plan.getCachedHeadroom(placement)):
	case age >= staleAge && c.isWithinShare(c.plan.estimateClusterBudget(placement, &states), c.reported.getLoad(), rate, draw) &&
		fitsVideo(&c.reported, c.plan.estimateVideoBudget(placement, &states)):
	case fitsPlan:
		return api.ResourceServers
	case age < planLifetime:
		return cmp.Or(c.plan.Admission.LimitingResource, api.ResourceDisks)
	default:
		return api.ResourceDisks
	}
	c.planned.add(placement.Version, rate, clusterBudget.Cost)
	c.reported.add(placement.Version, rate, clusterBudget.Cost)
	return ""
}

// fitsCluster is isWithinShare for the plan's cluster budget. Once the next plan is overdue, as in a failover:
//   - Starts that only replace departed viewers are free: those that have raised neither the gateway's
//     requests, nor its misses, nor its bytes. Otherwise a steady audience would use up any headroom.
//   - The room for first reads in the queues returns, up to the lasting headroom.
func (c *Controller) fitsCluster(budget model.StartBudget, rates demand.RequestRates, planAge time.Duration, rate, draw float64) bool {
	debit := c.planned.getLoad()
	if overdueSeconds := planAge.Seconds() - planSeconds; overdueSeconds > 0 {
		growth := max(0, rates.Committed-c.ratesAtPlan.Committed, rates.Missed-c.ratesAtPlan.Missed)
		if objectBytes := c.plan.Admission.SizeCost.ObjectBytes; objectBytes > 0 {
			growth = max(growth, (rates.CommittedBytes-c.ratesAtPlan.CommittedBytes)/objectBytes)
		}
		debit = min(debit, growth*c.plan.Admission.Budget.Cost)
		budget.Headroom = max(budget.Headroom, min(budget.Headroom*(1+overdueSeconds/burstRenewalSeconds), c.plan.Admission.LastingHeadroom))
	}
	return c.isWithinShare(budget, debit, rate, draw)
}

// getShare returns this gateway's fraction of the starts.
func (c *Controller) getShare() float64 {
	limits := &c.plan.Admission
	return max(1/float64(max(limits.GatewayCount, 1)), min(1, c.offeredLoad/(limits.Budget.OfferedLoad+1e-9)))
}

// isWithinShare reports whether a budget, of which this gateway has spent debit, allows a start.
//
// Every gateway admits the fraction of the attempts that fills the headroom by the next plan, which
// needs no coordination. Against a surge that the plan has not seen, a gateway is also limited to its
// share of the headroom, or to what chance may add to its share of the expected starts.
func (c *Controller) isWithinShare(budget model.StartBudget, debit, rate, draw float64) bool {
	if draw*planSeconds*budget.OfferedLoad >= budget.Headroom {
		return false
	}
	share, load := c.getShare(), rate*budget.Cost
	expected := share * min(budget.Headroom, planSeconds*budget.OfferedLoad)
	return debit <= max(share*budget.Headroom-load, expected+(1-share)*(load+3*math.Sqrt(expected*load)))
}
