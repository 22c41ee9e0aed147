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

// CheckNotReplaced returns ErrCatalogReplaced if the metadata members have been initialized again, and no restore or rebuild
// has begun since. Storage nodes on empty directories then do not prove that the cluster is new.
func (c *Catalog) CheckNotReplaced(ctx context.Context) error {
	if c.memberClient == nil {
		return nil
	}
	// A member may also have been initialized again in a cluster that has kept its catalog.
	for _, shard := range c.shards {
		results, err := shard.read(ctx, clientv3.OpGet(shardCountKey), clientv3.OpGet(rebuildKey), clientv3.OpGet(reconcileKey))
		if err != nil || len(results[0])+len(results[1])+len(results[2]) > 0 {
			return err
		}
		if records, err := shard.Get(ctx, currentPrefix, clientv3.WithPrefix(), clientv3.WithLimit(1)); err != nil || len(records.Kvs) > 0 {
			return err
		}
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
				return fmt.Errorf("%w (it replaces an earlier one, because vodstore catalog init was repeated for member %q: a rebuild needs the storage nodes of that catalog, so for a new cluster, start again with vodstore init and empty data directories)", ErrCatalogReplaced, status.Name)
			}
		}
		if 2*len(failures) < len(statuses) {
			return nil
		} else if !wait.Sleep(ctx, statusRetryDelay) {
			return fmt.Errorf("%w: %d of %d members have confirmed that the cluster is new, expected a majority: %w", ErrUnavailable, len(statuses)-len(failures), len(statuses), errors.Join(failures...))
		}
	}
}
