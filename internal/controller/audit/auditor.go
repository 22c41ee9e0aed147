// Package audit compares the storage nodes' files with the catalog, and finishes drains.
//
// A node that restarts or returns is compared with its own records. The whole catalog is read only
// after an election, periodically, and for work that no index can find.
package audit

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/controller/gc"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/controller/recovery"
	"github.com/sovira/vodstore/internal/controller/repair"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// All nodes are audited after auditCostFactor times the cost of the last such audit.
	minAuditInterval = time.Minute
	auditCostFactor  = 200
)

// Config holds an Auditor's dependencies and settings.
type Config struct {
	Catalog   *catalog.Leadership
	Fleet     *health.Fleet
	Mover     *mover.Mover
	Repairer  *repair.Repairer
	Collector *gc.Collector
	Publisher *recovery.Publisher
	Logger    *slog.Logger
	// RecordScan receives the size and the duration of each scan.
	RecordScan func(recordCount int, duration time.Duration)
	// MaxInterval is the longest time between audits of all nodes.
	MaxInterval time.Duration
}

// Report is the immutable outcome of the last scan.
type Report struct {
	Drains                               map[video.NodeID]*DrainProgress
	UnauditedNodeCount, UnknownCopyCount int
	countedSessions                      map[video.NodeID]uint64
	// AuditTimes has the last scan of this term at which each node was up with all its disks, and had no file of a version with a tombstone.
	AuditTimes registry.AuditTimes
}

// HasUncountedNodes reports whether a running node may lack files that no scan has counted as missing.
func (r *Report) HasUncountedNodes(view *health.View) bool {
	return slices.ContainsFunc(view.Registered, func(server *health.Server) bool {
		session, isCounted := r.countedSessions[server.ID]
		return server.IsUp() && (!isCounted || session < server.Session)
	})
}

// nodeCondition is the part of a node's state whose change calls for a scan.
type nodeCondition struct {
	level       health.Level
	mode        cluster.Mode
	session     uint64
	isConfirmed bool
}

// Auditor decides when to scan, and acts on the outcome. Only GetReport and RequestAudit may be called during Run.
type Auditor struct {
	config           Config
	report           atomic.Pointer[Report]
	isAuditRequested atomic.Bool
	ambiguous        *recovery.AmbiguousRepairer

	states         map[video.NodeID]*auditState
	conditions     map[video.NodeID]nodeCondition // at the start of the last scan
	overdueUploads map[video.Reference]time.Time  // to when each was first seen

	// pacer spaces all scans, and fullPacer those of the whole catalog.
	pacer, fullPacer loop.Pacer
	topology         health.Topology // at the start of the last full scan
	nextAuditAt      time.Time       // of all nodes
	// The last scans left work that needs another scan, or another full one.
	isOutstanding, hasUnknownFiles, hasZoneWork bool
}

// New returns an Auditor that does nothing until Run.
func New(config Config) *Auditor {
	auditor := &Auditor{config: config, states: map[video.NodeID]*auditState{}}
	auditor.report.Store(&Report{})
	auditor.ambiguous = &recovery.AmbiguousRepairer{Fleet: config.Fleet, Logger: config.Logger, CountUnknownCopies: func() int { return auditor.GetReport().UnknownCopyCount }}
	return auditor
}

// GetReport returns the outcome of the last scan.
func (a *Auditor) GetReport() *Report { return a.report.Load() }

// RequestAudit makes the next scan audit all nodes.
func (a *Auditor) RequestAudit() { a.isAuditRequested.Store(true) }

