package controller

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/audit"
	"github.com/sovira/vodstore/internal/controller/gc"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/controller/repair"
	"github.com/sovira/vodstore/internal/controller/replicas"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// leader is one term. It connects the components, each of which has its own state.
type leader struct {
	name     string
	settings Settings
	catalog  *catalog.Leadership
	clock    *pause.Clock
	logger   *slog.Logger
	markers  *markers.Writer
	// isDeposed is set by confirmTerm.
	isDeposed atomic.Bool

	fleet     *health.Fleet
	verifier  *health.Verifier
	mover     *mover.Mover
	repairer  *repair.Repairer
	auditor   *audit.Auditor
	collector *gc.Collector
	rebuilder *recovery.Rebuilder
	publisher *recovery.Publisher
	replicas  *replicas.Optimizer
	peers     *peerSet
	clocks    *clockMonitor
	planning  *planningLoop
	playback  playbackWindow

	undecodableKeys *undecodableKeys
}

func newLeader(name string, settings Settings, leadership *catalog.Leadership, warmPlanner *planner.Planner, markerWriter *markers.Writer, client *http.Client, logger *slog.Logger, metrics *metrics) *leader {
	l := &leader{name: name, settings: settings, catalog: leadership, markers: markerWriter, logger: logger, clock: &pause.Clock{MaxTickGap: health.MaxTickGap}}
	observer := placementObserver{l, metrics}
	l.fleet = health.NewFleet(settings.RepairDelay, l.clock, leadership.Fence, client, logger)
	l.fleet.GetClusterTime = leadership.Now
	l.undecodableKeys = &undecodableKeys{catalog: leadership.Catalog, logger: logger, revisions: map[string]int64{}}
	l.verifier = health.NewVerifier(l.fleet)
	l.peers = &peerSet{clock: l.clock, fence: leadership.Fence, client: client}
	l.clocks = &clockMonitor{catalog: leadership.Catalog, client: client}
	l.mover = mover.New(mover.Config{
		Catalog: leadership, Fleet: l.fleet, Verifier: l.verifier, Observer: observer, Logger: logger, MoveGrace: settings.MoveGrace,
	})
	l.planning = &planningLoop{
		planner: warmPlanner, premieres: newPremiereLoader(leadership, logger),
		fleet: l.fleet, peers: l.peers, mover: l.mover, placements: &placementLoader{loadBatch: l.mover.LoadPlacements}, planSeconds: metrics.planSeconds,
	}
	l.repairer = repair.New(repair.Config{
		Catalog: leadership.Catalog, Fleet: l.fleet, Verifier: l.verifier, Mover: l.mover, Logger: logger,
		GetUploadWeight: l.planning.getUploadWeight, RecordScan: metrics.recordScan, Rebalance: settings.Rebalance, MoveGrace: settings.MoveGrace,
	})
	l.planning.repairer = l.repairer
	l.collector = gc.New(gc.Config{
		Catalog: leadership, Fleet: l.fleet, Logger: logger, IsCopyActive: l.mover.IsActive, AbortCopy: l.abortCopy, ForgetVersion: observer.ForgetVersion,
		DeletedCopies: metrics.deletedCopies, TombstoneRetention: settings.TombstoneRetention,
		GetAuditTimes: func() registry.AuditTimes { return l.auditor.GetReport().AuditTimes },
	})
	l.rebuilder = &recovery.Rebuilder{Catalog: leadership, Fleet: l.fleet, Client: client, Logger: logger}
	l.publisher = &recovery.Publisher{Catalog: leadership.Catalog, Fleet: l.fleet, Logger: logger}
	l.auditor = audit.New(audit.Config{
		Catalog: leadership, Fleet: l.fleet, Mover: l.mover, Repairer: l.repairer, Collector: l.collector, Publisher: l.publisher, Logger: logger,
		RecordScan: metrics.recordScan, MaxInterval: settings.AuditInterval,
	})
	l.replicas = replicas.New(replicas.Config{
		Catalog: leadership, Fleet: l.fleet, Mover: l.mover, Logger: logger, IsEnabled: settings.Policy.Replicas, BudgetFraction: settings.ExtraCopyFraction,
		GetCrowdBytes: func() int64 { return l.planning.planner.GetStatistics().ExtraBytes },
		IsRepairing: func() bool {
			repairCount, _ := l.repairer.CountPendingCopies()
			return repairCount > 0
		},
		IsRestoring: l.mover.IsRestoring, IsRecovering: l.collector.IsSuspended,
	})
	l.planning.replicas = l.replicas
	return l
}

