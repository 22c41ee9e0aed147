package registry

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	registrationTimeout     = 5 * time.Second
	incarnationPollInterval = 2 * time.Second
)

// JoinCluster repeats RegisterNode until it succeeds, reports a permanent conflict or ctx ends.
func (r *Registry) JoinCluster(ctx context.Context, node cluster.Node, logger *slog.Logger) (registered cluster.Node, fence cluster.Fence, err error) {
	registered, err = backoff.Retry(ctx, func() (registered cluster.Node, err error) {
		ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
		defer cancel()
		if registered, fence, err = r.RegisterNode(ctx, node); errors.Is(err, ErrNodeConflict) && !errors.Is(err, ErrNodeIDInUse) {
			err = backoff.Permanent(err)
		}
		return registered, err
	},
		backoff.WithBackOff(&backoff.ExponentialBackOff{InitialInterval: 100 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 1.5, MaxInterval: time.Second}),
		backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, _ time.Duration) { logger.Warn("waiting for the catalog", "error", err) }),
	)
	return registered, fence, err
}

// KeepRegistration registers a gateway or controller again in each incarnation other than that of fence, which
// JoinCluster has returned, until ctx ends. A recovery may have lost the registration, or restored an older one.
func (r *Registry) KeepRegistration(ctx context.Context, node cluster.Node, fence cluster.Fence, logger *slog.Logger) {
	for wait.Sleep(ctx, incarnationPollInterval) {
		// Incarnation 0 may be an empty catalog, in which a registration would make the restore fail.
		current, err := r.GetFence(ctx)
		if err != nil || current.Incarnation == 0 || current.Incarnation == fence.Incarnation {
			continue
		}
		if _, _, err := r.JoinCluster(ctx, node, logger); errors.Is(err, ErrNodeConflict) {
			logger.Error("cannot register after a recovery of the catalog", "error", err)
		}
		fence = current
	}
}
