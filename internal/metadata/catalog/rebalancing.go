package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// RebalanceTarget is a storage node, or its disk with DiskPath, that rebalancing has begun to fill.
type RebalanceTarget struct {
	Node     video.NodeID
	DiskPath string
}

// GetRebalanceTargets returns the last argument of SetRebalanceTargets.
func (c *Catalog) GetRebalanceTargets(ctx context.Context) (targets []RebalanceTarget, err error) {
	_, err = c.shards[0].ReadValue(ctx, schema.RebalanceTargetsKey, &targets)
	return targets, err
}

// SetRebalanceTargets stores targets for the next leader.
func (l *Leadership) SetRebalanceTargets(ctx context.Context, targets []RebalanceTarget) error {
	return l.ApplyFenced(ctx, 0, clientv3.OpPut(schema.RebalanceTargetsKey, schema.EncodeValue(targets)))
}
