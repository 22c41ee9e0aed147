package controller

import (
	"context"
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// A leader that is cut off from the catalog learns of its successor from the nodes that know a newer fence.

// confirmTerm follows the report of a newer fence. It deposes the leader unless the catalog still has
// the term's fence, in which case the reported one is that of a lost catalog.
func (l *leader) confirmTerm(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, health.PollTimeout)
	defer cancel()
	if fence, err := l.catalog.GetFence(ctx); err != nil || fence != l.catalog.Fence {
		l.isDeposed.Store(true)
	}
}

// canAnswer reports whether the term is current, as far as the leader and the caller of a procedure know.
func (l *leader) canAnswer(ctx context.Context) bool {
	if !l.isDeposed.Load() && l.catalog.Fence.Precedes(control.GetCallerFence(ctx)) {
		l.confirmTerm(context.WithoutCancel(ctx))
	}
	return !l.isDeposed.Load()
}

// awaitSuccessor returns catalog.ErrDeposed once a node has revealed a successor, or the error of ctx.
func (l *leader) awaitSuccessor(ctx context.Context) error {
	for !l.isDeposed.Load() && wait.Sleep(ctx, health.PollInterval) {
		if slices.ContainsFunc(l.fleet.GetView().Registered, func(server *health.Server) bool { return control.IsStaleFence(server.LastError) }) {
			l.confirmTerm(ctx)
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	return fmt.Errorf("%w: a node knows a newer fence than %+v", election.ErrDeposed, l.catalog.Fence)
}
