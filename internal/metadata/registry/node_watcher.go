package registry

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	registryPollInterval = 200 * time.Millisecond
	// reloadDelayPerNode follows each reload of the registry. It bounds a watcher's load on shard 0
	// to 500 registrations a second, however many nodes change (journal/scale.md).
	reloadDelayPerNode  = 2 * time.Millisecond
	unreadRegistryToken = "none"
)

// NodeWatcher reports all registrations, at first and after each change. Reports are never
// concurrent, and none is older than the previous one.
type NodeWatcher struct {
	registry      *Registry
	report        func(all []cluster.Node)
	lock          *semaphore.Weighted // makes the calls of Refresh sequential, and guards reportedToken
	reportedToken string
	revision      atomic.Int64

	reportMutex sync.Mutex // guards hasReported and the calls of report
	hasReported bool
}

// NewNodeWatcher returns a watcher that has not read the registry yet.
func (r *Registry) NewNodeWatcher(report func(all []cluster.Node)) *NodeWatcher {
	return &NodeWatcher{registry: r, report: report, lock: semaphore.NewWeighted(1), reportedToken: unreadRegistryToken}
}

// Run polls one key with hedged reads until ctx ends; an etcd watch would stay silent on a paused member.
func (w *NodeWatcher) Run(ctx context.Context) {
	for ctx.Err() == nil {
		wait.Sleep(ctx, max(registryPollInterval, time.Duration(w.Refresh(ctx))*reloadDelayPerNode))
	}
}

// Refresh reports every change that preceded the call, unless metadata is unavailable until ctx
// ends. It returns the number of registrations that it reported.
func (w *NodeWatcher) Refresh(ctx context.Context) int {
	if w.lock.Acquire(ctx, 1) != nil {
		return 0
	}
	defer w.lock.Release(1)
	startedAt := time.Now()
	token, revision, err := w.registry.shard.ReadRawValue(ctx, schema.RegistryKey)
	if err != nil {
		return 0
	} else if token == w.reportedToken {
		w.registry.reportedAt.Store(&startedAt)
		return 0
	}
	w.revision.Store(revision)
	state, err := w.readState(ctx)
	if err == nil {
		w.reportMutex.Lock()
		defer w.reportMutex.Unlock()
		w.reportedToken = token
		w.reportState(state)
		w.registry.reportedAt.Store(&startedAt)
	}
	return len(state.nodes)
}

// GetRevision returns the revision of the last change that Refresh has seen, or 0.
func (w *NodeWatcher) GetRevision() int64 { return w.revision.Load() }

// LoadFirst reports the registrations that it reads with ctx, which may be stale, if there has been
// no report yet. It calls prepare first, which may refuse them. The next Refresh reports again.
func (w *NodeWatcher) LoadFirst(ctx context.Context, prepare func([]cluster.Node) bool) (isReported bool) {
	state, err := w.readState(ctx)
	w.reportMutex.Lock()
	defer w.reportMutex.Unlock()
	if isReported = err == nil && !w.hasReported && prepare(state.nodes); isReported {
		w.reportState(state)
	}
	return isReported
}

type registryState struct {
	limit RosterLimit
	nodes []cluster.Node
}

func (w *NodeWatcher) readState(ctx context.Context) (state registryState, err error) {
	if _, err := w.registry.shard.ReadValue(ctx, schema.RosterLimitKey, &state.limit); err != nil {
		return state, err
	} else if state.nodes, err = w.registry.ListNodes(ctx); err != nil {
		return state, err
	}
	// These are read last, so they include every node that state.nodes lacks.
	if err := w.registry.LoadRetiredNodes(ctx); err != nil {
		return registryState{}, err
	}
	return state, nil
}

func (w *NodeWatcher) reportState(state registryState) {
	w.hasReported = true
	w.registry.rosterLimit.Store(uint32(state.limit))
	w.registry.SetFormatLevel(uint32(cluster.GetLowestFormatLevel(state.nodes)))
	w.registry.retention.Store(int64(cluster.GetLongestRetention(state.nodes)))
	w.report(state.nodes)
}

// GetRegistryAge returns the time for which the reports of a NodeWatcher may have missed changes. It is the largest duration before the first Refresh.
func (r *Registry) GetRegistryAge() time.Duration {
	if reportedAt := r.reportedAt.Load(); reportedAt != nil {
		return time.Since(*reportedAt)
	}
	return math.MaxInt64
}

// GetKnownRetention returns the longest retention of the nodes that a NodeWatcher has last read, or 0.
func (r *Registry) GetKnownRetention() time.Duration { return time.Duration(r.retention.Load()) }

// GetFormatLevel returns the lowest level of the nodes that a NodeWatcher has last read, or 0.
func (r *Registry) GetFormatLevel() uint32 { return r.formatLevel.Load() }

// SetFormatLevel sets the result of GetFormatLevel.
func (r *Registry) SetFormatLevel(level uint32) { r.formatLevel.Store(level) }
