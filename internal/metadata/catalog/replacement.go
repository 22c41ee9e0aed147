package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const statusRetryDelay = 100 * time.Millisecond

// Create opens an empty catalog as that of a new cluster.
func (c *Catalog) Create(ctx context.Context) error {
	used, err := c.findUsedShard(ctx)
	if err == nil && used != nil {
		return fmt.Errorf("the catalog has been created already, or its restore or rebuild has begun: shard %d is in use, expected an empty one", used.Index)
	}
	// If this is interrupted after shard 0, confirmShard opens the others.
	for index := 0; index < len(c.shards) && err == nil; index++ {
		err = c.shards[index].update(ctx, func(context.Context) (*change, error) {
			return &change{operations: []clientv3.Op{registry.MarkOpened(c.ShardCount())}}, nil
		})
	}
	return err
}

// CheckNotReplaced returns ErrCatalogReplaced for an empty catalog, unless its members were initialized for a new cluster,
// and ErrShardLost if only shard 0, which has the storage nodes, is empty.
func (c *Catalog) CheckNotReplaced(ctx context.Context) error {
	if c.memberClient == nil {
		return nil
	}
	if used, err := c.requestUsedShard(ctx); err != nil || used == c.shards[0] {
		return err
	} else if used != nil { // Shard 0 may never have been read, but it then has the storage nodes.
		if counter, err := c.ReadNodeCounter(ctx); err != nil || counter.GetLastID() > 0 {
			return err
		}
		return fmt.Errorf("%w (shard 0 is empty, but shard %d is not)", ErrShardLost, used.Index)
	}
	ctx, cancel := context.WithTimeout(ctx, kv.CallTimeout)
	defer cancel()
	for {
		var failures []error
		statuses := kv.SurveyCluster(ctx, c.memberClient, c.credentials).ListMemberStatuses()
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
			return fmt.Errorf("%w: %d of %d members have confirmed that the cluster is new, expected a majority: %w", kv.ErrUnavailable, len(statuses)-len(failures), len(statuses), errors.Join(failures...))
		}
	}
}
