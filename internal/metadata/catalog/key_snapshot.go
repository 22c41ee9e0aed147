package catalog

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// keySnapshot has the entries of some keys of a shard at one revision. An absent key has none.
type keySnapshot map[string]*mvccpb.KeyValue

func (s *shard) readKeys(ctx context.Context, keys ...string) (keySnapshot, error) {
	var reads []clientv3.Op
	for _, key := range keys {
		reads = append(reads, clientv3.OpGet(key))
	}
	return s.readSnapshot(ctx, reads...)
}

func (s *shard) readSnapshot(ctx context.Context, operations ...clientv3.Op) (keySnapshot, error) {
	results, err := s.read(ctx, operations...)
	snapshot := keySnapshot{}
	for _, entry := range slices.Concat(results...) {
		snapshot[string(entry.Key)] = entry
	}
	return snapshot, err
}

// decodeValue leaves value unchanged if key is absent.
func (s keySnapshot) decodeValue(key string, value any) error {
	if s[key] == nil {
		return nil
	}
	return decodeValue(s[key], value)
}

func (s keySnapshot) areUnchanged(keys ...string) (conditions []clientv3.Cmp) {
	for _, key := range keys {
		conditions = append(conditions, hasRevision(key, s[key].GetModRevision()))
	}
	return conditions
}
