// Package admission decides, in a gateway, whether a new stream may start.
package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// planTimeout is the age from which the servers' own reports replace the plan's headroom.
	planTimeout = 4 * time.Second
	// reportLag is the time in which those reports reflect a new stream.
	reportLag = 2 * time.Second
	// planSeconds is the time in which a plan's headroom may be used up.
	planSeconds = 1.25
	// reportedLimit is the highest reported utilization, before the reserve for a pause.
	reportedLimit = 0.99
	// maxUrgentBacklog is the time that a start's reads may be expected to wait in the queues.
	maxUrgentBacklog = 1.0
	// maxDelayedFraction of the reads may be late. It guards the limits that are not disks.
	maxDelayedFraction = 0.03
	// absorbedMissRatio is the miss ratio under which the cache absorbs a video's new viewers.
	absorbedMissRatio = 0.1
	// maxDebitedVideos bounds the per-video accounting of one interval.
	maxDebitedVideos = 1 << 14
)

// ServerState is what a storage node's own responses and heartbeats say about it.
type ServerState struct {
	Suspected      bool
	BacklogSeconds float64 // queue length divided by the service rate
	Utilization    float64 // recent fraction of channel time spent on foreground operations
	Rate           float64 // operations per second that it can serve; 0 if unknown
}

// Config holds the dependencies of a Controller.
type Config struct {
	// Enabled is policy.Policy.Admission. A disabled Controller admits and counts every start.
	Enabled        bool
	Tracker        *demand.Tracker
	GetServerState func(video.NodeID) ServerState
	Now            func() time.Time
	// DrawUniform returns a random number in [0, 1); the default is rand.Float64.
	DrawUniform func() float64
}

// Controller admits a start if the video's servers have headroom for it after the reserve for a
// pause, and their queues can serve it in time. It is safe for concurrent use.
type Controller struct {
	config Config

	mutex    sync.Mutex
	plan     *model.Plan
	planTime time.Time
	// pauseReserve is the fastest server's fraction of the plan's capacity.
	pauseReserve float64
	upCount      int // servers that are up in the plan
	// The headroom does not reflect the current interval, nor previousWeight of the previous one.
	current, previous debits
	previousWeight    float64
	// offeredRate is a moving average of this gateway's part of the plan's OfferedRate.
	offeredRate float64
}

// debits are the object reads per second that the starts of one interval added.
type debits struct {
	start          time.Time
	offered, total float64
	byVideo        map[video.Version]float64
}

// NewController returns a Controller without a plan.
func NewController(config Config) *Controller {
	if config.DrawUniform == nil {
		config.DrawUniform = rand.Float64
	}
	return &Controller{
		config: config, plan: &model.Plan{}, pauseReserve: 1.0 / video.TotalFragments,
		current: debits{start: config.Now(), byVideo: map[video.Version]float64{}},
	}
}