// Run scans whenever that is due, until ctx ends.
func (a *Auditor) Run(ctx context.Context) {
	var repairs sync.WaitGroup
	defer repairs.Wait()
	a.ambiguous.Catalog = a.config.Catalog.Catalog
	repairs.Go(func() { a.ambiguous.Run(ctx) })
	wait.Repeat(ctx, loop.CheckInterval, func() {
		if a.isAuditRequested.Swap(false) {
			a.nextAuditAt = time.Now()
		}
		view := a.config.Fleet.GetView()
		conditions := make(map[video.NodeID]nodeCondition, len(view.Registered))
		for _, server := range view.Registered {
			conditions[server.ID] = nodeCondition{server.Level, server.Mode, server.Session, server.ConfirmedRevision == server.Revision}
		}
		rebalancer := a.config.Repairer.PlanRebalancing(view)
		loop.LogFailure(ctx, a.config.Logger, "storing the targets of rebalancing", a.config.Repairer.SyncRebalancing(ctx, a.config.Catalog))
		if isFull := a.isFullScanDue(view, rebalancer != nil); isFull || a.isScanDue(conditions) {
			a.conditions = conditions
			// After a restore, any record may lack the present location of a fragment.
			isFull = isFull || a.config.Collector.IsSuspended()
			loop.LogFailure(ctx, a.config.Logger, "audit", a.runScan(ctx, view, isFull, rebalancer))
		}
	})
}

func (a *Auditor) isFullScanDue(view *health.View, isRebalancing bool) bool {
	switch {
	case !time.Now().Before(a.nextAuditAt):
		return a.fullPacer.HasWaited(1)
	case isRebalancing || view.Topology != a.topology:
		return a.fullPacer.HasWaited(loop.UrgentFactor)
	}
	return (a.hasUnknownFiles || a.hasZoneWork) && a.fullPacer.HasWaited(loop.BackgroundFactor) && a.fullPacer.IsRepeatDue(a.config.Repairer.GetProgress())
}

func (a *Auditor) isScanDue(conditions map[video.NodeID]nodeCondition) bool {
	switch {
	case !maps.Equal(conditions, a.conditions):
		return true
	case a.isDrainEnding():
		return a.pacer.HasWaited(loop.UrgentFactor)
	}
	return (a.isOutstanding || a.config.Collector.IsSuspended()) && a.pacer.IsRepeatDue(a.config.Repairer.GetProgress())
}

// runScan reads the whole catalog if isFull, and otherwise the records of the audited and draining nodes.
func (a *Auditor) runScan(ctx context.Context, view *health.View, isFull bool, rebalancer *repair.Rebalancer) error {
	progress, auditsAllNodes := a.config.Repairer.GetProgress(), isFull && !time.Now().Before(a.nextAuditAt)
	if a.pacer.Start(progress); isFull {
		a.fullPacer.Start(progress)
	} else {
		rebalancer = nil
	}
	a.isOutstanding = true
	a.restartAudits(view, auditsAllNodes)
	scan := a.prepareScan(ctx, view, isFull, rebalancer)
	err := scan.run(ctx)
	a.config.RecordScan(scan.recordCount, a.pacer.Finish(scan.entryCount, len(scan.nodes)))
	if isFull {
		a.fullPacer.Finish(scan.entryCount, len(scan.nodes))
		if !a.config.Collector.IsSuspended() {
			a.pacer.Finish(0, 0) // The next scan reads a few nodes' records, and need not wait for this one's cost.
		}
	}
	summary := scan.repairs.Finish(isFull && err == nil)
	a.config.Mover.LoadPlacements(ctx, scan.versionsWithExtras)
	if err != nil {
		return err
	}
	if auditsAllNodes {
		a.nextAuditAt = time.Now().Add(min(max(a.fullPacer.GetDelay(auditCostFactor), minAuditInterval), a.config.MaxInterval))
	}
	if isFull {
		a.topology = view.Topology
		// While a zone is down, uploads are spread unevenly, and no impaired node's records show that.
		a.hasZoneWork = a.topology.CurrentLimit > a.topology.RegisteredLimit
	}
	a.hasZoneWork = a.hasZoneWork || summary.HasZoneWork
	return a.applyScan(ctx, view, scan)
}

// restartAudits starts an audit of each node that is new or has returned, or of all nodes.
func (a *Auditor) restartAudits(view *health.View, includesAll bool) {
	maps.DeleteFunc(a.states, func(id video.NodeID, _ *auditState) bool { return view.Get(id).Name == "" })
	for _, server := range view.Registered {
		state, isKnown := a.states[server.ID]
		if server.Mode == cluster.ModeRetired { // Its audit, which deletes files, begins with its drain.
			a.states[server.ID] = &auditState{isCounted: true, isReconciled: true, isRetired: true, session: server.Session}
			continue
		}
		if !isKnown {
			state = &auditState{}
			a.states[server.ID] = state
		}
		if !isKnown || includesAll || state.isRetired || state.session != server.Session {
			state.restart(server.Session)
		}
	}
}

