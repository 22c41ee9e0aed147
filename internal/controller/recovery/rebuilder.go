package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	checkInterval = 500 * time.Millisecond
	// lateNodeDelay is how long a rebuild that could start waits for a further node. Each node that it
	// reads saves repairs, since only that node knows of the fragments that were moved to it.
	// An unread node may also have an unacknowledged takedown, which must precede all later uploads.
	lateNodeDelay = catalog.MaxTakedownLead
)

// Rebuilder runs in the leading controller. After a loss of commits it waits until enough storage nodes
// are readable, applies their markers once, and opens the catalog. Later nodes are left to the audit.
type Rebuilder struct {
	Catalog *catalog.Leadership
	Client  *http.Client
	Logger  *slog.Logger
	Fleet   *health.Fleet

	surveys map[video.NodeID]*nodeSurvey
	// arrivalCount is the highest sum of registrations and surveys so far, which was reached at arrivedAt.
	arrivalCount int
	arrivedAt    time.Time
	status       atomic.Pointer[api.RebuildStatus]
}

// Run calls onComplete whenever it finds the catalog complete, until ctx ends.
func (r *Rebuilder) Run(ctx context.Context, onComplete func()) {
	wait.Repeat(ctx, checkInterval, func() {
		state, err := r.Catalog.GetRebuildState(ctx)
		if err == nil && state.IsIncomplete {
			r.setStatus(&state)
			err = r.advanceRebuild(ctx, &state)
		}
		if loop.LogFailure(ctx, r.Logger, "catalog rebuild", err); err == nil && !state.IsIncomplete {
			r.surveys, r.arrivalCount = nil, 0
			r.status.Store(nil)
			onComplete()
		}
	})
}

// GetStatus returns nil unless a rebuild is in progress.
func (r *Rebuilder) GetStatus() *api.RebuildStatus { return r.status.Load() }

func (r *Rebuilder) setStatus(state *registry.RebuildState) {
	r.status.Store(&api.RebuildStatus{
		Running: state.IsRunning, AwaitedNodes: state.ListAwaitedNodes(), AppliedFraction: float64(state.AppliedPartitionCount) / float64(max(1, state.PartitionCount)),
	})
}

func (r *Rebuilder) updateState(ctx context.Context, edit func(*registry.RebuildState)) error {
	var updated *registry.RebuildState
	err := r.Catalog.UpdateRebuildState(ctx, func(state *registry.RebuildState) {
		edit(state)
		updated = state
	})
	if err == nil && updated != nil {
		r.setStatus(updated)
	}
	return err
}

// updateSurveys returns the nodes that are up, each of which it has tried to survey.
func (r *Rebuilder) updateSurveys(ctx context.Context, view *health.View) nodeSet {
	nodes := newNodeSet(r.Client, slices.DeleteFunc(view.ListNodes(), func(node cluster.Node) bool { return !view.Get(node.ID).IsUp() }))
	surveys := map[video.NodeID]*nodeSurvey{}
	var mutex sync.Mutex // guards surveys
	failures := forEachNode(nodes.byID, func(id video.NodeID, _ cluster.Node) (err error) {
		survey := r.surveys[id]
		if survey == nil || survey.session != view.Get(id).Session {
			if survey, err = surveyNode(ctx, nodes, id); err != nil {
				return err
			}
			survey.session = view.Get(id).Session
		}
		mutex.Lock()
		defer mutex.Unlock()
		surveys[id] = survey
		return nil
	})
	for _, failure := range failures {
		loop.LogFailure(ctx, r.Logger, "listing markers", failure)
	}
	r.surveys = surveys
	if count := len(view.Registered) + len(surveys); count > r.arrivalCount {
		r.arrivalCount, r.arrivedAt = count, time.Now()
	}
	return nodes
}

