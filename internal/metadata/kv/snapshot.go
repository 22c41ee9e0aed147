package kv

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/metadata/schema"
)

// Snapshot has the entries of some keys of a shard at one revision. An absent key has none.
type Snapshot map[string]*mvccpb.KeyValue

func (s *Shard) ReadKeys(ctx context.Context, keys ...string) (Snapshot, error) {
	var reads []clientv3.Op
	for _, key := range keys {
		reads = append(reads, clientv3.OpGet(key))
	}
	return s.ReadSnapshot(ctx, reads...)
}

func (s *Shard) ReadSnapshot(ctx context.Context, operations ...clientv3.Op) (Snapshot, error) {
	results, err := s.Read(ctx, operations...)
	snapshot := Snapshot{}
	for _, entry := range slices.Concat(results...) {
		snapshot[string(entry.Key)] = entry
	}
	return snapshot, err
}

// DecodeValue leaves value unchanged if key is absent.
func (s Snapshot) DecodeValue(key string, value any) error {
	if s[key] == nil {
		return nil
	}
	return schema.DecodeValue(s[key], value)
}

func (s Snapshot) AreUnchanged(keys ...string) (conditions []clientv3.Cmp) {
	for _, key := range keys {
		conditions = append(conditions, HasRevision(key, s[key].GetModRevision()))
	}
	return conditions
}