// run leads until ctx ends, a successor is elected or the leader resigns, and returns the reason.
// It calls onReady when the leader can answer requests.
func (l *leader) run(ctx context.Context, onReady func()) error {
	ctx, resign := context.WithCancelCause(ctx)
	defer resign(nil)
	var group sync.WaitGroup
	group.Go(func() { l.clock.Run(ctx) })
	group.Go(func() { resign(l.catalog.Maintain(ctx)) })
	group.Go(func() { resign(l.awaitSuccessor(ctx)) })
	startLoops := func(loops ...func(context.Context)) {
		for _, run := range loops {
			group.Go(func() { run(schema.SkipUndecodableKeys(ctx, l.undecodableKeys.reportKey)) })
		}
	}
	startComponents := sync.OnceFunc(func() {
		l.fleet.WaitForFirstPolls(ctx)
		onReady()
		startLoops(l.keepAddress, l.planning.run, l.clocks.run, l.verifier.RunExpiry, l.collector.Run, l.publishAbandonedWrites, l.undecodableKeys.forgetChangedKeys)
		// An incomplete catalog would make these act on outdated records.
		onComplete := sync.OnceFunc(func() { startLoops(l.repairer.Run, l.auditor.Run, l.publisher.Run, l.replicas.Run) })
		group.Go(func() { l.rebuilder.Run(ctx, onComplete) })
	})
	watcher := l.catalog.NewNodeWatcher(func(nodes []cluster.Node) {
		l.markers.SetNodes(nodes)
		for _, added := range l.fleet.SetNodes(ctx, nodes) {
			group.Go(func() { l.fleet.RunPolls(added, l.repairer.ReportDamaged) })
		}
		for _, added := range l.peers.setNodes(ctx, nodes, l.name) {
			if added.Role == cluster.RoleController {
				group.Go(func() { l.peers.pollStandby(added, l.fleet, resign) })
				group.Go(func() { l.peers.feedShadow(added) })
			} else {
				group.Go(func() { l.peers.pollGateway(added, l.applyGatewayReport) })
			}
		}
		startComponents()
	})
	l.fleet.GetRegistryRevision = func() int64 { return max(watcher.GetRevision(), l.planning.premieres.lastRevision.Load()) }
	watcher.Run(ctx)
	group.Wait()
	return context.Cause(ctx)
}

func (l *leader) abortCopy(ctx context.Context, intent catalog.CopyIntent) error {
	needsAudit, err := l.mover.AbortCopy(ctx, intent)
	if needsAudit {
		l.auditor.RequestAudit()
	}
	return err
}

func (l *leader) applyGatewayReport(gatewayName string, report *control.GatewayReport) {
	l.planning.addDemand(report.Demand)
	l.planning.observations.addReport(gatewayName, report.ReachableNodes, time.Now())
	l.replicas.AddViewing(report.Demand.Viewing)
	l.playback.add(time.Now(), gatewayName, report.Playback)
	for _, bad := range report.BadCopies {
		l.repairer.ReportSuspect(bad.Reference, bad.Copy)
	}
}

func (l *leader) serveVerification(ctx context.Context, request *control.VideoRequest) (*api.Verification, error) {
	return l.repairer.VerifyVideo(ctx, request.VideoID)
}

func (l *leader) serveAuditRequest(context.Context, *control.Empty) (*control.Empty, error) {
	l.auditor.RequestAudit()
	return &control.Empty{}, nil
}

func (l *leader) serveViewCounts(ctx context.Context, request *control.ViewCountsRequest) (*control.Empty, error) {
	return &control.Empty{}, l.replicas.LoadViewCounts(ctx, request)
}

// placementObserver implements mover.Observer.
type placementObserver struct {
	leader *leader
	*metrics
}

func (o placementObserver) SetPlacement(placement *video.Placement) {
	o.leader.planning.planner.SetPlacement(mover.OmitDisplacedHomes(placement))
}

func (o placementObserver) ForgetVersion(version video.Version) {
	o.leader.planning.planner.Forget(version)
	o.leader.repairer.ForgetVersion(version)
}

func (o placementObserver) PublishChange(placement *video.Placement, isUrgent bool) {
	o.leader.peers.publishChange(placement, isUrgent)
	o.leader.peers.recordChangedVersion(placement.Reference())
	o.leader.replicas.ReportChange(placement)
}
