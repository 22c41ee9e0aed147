package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

// fixture is one gateway and 12 idle servers of 100 reads per second, which carry 600 viewers.
type fixture struct {
	*Controller
	now         time.Time
	wakeupDelay time.Duration
	placement   *video.Placement
	states      [video.TotalFragments + 1]ServerState
}

func newFixture() *fixture {
	f := &fixture{now: time.Unix(1e9, 0), placement: &video.Placement{Record: video.Record{
		Version: video.NewVersion(), SegmentCount: 150, ObjectCount: 150, Duration: 10 * time.Minute,
	}}}
	for fragment := range f.placement.Homes {
		f.placement.Homes[fragment] = video.Copy{Node: video.NodeID(fragment + 1), Fragment: uint8(fragment)}
	}
	f.setStates(ServerState{Rate: 100})
	getTime := func() time.Time { return f.now }
	f.Controller = NewController(Config{
		Enabled: true, Tracker: demand.NewTracker(getTime), Now: getTime, DrawUniform: rand.New(rand.NewPCG(1, 1)).Float64,
		GetServerState: func(id video.NodeID) ServerState { return f.states[id] },
	})
	return f
}

func (f *fixture) setStates(state ServerState) {
	for index := range f.states {
		f.states[index] = state
	}
}

func createPlan(id uint64, serverHeadroom float64) *model.Plan {
	plan := &model.Plan{ID: id, Servers: make([]model.ServerPlan, 13), Admission: model.AdmissionPlan{GatewayCount: 1, Budget: model.StartBudget{Headroom: 1000, Cost: 1}}}
	for node := 1; node < len(plan.Servers); node++ {
		plan.Servers[node] = model.ServerPlan{Up: true, Service: model.Service{Channels: 1, Shift: 0.01}, Headroom: serverHeadroom}
	}
	return plan
}

func (f *fixture) countAdmitted(attempts int) (count int) {
	for range attempts {
		if f.Admit(f.placement) == nil {
			count++
		}
	}
	return count
}

func TestSurgeIsLimitedToHeadroomAfterPause(t *testing.T) {
	f := newFixture()
	plan := createPlan(1, 40)
	f.SetPlan(plan)
	// 11 servers with 40 reads per second each carry 220 viewers.
	assert.InDelta(t, 220, f.countAdmitted(1000), 1)
	f.SetPlan(plan)
	assert.Zero(t, f.countAdmitted(10), "a repeated plan renewed the headroom")
	hold := f.Admit(f.placement)
	f.now = f.now.Add(time.Second)
	f.config.Tracker.TakeReport()
	f.SetPlan(createPlan(2, 1))
	<-hold.NextPlan
	assert.True(t, f.AdmitHeld(hold))
}

func TestOfferedRateThinsStarts(t *testing.T) {
	f := newFixture()
	plan := createPlan(1, 1e4)
	plan.Admission.Budget.OfferedLoad = 4 * plan.Admission.Budget.Headroom / planSeconds
	f.SetPlan(plan)
	assert.InDelta(t, 500, f.countAdmitted(2000), 120)
}

func TestServerReportsReplaceStaleOrAbsentPlan(t *testing.T) {
	f := newFixture()
	assert.InDelta(t, 500, f.countAdmitted(1000), 50)

	f = newFixture()
	f.SetPlan(createPlan(1, 0))
	assert.Zero(t, f.countAdmitted(10))
	f.now = f.now.Add(planLifetime)
	assert.Equal(t, 100, f.countAdmitted(100))
	f.setStates(ServerState{Rate: 100, Utilization: 0.93})
	f.now = f.now.Add(time.Minute)
	assert.Zero(t, f.countAdmitted(10))
}

func TestUnmeasuredClusterAdmitsAll(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	assert.Equal(t, 10_000, f.countAdmitted(10_000))
}

func TestCachedHeadroomAdmitsCachedVideoWithoutHeadroom(t *testing.T) {
	f := newFixture()
	plan := createPlan(1, 0)
	plan.Admission.HotVideos = []model.HotVideo{{Version: f.placement.Version, ClusterCost: 0.01, CachedHeadroom: 1}}
	f.SetPlan(plan)
	assert.InDelta(t, 400, f.countAdmitted(1000), 1)
}

func TestStallsRefuseStartsUntilTheyEnd(t *testing.T) {
	f := newFixture()
	stallVideo := func() *video.Placement {
		other := &video.Placement{Record: f.placement.Record}
		other.Version = video.NewVersion()
		for range 10 {
			f.config.Tracker.EndRequest(f.config.Tracker.BeginRequest(other, demand.SegmentRequest{ArrivedAt: f.now.Add(-3 * time.Second), PlayedAt: f.now.Add(-time.Second)}))
		}
		return other
	}
	assert.NotNil(t, f.Admit(stallVideo()))
	assert.Equal(t, 10, f.countAdmitted(10), "the stalls of one video refuse the starts of others")
	stallVideo()
	assert.Zero(t, f.countAdmitted(10))
	f.now = f.now.Add(10 * time.Second)
	assert.Equal(t, 10, f.countAdmitted(10))
}

