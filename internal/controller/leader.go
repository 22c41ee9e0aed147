package controller

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// leader is the state of one term.
type leader struct {
	name     string
	settings Settings
	catalog  *catalog.Leadership
	client   *http.Client
	logger   *slog.Logger
	metrics  *metrics
	resign   context.CancelCauseFunc
	// goroutines holds everything that the term starts, so that run can wait for it.
	goroutines sync.WaitGroup

	clock    *runningClock
	fleet    *fleet
	peers    *peerSet
	playback playbackWindow
	planner  *planner.Planner
	planning planningState
	mover    *mover
	queue    *taskQueue
	findings *findingSet
	degraded *degradedSet

	repairProgress, moveProgress progressMeter
	garbage                      garbageState
	lastSurvey                   atomic.Pointer[surveyReport]
	effectiveTaskCount           atomic.Int64 // tasks that changed a placement
	surveyRequested              atomic.Bool
}

func newLeader(name string, settings Settings, leadership *catalog.Leadership, client *http.Client, logger *slog.Logger, metrics *metrics) *leader {
	clock := &runningClock{}
	l := &leader{
		name: name, settings: settings, catalog: leadership, client: client, logger: logger, metrics: metrics,
		clock:    clock,
		fleet:    newFleet(settings.RepairDelay, clock),
		peers:    &peerSet{clock: clock, byName: map[string]*peer{}},
		planner:  planner.New(settings.Planner, settings.Policy),
		queue:    newTaskQueue(maxQueuedTasks),
		findings: &findingSet{byVersion: map[video.Version][]finding{}},
		degraded: &degradedSet{entries: map[video.Version]degradedEntry{}},
	}
	l.planning.missing = make(chan []video.Reference, 1)
	l.mover = newMover(l)
	l.garbage.shards = make([]shardGarbage, leadership.ShardCount())
	l.lastSurvey.Store(&surveyReport{})
	return l
}

// run leads until ctx ends, a successor is elected or the leader resigns, and returns the reason.
// It calls onReady when the leader can answer requests.
func (l *leader) run(ctx context.Context, onReady func()) error {
	ctx, l.resign = context.WithCancelCause(ctx)
	defer l.resign(nil)
	l.goroutines.Go(func() { l.clock.run(ctx) })
	l.goroutines.Go(func() { l.resign(l.catalog.Maintain(ctx)) })
	start := sync.OnceFunc(func() {
		l.fleet.waitForFirstPolls(ctx)
		onReady()
		for _, loop := range []func(context.Context){l.runPlanner, l.runPlacementLoader, l.runPremiereLoader, l.runSurveys, l.runTasks} {
			l.goroutines.Go(func() { loop(ctx) })
		}
		for shardIndex := range l.catalog.ShardCount() {
			l.goroutines.Go(func() { l.runCollector(ctx, shardIndex) })
			l.goroutines.Go(func() { l.runExpiry(ctx, shardIndex) })
		}
	})
	l.catalog.NewNodeWatcher(func(nodes []cluster.Node) {
		for _, added := range l.fleet.setNodes(ctx, nodes) {
			l.goroutines.Go(func() { l.pollStorage(added) })
		}
		for _, added := range l.peers.setNodes(ctx, nodes, l.name) {
			poll := l.pollGateway
			if added.Role == cluster.RoleController {
				poll = l.pollStandby
			}
			l.goroutines.Go(func() { poll(added) })
		}
		start()
	}).Run(ctx)
	l.goroutines.Wait()
	return context.Cause(ctx)
}

// logFailure logs an error that a loop recovers from by repeating its work.
func (l *leader) logFailure(ctx context.Context, operation string, err error) {
	if err != nil && ctx.Err() == nil {
		l.logger.Warn(operation+" failed", "error", err)
	}
}
