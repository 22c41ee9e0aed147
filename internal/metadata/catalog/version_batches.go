package catalog

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// versionsPerRead keeps a transaction within etcd's 128 operations.
const versionsPerRead = 25

// GetVersions returns the placements of versions of one shard, with nil for an absent one. It includes the trash.
func (c *Catalog) GetVersions(ctx context.Context, shardIndex int, references []video.Reference) ([]*video.Placement, error) {
	placements := make([]*video.Placement, 0, len(references))
	for batch := range slices.Chunk(references, versionsPerRead) {
		var operations []clientv3.Op
		for _, reference := range batch {
			operations = slices.Concat(operations, listStateReads(reference.ID), listSiblingReads(reference))
		}
		results, err := c.shards[shardIndex].readComplete(ctx, operations...)
		if err != nil {
			return nil, err
		}
		keyCount := len(results) / len(batch)
		for index, reference := range batch {
			var placement *video.Placement
			state, err := decodeState(reference.ID, results[index*keyCount:][:keyCount]...)
			if err == nil {
				placement, err = state.describeVersion(reference.Version)
			}
			if err != nil && !errors.Is(err, kv.ErrNotFound) {
				return nil, err
			}
			placements = append(placements, placement)
		}
	}
	return placements, nil
}