func TestSaturatedDisksAdmitWithinLastPlanDuringFailover(t *testing.T) {
	f := newFixture()
	f.SetPlan(createPlan(1, 40))
	f.setStates(ServerState{Rate: 100, Utilization: 1})
	f.now = f.now.Add(10 * time.Second)
	assert.InDelta(t, 220, f.countAdmitted(1000), 1)
	f.now = f.now.Add(10 * time.Second)
	assert.Zero(t, f.countAdmitted(10))
}

func TestSuspicionDoesNotRefuse(t *testing.T) {
	for suspectedCount := range video.TotalFragments + 1 {
		f := newFixture()
		f.SetPlan(createPlan(1, 40))
		for node := 1; node <= suspectedCount; node++ {
			f.states[node].Suspected = true
		}
		assert.Equal(t, 10, f.countAdmitted(10), "%d suspected servers", suspectedCount)
	}
}

func TestStalePlanCountsServersAndNotNodeIDs(t *testing.T) {
	f := newFixture()
	plan := createPlan(1, 0)
	plan.Servers = append(plan.Servers, make([]model.ServerPlan, 1000)...)
	f.SetPlan(plan)
	f.now = f.now.Add(planLifetime)
	assert.InDelta(t, 500, f.countAdmitted(10_000), 50)
}

// playViewers delivers the segments of viewerCount viewers, while waitingCount tasks wait in the gateway.
func (f *fixture) playViewers(viewerCount, waitingCount int, duration time.Duration) {
	for range duration / SampleInterval {
		f.now = f.now.Add(SampleInterval)
		for range viewerCount * int(SampleInterval) / int(video.SegmentDuration) {
			f.config.Tracker.RecordDelivery(f.placement, demand.Delivery{PlayedAt: f.now})
		}
		f.RecordBacklog(waitingCount, f.wakeupDelay)
	}
}

func TestSaturatedGatewayRefusesBesideIdleDisks(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.playViewers(400, 0, 10*time.Second)
	f.playViewers(400, 100, 2*time.Second)
	assert.Equal(t, 1000, f.countAdmitted(1000), "a short backlog is no limit")
	f.playViewers(400, 100, 3*time.Second)
	f.playViewers(400, 0, 10*time.Second)
	assert.Equal(t, 200, f.countAdmitted(200), "a short saturation is soon forgotten")
	f.playViewers(400, 100, 30*time.Second)
	assert.Zero(t, f.countAdmitted(10))
	f.playViewers(200, 0, 10*time.Second)
	assert.InDelta(t, throughputShare*400-200, f.countAdmitted(1000), 30, "the limit outlasts the backlog")
	f.playViewers(400, 0, 2*maxRelaxationTime)
	assert.Equal(t, 1000, f.countAdmitted(1000))
}

func TestWakeupDelayShowsSaturationWithoutRunnableGoroutines(t *testing.T) {
	f := newFixture()
	f.setStates(ServerState{})
	f.wakeupDelay = 200 * time.Millisecond
	f.playViewers(400, 0, 30*time.Second)
	assert.Zero(t, f.countAdmitted(10))
}

func TestOverduePlanAdmitsOnlyReplacementsBeyondItsHeadroom(t *testing.T) {
	// The cluster's headroom is 10 viewers. 40 viewers play when the plan arrives, and all leave.
	countLaterStarts := func(departingWork model.DiskWork) (admittedCount int) {
		f, plan := newFixture(), createPlan(1, 100)
		deliver := func(viewerCount int, work model.DiskWork) {
			for range viewerCount {
				f.config.Tracker.RecordDelivery(f.placement, demand.Delivery{Work: work, PlayedAt: f.now})
			}
		}
		deliver(40, departingWork)
		plan.Admission.Budget.Headroom = 10.0 / video.SegmentSeconds
		f.SetPlan(plan)
		f.setStates(ServerState{Rate: 100, Utilization: 1})
		for range 5 {
			f.now = f.now.Add(video.SegmentDuration)
			deliver(admittedCount, model.DiskWork{Operations: video.DataFragments})
			admittedCount += f.countAdmitted(12)
		}
		return admittedCount
	}
	assert.Equal(t, 50, countLaterStarts(model.DiskWork{Operations: video.DataFragments}))
	assert.Equal(t, 10, countLaterStarts(model.DiskWork{}), "viewers whom a cache served free no disk time")
}
