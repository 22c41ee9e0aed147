package registry

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// CloseShard marks a shard as lacking commits until BeginIncarnation, unless an incarnation after
// lastIncarnation has begun. It is for a metadata member, which uses its own replica.
func CloseShard(ctx context.Context, replica clientv3.KV, lastIncarnation uint64) error {
	local, closed := &kv.Shard{KV: replica}, schema.EncodeValue(uint64(0))
	for {
		var fence cluster.Fence
		revision, err := local.ReadValue(ctx, schema.FenceKey, &fence)
		if err != nil || fence.Incarnation > lastIncarnation {
			return err
		}
		state, stateRevision, err := local.ReadRawValue(ctx, schema.ReconcileKey)
		if err != nil || state == closed {
			return err
		}
		_, err = local.Txn(ctx).If(kv.HasRevision(schema.FenceKey, revision), kv.HasRevision(schema.ReconcileKey, stateRevision)).
			Then(clientv3.OpPut(schema.ReconcileKey, closed), BeginHistory(), clientv3.OpDelete(schema.TakedownPrefix, clientv3.WithPrefix())).Commit()
		if err != nil {
			return err
		}
	}
}
