package catalog

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

const (
	// The limits of one transaction, within etcd's 128 operations and 1.5 MiB.
	popularityPartsPerWrite, popularityBytesPerWrite = 100, 512 << 10
)

// SavePopularity stores parts of at most 512 KiB by name, and deletes the nil ones. A name contains no slash.
func (l *Leadership) SavePopularity(ctx context.Context, parts map[string][]byte) error {
	return l.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		var operations []clientv3.Op
		byteCount := 0
		for name, part := range parts {
			if l.GetShardIndex(name) != shard.Index {
				continue
			}
			if len(operations) == popularityPartsPerWrite || byteCount > popularityBytesPerWrite {
				if err := l.ApplyFenced(ctx, shard.Index, operations...); err != nil {
					return err
				}
				operations, byteCount = nil, 0
			}
			operation := clientv3.OpDelete(schema.PopularityPrefix + name)
			if part != nil {
				operation = clientv3.OpPut(schema.PopularityPrefix+name, schema.EncodeValue(part))
			}
			operations, byteCount = append(operations, operation), byteCount+len(part)
		}
		if len(operations) == 0 {
			return nil
		}
		return l.ApplyFenced(ctx, shard.Index, operations...)
	})
}

// ScanPopularity visits the saved parts, one at a time.
func (c *Catalog) ScanPopularity(ctx context.Context, visit func(name string, part []byte)) error {
	var mutex sync.Mutex
	return c.forEachShard(ctx, func(ctx context.Context, shard *shard) error {
		return kv.ScanValues(ctx, shard.Shard, schema.PopularityPrefix, func(entry *mvccpb.KeyValue, part []byte) error {
			mutex.Lock()
			defer mutex.Unlock()
			visit(string(entry.Key[len(schema.PopularityPrefix):]), part)
			return nil
		})
	})
}
