package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// ConfirmRetirements returns an error unless a majority of the shard's members holds each retirement.
func (c *Catalog) ConfirmRetirements(ctx context.Context, shardIndex int, retirements []StoredRetirement) error {
	var entries []kv.Evidence
	for _, retirement := range retirements {
		entries = append(entries, kv.Evidence{Key: retirement.key, IsExpected: func(entry *mvccpb.KeyValue) bool { return string(entry.Value) == retirement.value }})
	}
	return c.shards[shardIndex].ConfirmEvidence(ctx, entries...)
}

// ConfirmTombstones is ConfirmRetirements for the tombstones of versions.
func (c *Catalog) ConfirmTombstones(ctx context.Context, shardIndex int, versions []video.Version) error {
	var entries []kv.Evidence
	for _, version := range versions {
		entries = append(entries, kv.Evidence{Key: schema.TombstonePrefix + version.String(), IsExpected: func(*mvccpb.KeyValue) bool { return true }})
	}
	return c.shards[shardIndex].ConfirmEvidence(ctx, entries...)
}

// ConfirmExpiry is ConfirmRetirements for the ExpiresAt of a replaced version.
func (c *Catalog) ConfirmExpiry(ctx context.Context, shardIndex int, replaced *video.Record) error {
	key, expiresAt := schema.FormatVersionKey(schema.ReplacedPrefix, replaced.Reference()), replaced.ExpiresAt
	return c.shards[shardIndex].ConfirmEvidence(ctx, kv.Evidence{Key: key, IsExpected: func(entry *mvccpb.KeyValue) bool {
		var stored video.Record
		return schema.DecodeRecord(entry, &stored) == nil && stored.ExpiresAt.Equal(expiresAt)
	}})
}
