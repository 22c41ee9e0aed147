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

// GetVideoAndDeletion returns the current version, or nil, and the order of the ID's last delete, or 0.
func (c *Catalog) GetVideoAndDeletion(ctx context.Context, id string) (current *video.Placement, deletionOrder uint64, err error) {
	state, err := c.getShard(id).readCurrentState(ctx, id)
	if err != nil {
		return nil, 0, err
	} else if state.Current != nil {
		current, err = state.describeVersion(state.Current.Version)
	}
	return current, state.GetLastOrder(), err
}

// WasCommitted reports whether an upload has been committed within the last 10 minutes. Its write may be pending.
func (c *Catalog) WasCommitted(ctx context.Context, reference video.Reference) (bool, error) {
	var intent UploadIntent
	_, err := c.getShard(reference.ID).ReadValue(ctx, schema.FormatVersionKey(schema.UploadPrefix, reference), &intent)
	return intent.State == UploadCommitted, err
}

// EraseStagingID is DeleteVideoIf without the trash.
func (c *Catalog) EraseStagingID(ctx context.Context, id string, precondition video.Precondition) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition}).runDelete)
}
