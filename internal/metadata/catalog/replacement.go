package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const statusRetryDelay = 100 * time.Millisecond

// isUsed reports whether a catalog has been created, or a restore or rebuild has begun.
func (c *Catalog) isUsed(ctx context.Context) (bool, error) {
	for _, shard := range c.shards {
		results, err := shard.read(ctx, clientv3.OpGet(shardCountKey), clientv3.OpGet(rebuildKey), clientv3.OpGet(reconcileKey))
		if err != nil || len(results[0])+len(results[1])+len(results[2]) > 0 {
			return err == nil, err
		}
		if records, err := shard.Get(ctx, currentPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)); err != nil || len(records.Kvs) > 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// Create opens an empty catalog as that of a new cluster.
func (c *Catalog) Create(ctx context.Context) error {
	if isUsed, err := c.isUsed(ctx); err != nil {
		return err
	} else if isUsed {
		return errors.New("the catalog has been created already, or its restore or rebuild has begun: expected an empty one")
	}
	// If this is interrupted, confirmShard opens the remaining shards.
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return shard.update(ctx, func(context.Context) (*change, error) {
			return &change{operations: []clientv3.Op{shard.markOpened()}}, nil
		})
	})
}

// CheckNotReplaced returns ErrCatalogReplaced for an empty catalog, unless its members were initialized for a new cluster.
func (c *Catalog) CheckNotReplaced(ctx context.Context) error {
	if c.memberClient == nil {
		return nil
	}
	if isUsed, err := c.isUsed(ctx); err != nil || isUsed {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		var failures []error
		statuses := GetMemberStatuses(ctx, c.memberClient, c.credentials.ReloadIdentity())
		for _, status := range statuses {
			if status.Err != nil {
				failures = append(failures, status.Err)
			} else if status.IsReplacement {
				return fmt.Errorf("%w (member %q was not initialized for a new cluster)", ErrCatalogReplaced, status.Name)
			}
		}
		if 2*len(failures) < len(statuses) {
			return nil
		} else if !wait.Sleep(ctx, statusRetryDelay) {
			return fmt.Errorf("%w: %d of %d members have confirmed that the cluster is new, expected a majority: %w", ErrUnavailable, len(statuses)-len(failures), len(statuses), errors.Join(failures...))
		}
	}
}
