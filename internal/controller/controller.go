// Package controller is the elected process that runs the planner and maintains the stored copies:
// moves, repair, drain, rebalancing, audits and garbage collection. It moves no bytes itself.
//
// Packages health, audit, repair, mover and gc do the maintenance, and this one connects them with
// the planner and the gateways. Nothing in memory has to survive a failover, but a standby shadows the planner. See docs/design.md.
package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/model/policy"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/clustertime"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

const (
	resignTimeout = time.Second
	// handoverDelay is how long a controller that resigned leaves the election to the others.
	handoverDelay = 3 * time.Second
)

// Config holds the flags of a controller.
type Config struct {
	node.Config `embed:""`
	Settings    `embed:""`
}

// Settings are the flags that govern a term of leadership.
type Settings struct {
	Policy  policy.Policy  `default:"full" help:"Placement and read policy; the same on all gateways and controllers."`
	Planner planner.Config `embed:""`
	// ExtraCopyFraction is nil for the default.
	ExtraCopyFraction *float64 `help:"Limit on extra copies and read replicas, as a fraction of the stored bytes (default: read replicas use the free space, and extra copies 0.05)."`

	RepairDelay        time.Duration `default:"60s" help:"How long a storage node may be down, or a disk hung, before its fragments are rebuilt. Endangered videos do not wait."`
	MoveGrace          time.Duration `default:"15s" help:"How long a moved fragment or removed extra copy stays readable at its old location."`
	AuditInterval      time.Duration `default:"6h" help:"Longest time between comparisons of all inventories with the catalog. Small catalogs are compared every minute."`
	TombstoneRetention time.Duration `default:"720h" help:"How long a deleted version is remembered, so that its files are deleted if a node returns with them. It is extended while a registered storage node or one of its disks is absent."`
	Rebalance          bool          `default:"true" negatable:"" help:"Move fragments onto new storage nodes and replaced disks."`
}

func (s Settings) validate() error {
	if s.RepairDelay < 0 || s.MoveGrace < 0 || s.AuditInterval <= 0 || s.TombstoneRetention <= 0 {
		return fmt.Errorf("invalid durations --repair-delay %s --move-grace %s --audit-interval %s --tombstone-retention %s: expected the first two to be at least 0 and the others positive",
			s.RepairDelay, s.MoveGrace, s.AuditInterval, s.TombstoneRetention)
	}
	return s.getPlannerConfig().Validate()
}

func (s Settings) getPlannerConfig() planner.Config {
	s.Planner.ExtraCopyFraction = *cmp.Or(s.ExtraCopyFraction, &planner.DefaultConfig.ExtraCopyFraction)
	return s.Planner
}

// Process is a controller across its terms.
type Process struct {
	*node.Node
	settings Settings
	catalog  *catalog.Catalog
	clock    *clustertime.Clock
	markers  *markers.Writer
	metrics  *metrics
	term     atomic.Pointer[leader] // nil on a standby
	shadow   *shadowPlanner
	// standbyContext is set while the process campaigns.
	standbyContext atomic.Pointer[context.Context]
	// isLeaderSilent is signaled at each poll of the election that finds the leader's heartbeat overdue.
	isLeaderSilent chan struct{}
}

