package catalog

import (
	"context"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// ListStagingIDs is ListVideos for a prefix that starts with video.StagingPrefix.
func (c *Catalog) ListStagingIDs(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	return c.listRecords(ctx, after, prefix, limit)
}

// ScanStagedVersions visits the retained records of the staging IDs that have prefix.
func (c *Catalog) ScanStagedVersions(ctx context.Context, prefix string, visit func(*video.Record)) error {
	for _, shard := range c.shards {
		err := shard.Scan(ctx, schema.ReplacedPrefix+prefix, func(entry *mvccpb.KeyValue) error {
			var record video.Record
			err := schema.DecodeRecord(entry, &record)
			if err == nil {
				visit(&record)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// EraseStagingID is DeleteVideoIf without the trash.
func (c *Catalog) EraseStagingID(ctx context.Context, id string, precondition video.Precondition) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition}).runDelete)
}
