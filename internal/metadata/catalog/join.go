package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/sovira/vodstore/internal/model/cluster"
)

const registrationTimeout = 5 * time.Second

// JoinCluster repeats RegisterNode until it succeeds, reports a conflict or ctx ends.
func (c *Catalog) JoinCluster(ctx context.Context, node cluster.Node, logger *slog.Logger) (registered cluster.Node, fence cluster.Fence, err error) {
	registered, err = backoff.Retry(ctx, func() (registered cluster.Node, err error) {
		ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
		defer cancel()
		if registered, fence, err = c.RegisterNode(ctx, node); errors.Is(err, ErrNodeConflict) {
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