// Run serves as a standby or as the leader until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.validate(); err != nil {
		return err
	}
	base, err := node.New(cluster.RoleController, config.Config)
	if err != nil {
		return err
	}
	store, err := catalog.Open(base.Credentials)
	if err != nil {
		return err
	}
	defer store.Close()
	controller := New(base, store, config.Settings)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return base.Serve(groupContext) })
	group.Go(func() error { return controller.RunTerms(groupContext) })
	group.Go(func() error {
		for wait.Sleep(groupContext, catalogCheckInterval) {
			if base.Ready.Load() { // The registration has verified the shard count.
				controller.updateCatalogMetric(groupContext)
			}
		}
		return nil
	})
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// New adds the controller's procedures to base.Mux, and sets the clock and the marker writer of store.
func New(base *node.Node, store *catalog.Catalog, settings Settings) *Process {
	p := &Process{Node: base, settings: settings, catalog: store, isLeaderSilent: make(chan struct{}, 1), markers: markers.Attach(store, base.Client)}
	p.clock = base.NewClusterClock(func(ctx context.Context) []cluster.Node {
		registered, _ := store.ListNodes(ctx) // After a failure, the metadata members remain.
		return registered
	})
	store.SetClock(p.clock.Now)
	p.metrics = newMetrics(base.Metrics, p.term.Load)
	handleOnLeader(p, control.GetStatus, (*leader).serveStatus)
	handleOnLeader(p, control.ListNodes, (*leader).serveNodes)
	handleOnLeader(p, control.ListVideosAtRisk, (*leader).serveVideosAtRisk)
	handleOnLeader(p, control.GetSchedule, (*leader).serveSchedule)
	handleOnLeader(p, control.VerifyVideo, (*leader).serveVerification)
	handleOnLeader(p, control.RequestAudit, (*leader).serveAuditRequest)
	handleOnLeader(p, control.LoadViewCounts, (*leader).serveViewCounts)
	p.shadow = &shadowPlanner{settings: settings, catalog: store, logger: base.Logger}
	repeatStep.Handle(p.Mux, p.serveStep)
	repeatReport.Handle(p.Mux, p.serveReport)
	control.ProbeNodes.Handle(p.Mux, p.serveProbe)
	return p
}

func handleOnLeader[Request, Response any](p *Process, procedure control.Procedure[Request, Response],
	serve func(*leader, context.Context, *Request) (*Response, error),
) {
	procedure.Handle(p.Mux, func(ctx context.Context, request *Request) (*Response, error) {
		term := p.term.Load()
		if term == nil || !term.canAnswer(ctx) {
			return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("controller %q is not the leader", p.Name))
		}
		response, err := serve(term, ctx, request)
		switch {
		case errors.Is(err, kv.ErrNotFound):
			err = connect.NewError(connect.CodeNotFound, err)
		case errors.Is(err, kv.ErrUnavailable):
			err = connect.NewError(connect.CodeUnavailable, err)
		}
		return response, err
	})
}

// RunTerms registers the controller, and campaigns and leads until ctx ends.
func (p *Process) RunTerms(ctx context.Context) error {
	self, fence, err := p.catalog.JoinCluster(ctx, cluster.Node{Name: p.Name, Role: p.Role, Address: p.Address}, p.Logger)
	if err != nil {
		return err
	}
	p.Ready.Store(true)
	go p.catalog.KeepRegistration(ctx, self, fence, p.Logger)
	go p.clock.Run(ctx)
	go p.keepConnections(ctx)
	go p.catalog.NewNodeWatcher(p.markers.SetNodes).Run(ctx) // The reads of a standby complete pending writes too.
	go p.shadow.runInterimPlans(ctx, p.Client, p.isLeaderSilent)
	defer p.shadow.loads.Wait()
	if !p.clock.WaitUntilSynchronized(ctx) {
		return ctx.Err()
	}
	for {
		p.standbyContext.Store(&ctx)
		leadership, err := p.catalog.CampaignWithProbe(ctx, self, p.isStopped)
		p.standbyContext.Store(nil)
		if err != nil {
			return err
		}
		p.Logger.Info("elected", "incarnation", leadership.Fence.Incarnation, "epoch", leadership.Fence.Epoch)
		term := newLeader(p.Name, p.settings, leadership, p.shadow.takePlanner(leadership.Fence), p.markers, p.Client, p.Logger, p.metrics)
		term.clocks.members = p.ListMembers()
		err = term.run(ctx, func() { p.term.Store(term) })
		p.term.Store(nil)
		p.Logger.Info("term ended", "reason", err)
		if errors.Is(err, election.ErrDeposed) {
			continue
		}
		resignContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), resignTimeout)
		_ = leadership.Resign(resignContext) // Without it, a standby takes over a few seconds later.
		cancel()
		wait.Sleep(ctx, handoverDelay)
	}
}