func (a *Auditor) prepareScan(ctx context.Context, view *health.View, isFull bool, rebalancer *repair.Rebalancer) *catalogScan {
	comparison, err := newComparison(view, a.states, maxInventoryKeys, func(id video.NodeID, request *control.InventoryRequest) (*control.Inventory, error) {
		return health.Call(ctx, a.config.Fleet, id, inventoryTimeout, control.GetInventory, request)
	})
	loop.LogFailure(ctx, a.config.Logger, "reading an inventory", err)
	scan := &catalogScan{
		catalog: a.config.Catalog.Catalog, collector: a.config.Collector, isFull: isFull, comparison: comparison, repairs: a.config.Repairer.StartScan(view, rebalancer),
		drains: map[video.NodeID]*DrainProgress{}, retiredVersions: map[video.NodeID][]video.Reference{}, deletedCopies: map[video.NodeID][]video.CopyKey{},
	}
	for _, server := range view.Registered {
		if server.Mode == cluster.ModeDraining {
			scan.drains[server.ID] = &DrainProgress{}
		}
		if server.Mode == cluster.ModeDraining || comparison.getNode(server.ID) != nil {
			scan.nodes = append(scan.nodes, server.ID)
		}
	}
	return scan
}

// applyScan acts on a scan that has succeeded.
func (a *Auditor) applyScan(ctx context.Context, view *health.View, scan *catalogScan) error {
	scan.comparison.finish(scan.isFull)
	scan.repairs.RemoveUnconfirmedStates(scan.comparison.startedAt, scan.comparison.isCompared)
	a.config.Collector.DeleteCopies(ctx, scan.deletedCopies)
	a.abortOverdueUploads(ctx, scan.overdueUploads)

	report, isReconciled := &Report{Drains: scan.drains, countedSessions: map[video.NodeID]uint64{}, AuditTimes: registry.AuditTimes{}}, true
	a.isOutstanding, a.hasUnknownFiles = len(scan.drains) > 0, false
	for _, server := range view.Registered {
		state := a.states[server.ID]
		if server.IsAvailable() { // The count of a node that is down would outlast an adoption.
			report.UnknownCopyCount += state.unknown.count
		}
		if state.isCounted {
			report.countedSessions[server.ID] = state.session
		}
		if server.IsAvailable() && state.countBuckets() > 0 {
			report.UnauditedNodeCount++
			a.isOutstanding, a.hasUnknownFiles = a.isOutstanding || !state.needsFullScan, a.hasUnknownFiles || state.needsFullScan
		}
		diskCount, lostDiskCount := view.CountUnavailableDisks(server)
		isReconciled = isReconciled && (server.IsOverdue || server.IsUp() && state.isReconciled && diskCount == lostDiskCount)
		// While deletion is suspended, a scan reads no tombstones.
		if server.IsUp() && state.countBuckets() == 0 && diskCount == 0 && !a.config.Collector.IsSuspended() {
			report.AuditTimes[server.ID] = view.GetClusterTime().Unix()
		} else if auditedAt, found := a.GetReport().AuditTimes[server.ID]; found {
			report.AuditTimes[server.ID] = auditedAt
		}
		hasAmbiguousFiles := state.unknown.count > 0 && server.IsUp() && !server.IsRetired && !a.ambiguous.HasCopiedFilesOf(server)
		if drain := scan.drains[server.ID]; drain != nil && !hasAmbiguousFiles {
			loop.LogFailure(ctx, a.config.Logger, "finishing a drain", a.finishDrain(ctx, server, drain, scan.retiredVersions[server.ID]))
		}
	}
	a.report.Store(report)
	if isReconciled && len(view.Registered) > 0 && a.config.Collector.IsSuspended() {
		return a.resumeDeletion(ctx)
	}
	return nil
}

func (a *Auditor) resumeDeletion(ctx context.Context) error {
	a.nextAuditAt = time.Now() // finds the files of deleted versions that were kept meanwhile
	return a.config.Collector.ResumeDeletion(ctx)
}