// advanceRebuild records which nodes are unread. If they are few enough, it runs the rest of the pass.
func (r *Rebuilder) advanceRebuild(ctx context.Context, state *registry.RebuildState) error {
	if err := r.Catalog.ResumeIncarnation(ctx, state); err != nil {
		return err
	}
	if r.surveys == nil { // A survey takes the snapshot of a node's markers.
		if err := r.Catalog.RestorePendingHidings(ctx); err != nil {
			return err
		}
	}
	registered, err := r.Catalog.ListNodes(ctx)
	view := r.Fleet.GetView()
	// A node that registered before the operator's declaration must count, so the view has to include it.
	if err != nil || slices.ContainsFunc(registered, func(node cluster.Node) bool { return node.ID != view.Get(node.ID).ID }) {
		return err
	}
	nodes := r.updateSurveys(ctx, view)
	if hasConflict, err := r.reassignNodeIDs(ctx, view.ListNodes()); err != nil || hasConflict {
		return err
	}
	retired, err := r.Catalog.ListRetiredNodes(ctx)
	if err != nil {
		return err
	}
	covered := measureCoverage(state, view.ListNodes(), findRetiredNodes(retired, r.surveys), r.surveys)
	// Until then, a retired node that has registered in the new catalog counts toward the quorum of a takedown.
	if err := r.storeRetiredNodes(ctx, covered); err != nil {
		return err
	}
	if last := findLastIncarnation(r.surveys); last > r.Catalog.Fence.Incarnation {
		return r.beginIncarnationAfter(ctx, last)
	}
	histories, err := r.Catalog.ListHistoryHashes(ctx)
	if err != nil {
		return err
	}
	incarnation := r.Catalog.Fence.Incarnation
	isUsed := max(covered.rebuiltIncarnation, covered.reservedIncarnation) == incarnation || isReservedByAnotherCatalog(r.surveys, incarnation, histories)
	if isUsed && state.HasPendingPartitions() {
		return r.restartRebuild(ctx)
	}
	isRunning := covered.isSufficient() && (covered.isExhaustive() || time.Since(r.arrivedAt) >= lateNodeDelay)
	if !isRunning && !state.IsRunning && maps.Equal(covered.unread, state.UnreadNodes) {
		return nil
	}
	if state.AppliedPartitionCount == 0 {
		state.PartitionCount = countPartitions(covered.surveys, r.Catalog.ShardCount())
	}
	err = r.updateState(ctx, func(stored *registry.RebuildState) {
		stored.UnreadNodes, stored.IsRunning, stored.PartitionCount = covered.unread, isRunning, state.PartitionCount
		if isRunning {
			stored.RetiringNodes = covered.retiring
		}
		stored.DiscardedLogs = stored.DiscardedLogs.Merge(covered.discardedLogs)
	})
	if err != nil || !isRunning {
		return err
	}
	sender := &markerSender{fleet: r.Fleet, timeout: callTimeout}
	pass, startedAt := &rebuildPass{catalog: r.Catalog, sender: sender, nodes: nodes, surveys: covered.surveys, coverage: covered, updateState: r.updateState}, time.Now()
	// Markers replace these keys, as they do in a rebuild without a backup.
	passContext := schema.SkipUndecodableKeys(ctx, func(failure *schema.DecodeError) {
		r.Logger.Error("rebuilding without a catalog key that cannot be decoded", "error", failure)
	})
	err = pass.run(passContext, state.AppliedPartitionCount, state.PartitionCount)
	maps.DeleteFunc(r.surveys, func(id video.NodeID, _ *nodeSurvey) bool { return covered.surveys[id] == nil }) // The pass has dropped those that failed.
	if err != nil {
		return err
	}
	if err := r.reserveIncarnation(ctx, covered); err != nil {
		return err
	}
	r.retireAbsentNodes(view, covered)
	if err := r.publishRoster(ctx, covered); err != nil {
		return err
	}
	if err := r.storeRetiredNodes(ctx, covered); err != nil {
		return err
	}
	if err := r.applyHidings(ctx, view, covered); err != nil {
		return err
	}
	lastID := slices.Max(slices.AppendSeq([]video.NodeID{covered.lastNodeID}, maps.Keys(covered.retired)))
	if err := r.Catalog.CompleteRebuild(ctx, slices.Collect(maps.Keys(covered.expected)), lastID); err != nil {
		return err
	}
	r.Logger.Info("catalog rebuilt from markers", "node_count", len(covered.surveys), "unread_node_count", len(covered.unread), "seconds", time.Since(startedAt).Seconds(),
		"recovered_versions", pass.recoveredCount.Load(), "deleted_versions", pass.deletedCount.Load())
	state.IsIncomplete = false
	return nil
}

// beginIncarnationAfter makes incarnations increase although the clock of the operator's command was behind.
// Otherwise the markers of later writes would pass for discarded ones.
func (r *Rebuilder) beginIncarnationAfter(ctx context.Context, last uint64) error {
	if fence, err := r.Catalog.GetFence(ctx); err != nil || fence.Incarnation >= last {
		return err
	}
	r.Logger.Warn("storage nodes know a later incarnation: restarting the rebuild", "incarnation", last)
	return r.Catalog.BeginIncarnationAfter(ctx, last)
}

// restartRebuild is for an incarnation that the rebuild of a lost catalog has used too.
func (r *Rebuilder) restartRebuild(ctx context.Context) error {
	// A successor of this controller may have ended the pass during the surveys.
	state, err := r.Catalog.GetRebuildState(ctx)
	if err != nil || !state.HasPendingPartitions() || state.Incarnation > r.Catalog.Fence.Incarnation {
		return err
	}
	r.Logger.Warn("a lost catalog has used this incarnation: restarting the rebuild", "incarnation", r.Catalog.Fence.Incarnation)
	return r.Catalog.BeginIncarnation(ctx)
}

