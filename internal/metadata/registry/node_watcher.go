package registry

import (
	"context"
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
	lock          *semaphore.Weighted // guards reportedToken and the calls of report
	reportedToken string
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
	token, _, err := w.registry.shard.ReadRawValue(ctx, schema.RegistryKey)
	if err != nil || token == w.reportedToken {
		return 0
	}
	var limit RosterLimit
	if _, err := w.registry.shard.ReadValue(ctx, schema.RosterLimitKey, &limit); err != nil {
		return 0
	}
	w.registry.rosterLimit.Store(uint32(limit))
	nodes, err := w.registry.ListNodes(ctx)
	if err == nil {
		w.reportedToken = token
		w.registry.SetFormatLevel(uint32(cluster.GetLowestFormatLevel(nodes)))
		w.report(nodes)
	}
	return len(nodes)
}

// GetFormatLevel returns the lowest level of the nodes that a NodeWatcher has last read, or 0.
func (r *Registry) GetFormatLevel() uint32 { return r.formatLevel.Load() }

// SetFormatLevel sets the result of GetFormatLevel.
func (r *Registry) SetFormatLevel(level uint32) { r.formatLevel.Store(level) }