// SetPlan replaces the plan. It ignores nil and the plan of a controller without demand reports.
func (c *Controller) SetPlan(plan *model.Plan) {
	if plan == nil || plan.GatewayCount == 0 {
		return
	}
	var total, fastest float64
	upCount := 0
	for _, server := range plan.Servers {
		if server.Up {
			upCount++
			total += server.Service.Rate()
			fastest = max(fastest, server.Service.Rate())
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if plan.ID == c.plan.ID {
		return
	}
	c.plan, c.planTime, c.upCount = plan, c.config.Now(), upCount
	if total > 0 {
		c.pauseReserve = fastest / total
	}
	c.startInterval(c.planTime, c.config.Tracker.GetReportAge())
}

// startInterval begins an interval whose headroom does not reflect the starts of the last lag.
func (c *Controller) startInterval(now time.Time, lag time.Duration) {
	const memory = 4 // seconds, as in the planner
	elapsed := max(now.Sub(c.current.start).Seconds(), 1e-3)
	c.offeredRate += -math.Expm1(-elapsed/memory) * (c.current.offered/elapsed - c.offeredRate)
	c.previous, c.previousWeight = c.current, min(1, lag.Seconds()/elapsed)
	c.current = debits{start: now, byVideo: map[video.Version]float64{}}
}

// Admit decides on one start and records the decision in the tracker. For a refusal it returns the
// time after which the viewer should retry, in whole seconds.
func (c *Controller) Admit(placement *video.Placement) (admitted bool, retryAfter time.Duration) {
	activity := c.config.Tracker.GetActivity(placement)
	cost := demand.EstimateViewerRate(placement) * activity.MissRatio
	if c.config.Enabled && activity.MissRatio > absorbedMissRatio && !c.reserve(placement, activity, cost) {
		c.config.Tracker.RecordRefusal(placement, cost)
		// A random delay keeps refused viewers from returning together.
		return false, time.Duration(2+4*c.config.DrawUniform()) * time.Second
	}
	c.config.Tracker.RecordStart(placement, cost)
	return true, 0
}

// reserve debits cost, in object reads per second, if the cluster and the video have that headroom.
func (c *Controller) reserve(placement *video.Placement, activity demand.Activity, cost float64) bool {
	// A start does not name its position, so the last read stands for where the viewers are.
	var copies []video.Copy
	var states []ServerState
	for _, held := range placement.ListCopies() {
		if held.Range.Contains(activity.LastObject) {
			copies, states = append(copies, held), append(states, c.config.GetServerState(held.Node))
		}
	}
	backlog, readableCount := findBacklog(copies, states)

	now := c.config.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFresh := now.Sub(c.planTime) < planTimeout
	if !isFresh && now.Sub(c.current.start) > reportLag {
		c.startInterval(now, reportLag)
	}
	c.current.offered += cost
	if readableCount < video.DataFragments {
		return true // Suspicion is not overload: the reads will try every server.
	}
	if backlog*activity.UrgentFraction > maxUrgentBacklog || activity.DelayedFraction > maxDelayedFraction {
		return false
	}
	videoBudget, clusterBudget := c.computeVideoBudget(placement, copies, states, isFresh), c.computeClusterBudget(states, isFresh)
	videoDebit := c.current.byVideo[placement.Version] + c.previousWeight*c.previous.byVideo[placement.Version]
	clusterDebit := c.current.total + c.previousWeight*c.previous.total
	if c.config.DrawUniform() >= min(computeAdmittedFraction(videoBudget), computeAdmittedFraction(clusterBudget)) ||
		!c.isWithinShare(videoDebit, videoBudget, cost) || !c.isWithinShare(clusterDebit, clusterBudget, cost) {
		return false
	}
	c.current.total += cost
	if len(c.current.byVideo) < maxDebitedVideos {
		c.current.byVideo[placement.Version] += cost
	}
	return true
}

// computeAdmittedFraction returns the fraction of the attempted starts that fills the headroom by
// the next plan. Applying it on every gateway needs no coordination among them.
func computeAdmittedFraction(budget model.StartBudget) float64 {
	return budget.Headroom / (planSeconds*budget.OfferedRate + 1e-9)
}

// isWithinShare limits a surge that the plan's OfferedRate does not reflect yet. A gateway may use
// its share of the headroom, and always what chance may add to its share of the expected starts.
func (c *Controller) isWithinShare(debit float64, budget model.StartBudget, cost float64) bool {
	share := max(1/float64(max(c.plan.GatewayCount, 1)), min(1, c.offeredRate/(c.plan.Budget.OfferedRate+1e-9)))
	expected := share * min(budget.Headroom, planSeconds*budget.OfferedRate)
	return debit <= max(share*budget.Headroom, expected+(1-share)*(cost+3*math.Sqrt(expected*cost)))
}

// findBacklog returns the backlog of the 8th least loaded fragment, and the number of fragments on
// servers that are not suspected.
func findBacklog(copies []video.Copy, states []ServerState) (backlog float64, readableCount int) {
	backlogs := slices.Repeat([]float64{math.Inf(1)}, video.TotalFragments)
	for i, held := range copies {
		if !states[i].Suspected {
			if math.IsInf(backlogs[held.Fragment], 1) {
				readableCount++
			}
			backlogs[held.Fragment] = min(backlogs[held.Fragment], states[i].BacklogSeconds)
		}
	}
	slices.Sort(backlogs)
	return backlogs[video.DataFragments-1], readableCount
}

// computeVideoBudget returns the budget for the new viewers of one video.
func (c *Controller) computeVideoBudget(placement *video.Placement, copies []video.Copy, states []ServerState, isFresh bool) model.StartBudget {
	if isFresh {
		for _, hot := range c.plan.HotVideos {
			if hot.Version == placement.Version {
				return hot.Budget
			}
		}
	}
	var supplies optimizer.PerFragment
	reservePause := true
	for i, held := range copies {
		server := c.getServerPlan(held.Node)
		switch {
		case states[i].Suspected:
			// The pause that the reserve is for has happened.
			reservePause = reservePause && i >= video.TotalFragments
		case isFresh && server.Up:
			supplies[held.Fragment] += server.Headroom
		default:
			supplies[held.Fragment] += c.computeReportedHeadroom(states[i])
		}
	}
	return model.StartBudget{Headroom: optimizer.ComputeMaxRate(supplies, reservePause)}
}

// computeClusterBudget returns the budget for all new viewers. Without a fresh plan, the servers of
// one video are a sample of the fleet.
func (c *Controller) computeClusterBudget(states []ServerState, isFresh bool) model.StartBudget {
	if isFresh && c.upCount > 0 {
		return c.plan.Budget
	}
	var total float64
	for _, state := range states {
		if !state.Suspected {
			total += c.computeReportedHeadroom(state)
		}
	}
	return model.StartBudget{Headroom: total * max(1, float64(c.upCount)/float64(len(states))) / video.DataFragments}
}

// computeReportedHeadroom returns the reads per second that a server can add by its own report.
func (c *Controller) computeReportedHeadroom(state ServerState) float64 {
	spare := max(0, reportedLimit*(1-c.pauseReserve)-state.Utilization)
	if state.Rate == 0 && spare > 0 {
		return math.MaxFloat32 // It has not reported a rate, so it has not been read from.
	}
	return spare * state.Rate
}

func (c *Controller) getServerPlan(node video.NodeID) model.ServerPlan {
	if int(node) >= len(c.plan.Servers) {
		return model.ServerPlan{}
	}
	return c.plan.Servers[node]
}
