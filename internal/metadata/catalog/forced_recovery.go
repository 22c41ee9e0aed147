package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// CloseShard marks a shard as lacking commits until BeginIncarnation, unless an incarnation after
// lastIncarnation has begun. It is for a metadata member, which uses its own replica.
func CloseShard(ctx context.Context, replica clientv3.KV, lastIncarnation uint64) error {
	local, closed := &shard{KV: replica}, encodeValue(uint64(0))
	for {
		var fence cluster.Fence
		revision, err := local.readValue(ctx, fenceKey, &fence)
		if err != nil || fence.Incarnation > lastIncarnation {
			return err
		}
		state, stateRevision, err := local.readRawValue(ctx, reconcileKey)
		if err != nil || state == closed {
			return err
		}
		_, err = local.Txn(ctx).If(hasRevision(fenceKey, revision), hasRevision(reconcileKey, stateRevision)).
			Then(clientv3.OpPut(reconcileKey, closed), beginHistory(), clientv3.OpDelete(takedownPrefix, clientv3.WithPrefix())).Commit()
		if err != nil {
			return err
		}
	}
}