func (r *Rebuilder) applyHidings(ctx context.Context, view *health.View, covered *coverage) error {
	// The roster lists every other node that is up, so all count toward the quorum.
	nodes := slices.DeleteFunc(view.ListNodes(), func(node cluster.Node) bool { return covered.retired.Contains(node.ID) })
	for index := range nodes {
		nodes[index].IsUnlisted, nodes[index].IsRetired = false, false
	}
	writer := markers.NewWriter(r.Client, nodes)
	return r.Catalog.ApplyHidings(ctx, func(ctx context.Context, batch catalog.MarkerBatch) error {
		batch.Incarnation, batch.RosterLimit = &r.Catalog.Fence.Incarnation, math.MaxUint32
		return writer.Write(ctx, batch)
	})
}

// retireAbsentNodes moves the lost nodes from covered.expected to covered.retired. It also retires the absent nodes
// that a backup has registered again although no roster lists them, because v0.7.0 or an earlier release has removed them.
// It must follow the pass, which has copied the remaining markers of the writes that these nodes had stored.
func (r *Rebuilder) retireAbsentNodes(view *health.View, covered *coverage) {
	retireNode := func(id video.NodeID, name string, isLost bool) {
		covered.retired[id] = cluster.RetiredNode{
			Name: name, Incarnation: r.Catalog.Fence.Incarnation, RetiredAt: r.Catalog.Now().Unix(), IsLost: isLost, MayAnswer: isLost,
			MayFormQuorum: isLost && covered.answeredCount <= markers.MaxUnreadNodes, RosterLimit: covered.rosterLimit, LastNodeID: covered.lastNodeID,
		}
		delete(covered.expected, id)
	}
	for _, server := range view.Registered {
		if covered.expected[server.ID] == "" && !covered.retired.Contains(server.ID) && !r.Fleet.GetView().Get(server.ID).IsUp() {
			retireNode(server.ID, server.Name, false)
		}
	}
	for _, id := range covered.retiring {
		retireNode(id, covered.expected[id], !covered.isRemoved[id])
	}
}

func (r *Rebuilder) storeRetiredNodes(ctx context.Context, covered *coverage) error {
	return r.Catalog.SetRetiredNodes(ctx, covered.retired, func(id video.NodeID) bool { return r.Fleet.GetView().Get(id).IsUp() })
}

// reserveIncarnation makes every later rebuild exceed this one's incarnation, whatever the clock of its command says,
// before any node can report it as that of a rebuild that has ended.
func (r *Rebuilder) reserveIncarnation(ctx context.Context, covered *coverage) error {
	roster := covered.newRoster(covered.discardedLogs, covered.rebuiltIncarnation)
	roster.ReservedIncarnation = r.Catalog.Fence.Incarnation
	_, err := r.sendRosters(ctx, covered, roster)
	return err
}

// publishRoster tells every later rebuild which nodes to wait for and which logs to ignore,
// before a client can see the outcome of this one.
func (r *Rebuilder) publishRoster(ctx context.Context, covered *coverage) error {
	state, err := r.Catalog.GetRebuildState(ctx)
	if err != nil {
		return err
	}
	roster := covered.newRoster(state.DiscardedLogs, r.Catalog.Fence.Incarnation)
	if hasQuorum, err := r.sendRosters(ctx, covered, roster); !hasQuorum || len(roster.Names) < video.TotalFragments {
		return err
	}
	return r.Catalog.SetRosterLimit(ctx, registry.RosterLimit(roster.LastNodeID))
}

func (c *coverage) newRoster(discardedLogs cluster.DiscardedLogs, rebuiltIncarnation uint64) cluster.Roster {
	return cluster.Roster{
		Names: c.expected, LastNodeID: slices.Max(slices.AppendSeq([]video.NodeID{c.lastNodeID}, maps.Keys(c.expected))), Limit: c.rosterLimit,
		Retired: c.retired, DiscardedLogs: discardedLogs, RebuiltIncarnation: &rebuiltIncarnation,
	}
}

// sendRosters tolerates the lack of a quorum if too few nodes remain, or if later rebuilds need not ignore any log.
func (r *Rebuilder) sendRosters(ctx context.Context, covered *coverage, roster cluster.Roster) (hasQuorum bool, err error) {
	sendRoster := newRosterSender(ctx, r.Fleet, roster)
	failures := forEachNode(covered.surveys, func(id video.NodeID, _ *nodeSurvey) error {
		return sendRoster(id, id <= covered.lastNodeID) // A node that no roster has listed has lost none.
	})
	err = checkQuorum(slices.Collect(maps.Keys(covered.surveys)), failures)
	if err != nil && len(failures) > 0 && len(roster.DiscardedLogs)+len(covered.lost) > 0 {
		return false, fmt.Errorf("write the roster: %w", err)
	}
	return err == nil, nil
}
