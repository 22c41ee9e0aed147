package recovery

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	checkInterval = 500 * time.Millisecond
	// registrationDelay is how long a catalog without a backup, and so without a list of its nodes, waits for a further one.
	registrationDelay = 3 * time.Second
)

// Rebuilder runs in the leading controller. After a loss of commits it applies the markers of all
// nodes that are up, and does so again whenever a further node returns.
type Rebuilder struct {
	Catalog *catalog.Leadership
	Client  *http.Client
	Logger  *slog.Logger
	Fleet   *health.Fleet
	// OnChange is called after each pass that has changed the catalog.
	OnChange func()
}

// Run starts a pass whenever one is pending and the number of nodes is stable, until ctx ends.
func (r *Rebuilder) Run(ctx context.Context) {
	previousCount, changedAt := 0, time.Now()
	wait.Repeat(ctx, checkInterval, func() {
		nodes := r.listUpNodes()
		if len(nodes) != previousCount {
			previousCount, changedAt = len(nodes), time.Now()
		} else if err := r.advanceRebuild(ctx, nodes, time.Since(changedAt)); err != nil && ctx.Err() == nil {
			r.Logger.Warn("catalog rebuild failed", "error", err)
		}
	})
}

// IsPending reports whether the markers of a node that is up may not have been applied.
func (r *Rebuilder) IsPending(ctx context.Context) bool {
	state, err := r.Catalog.GetRebuildState(ctx)
	return err != nil || state.IsIncomplete || hasPendingNode(&state, r.listUpNodes())
}

// IsInitialPassDue reports whether the rebuild is incomplete and a pass over the nodes that are up is due or running.
func (r *Rebuilder) IsInitialPassDue(ctx context.Context) bool {
	state, err := r.Catalog.GetRebuildState(ctx)
	return err == nil && state.IsIncomplete && hasPendingNode(&state, r.listUpNodes())
}

func (r *Rebuilder) listUpNodes() (nodes []cluster.Node) {
	for _, server := range r.Fleet.GetView().Registered {
		if server.IsUp() {
			nodes = append(nodes, server.Node)
		}
	}
	return nodes
}

func hasPendingNode(state *catalog.RebuildState, nodes []cluster.Node) bool {
	return slices.ContainsFunc(nodes, func(node cluster.Node) bool {
		_, isApplied := slices.BinarySearch(state.AppliedNodes, node.ID)
		return node.ID <= state.LastNodeID && !isApplied
	})
}

func (r *Rebuilder) advanceRebuild(ctx context.Context, nodes []cluster.Node, stableFor time.Duration) error {
	state, err := r.Catalog.GetRebuildState(ctx)
	if err != nil {
		return err
	}
	isComplete := func() bool {
		return r.hasEnoughNodes(&state) && (!state.Since.IsZero() || stableFor >= registrationDelay)
	}
	var nodeErr error
	switch {
	case hasPendingNode(&state, nodes):
		if nodeErr, err = r.runPass(ctx, &state, nodes); err != nil {
			return err
		}
		// A node that is up but fails to list its markers stays pending, and counts like one that is down.
		if nodeErr != nil && isComplete() {
			state.IsIncomplete = false
		}
	case state.IsIncomplete && isComplete():
		state.IsIncomplete = false
	default:
		return nil
	}
	return errors.Join(nodeErr, r.Catalog.SaveRebuildState(ctx, state))
}

// hasEnoughNodes reports whether every version has 8 homes among the applied nodes, unless its nodes are lost.
func (r *Rebuilder) hasEnoughNodes(state *catalog.RebuildState) bool {
	missingCount, expectedCount := 0, 0
	for _, server := range r.Fleet.GetView().Registered {
		if hasPendingNode(state, []cluster.Node{server.Node}) {
			if missingCount++; server.Level != health.Lost {
				expectedCount++
			}
		}
	}
	return len(r.listUpNodes()) >= video.DataFragments && (missingCount <= video.ParityFragments || expectedCount == 0)
}

// runPass adds the nodes whose markers it has applied to state. nodeErr is the error of one of the others.
func (r *Rebuilder) runPass(ctx context.Context, state *catalog.RebuildState, nodes []cluster.Node) (nodeErr, err error) {
	pass := newRebuildPass(r.Catalog.Catalog, newNodeSet(r.Client, nodes))
	err = pass.run(ctx, state.Since)
	if recoveredCount, deletedCount := pass.recoveredCount.Load(), pass.deletedCount.Load(); recoveredCount+deletedCount > 0 {
		r.Logger.Info("catalog rebuilt from markers", "node_count", len(nodes), "recovered_versions", recoveredCount, "deleted_versions", deletedCount)
		r.OnChange()
	}
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		// A node of v0.4.0 has no markers.
		if failure := pass.failures[node.ID]; failure == nil || connect.CodeOf(failure) == connect.CodeUnimplemented {
			state.AppliedNodes = append(state.AppliedNodes, node.ID)
		} else {
			nodeErr = failure
		}
	}
	slices.Sort(state.AppliedNodes)
	state.AppliedNodes = slices.Compact(state.AppliedNodes)
	return nodeErr, nil
}
