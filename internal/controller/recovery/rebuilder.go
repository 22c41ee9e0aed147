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
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const checkInterval = time.Second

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
	previousCount := 0
	wait.Repeat(ctx, checkInterval, func() {
		nodes := r.listUpNodes()
		isStable := len(nodes) == previousCount
		if previousCount = len(nodes); !isStable {
			return
		}
		if err := r.rebuildIfPending(ctx, nodes); err != nil && ctx.Err() == nil {
			r.Logger.Warn("catalog rebuild failed", "error", err)
		}
	})
}

// IsPending reports whether the markers of a node that is up may not have been applied.
func (r *Rebuilder) IsPending(ctx context.Context) bool {
	state, err := r.Catalog.GetRebuildState(ctx)
	return err != nil || hasPendingNode(&state, r.listUpNodes())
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

func (r *Rebuilder) rebuildIfPending(ctx context.Context, nodes []cluster.Node) error {
	state, err := r.Catalog.GetRebuildState(ctx)
	if err != nil || !hasPendingNode(&state, nodes) {
		return err
	}
	pass := newRebuildPass(r.Catalog.Catalog, newNodeSet(r.Client, nodes))
	err = pass.run(ctx, state.Since)
	if recoveredCount, deletedCount := pass.recoveredCount.Load(), pass.deletedCount.Load(); recoveredCount+deletedCount > 0 {
		r.Logger.Info("catalog rebuilt from markers", "node_count", len(nodes), "recovered_versions", recoveredCount, "deleted_versions", deletedCount)
		r.OnChange()
	}
	if err != nil {
		return err
	}
	for _, node := range nodes {
		// A node of v0.4.0 has no markers.
		if failure := pass.failures[node.ID]; failure == nil || connect.CodeOf(failure) == connect.CodeUnimplemented {
			state.AppliedNodes = append(state.AppliedNodes, node.ID)
		} else {
			err = failure
		}
	}
	slices.Sort(state.AppliedNodes)
	state.AppliedNodes = slices.Compact(state.AppliedNodes)
	return errors.Join(err, r.Catalog.SaveRebuildState(ctx, state))
}
