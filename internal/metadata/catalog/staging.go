package catalog

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// remainingKeyRetention bounds how long a version awaits its erasure. It far exceeds the move of a prefix.
const remainingKeyRetention = 24 * time.Hour

// ListStagingIDs is ListVideos for a prefix that starts with video.StagingPrefix.
func (c *Catalog) ListStagingIDs(ctx context.Context, after, prefix string, limit int) ([]*video.Placement, error) {
	return c.listRecords(ctx, after, prefix, limit)
}

// GetStagingHead is GetVideo with the ID of the shard's history at the same revision, which changes whenever commits may have been lost.
func (c *Catalog) GetStagingHead(ctx context.Context, id string) (head *video.Placement, historyID string, err error) {
	head, results, err := c.readCurrentVersion(ctx, id, clientv3.OpGet(schema.HistoryKey))
	if err == nil && len(results[0]) > 0 {
		historyID = string(results[0][0].Value)
	}
	return head, historyID, err
}

// GetHistoryID returns the historyID of GetStagingHead, also for an absent id.
func (c *Catalog) GetHistoryID(ctx context.Context, id string) (string, error) {
	historyID, _, err := c.getShard(id).ReadRawValue(ctx, schema.HistoryKey)
	return historyID, err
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

// VideoLookup is the state of an ID on which the S3 keys of its video depend.
type VideoLookup struct {
	// Current is nil without a current version.
	Current *video.Placement
	// DeletionOrder is that of the ID's last delete, or 0.
	DeletionOrder uint64
	// Trashed is nil unless that delete was a video.ObjectDelete, and its version is still in the trash.
	Trashed *video.Record
}

// GetLastOrder returns the order of the ID's last commit or delete.
func (l VideoLookup) GetLastOrder() uint64 {
	if l.Current == nil {
		return l.DeletionOrder
	}
	return max(l.DeletionOrder, l.Current.GetCommitOrder())
}

// LookUpVideo returns the state of id at one revision.
func (c *Catalog) LookUpVideo(ctx context.Context, id string) (lookup VideoLookup, err error) {
	shard := c.getShard(id)
	state, err := shard.readCurrentState(ctx, id)
	if err == nil && state.TrashOrder > 0 && (state.Current == nil || schema.EncodeTime(state.Current.FirstCreatedAt) > state.TrashOrder) {
		state, err = shard.readStateKeys(ctx, id, append(listStateReads(id),
			clientv3.OpGet(schema.ExtrasPrefix+id+"/", clientv3.WithPrefix()), clientv3.OpGet(schema.ReplacedPrefix+id+"/", clientv3.WithPrefix()))...)
	}
	if err != nil {
		return lookup, err
	}
	lookup.DeletionOrder = state.GetLastOrder()
	for _, record := range state.Retained {
		isLastDelete := record.Deletion.RepeatedAt.IsZero() && lookup.DeletionOrder <= record.GetMaxPlacementOrder()
		if isLastDelete && record.Deletion.Actor.ObjectDelete.Key != "" && state.IsRestorable(record, c.Now()) {
			lookup.Trashed = record
		}
	}
	if state.Current != nil {
		lookup.Current, err = state.describeVersion(state.Current.Version)
	}
	return lookup, err
}

// WithObjectDelete returns the context for the delete of a video through one of its S3 keys.
func WithObjectDelete(ctx context.Context, objectDelete video.ObjectDelete) context.Context {
	actor := getActor(ctx)
	actor.ObjectDelete = objectDelete
	return WithActor(ctx, actor)
}

func awaitsErasure(record *video.Record) bool {
	return record.Deletion.Actor.ObjectDelete.AwaitsErasure
}

// CompleteErasure is EraseTrash, but changes nothing if id has been deleted after deletionOrder.
func (c *Catalog) CompleteErasure(ctx context.Context, id string, deletionOrder uint64) error {
	purge := &Purge{IsErasure: true}
	return c.RunRepeatableWrite(ctx, id, func(ctx context.Context) error {
		return c.purgeOnce(ctx, id, purge, func(state *storedState) ([]*video.Record, error) {
			if state.GetLastOrder() > deletionOrder {
				return nil, nil
			}
			return state.selectRetained(purge.isSelected), nil
		})
	})
}

// WasCommitted reports whether an upload with the video.Precondition.IfOrderBelow of orderLimit has been committed. Its write may be pending.
func (c *Catalog) WasCommitted(ctx context.Context, reference video.Reference, orderLimit uint64) (bool, error) {
	var intent UploadIntent
	if _, err := c.getShard(reference.ID).ReadValue(ctx, schema.FormatVersionKey(schema.UploadPrefix, reference), &intent); err != nil || intent.State != 0 {
		return intent.State == UploadCommitted, err
	}
	// The intent has expired, or a rebuild has dropped it. An adoption or purge of uncommitted files also records their version, but raises no order.
	state, err := c.GetVideoState(ctx, reference.ID)
	if err != nil {
		return false, err
	}
	current := state.GetCurrent()
	hasLaterWrite := state.GetLastOrder() >= orderLimit || current != nil && current.GetCommitOrder() >= orderLimit
	isStored := slices.ContainsFunc(state.Versions, func(stored *VersionState) bool { return stored.Version == reference.Version })
	return hasLaterWrite && (isStored || state.RemovalOrders[reference.Version] > 0), nil
}

// ListStoredVersions returns the versions of id that have a record, also in the trash.
func (c *Catalog) ListStoredVersions(ctx context.Context, id string) ([]video.Version, error) {
	state, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return nil, err
	}
	return slices.Collect(maps.Keys(state.records)), nil
}

// ListPendingUploads returns the uploads in progress of the IDs that have prefix.
func (c *Catalog) ListPendingUploads(ctx context.Context, prefix string) (pending []video.Reference, _ error) {
	for _, shard := range c.shards {
		err := kv.ScanValues(ctx, shard.Shard, schema.UploadPrefix+prefix, func(entry *mvccpb.KeyValue, intent UploadIntent) error {
			reference, err := schema.ParseVersionKey(entry.Key)
			if intent.State == UploadPending {
				pending = append(pending, reference)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return pending, nil
}

// EraseStagingID is DeleteVideoIf without the trash.
func (c *Catalog) EraseStagingID(ctx context.Context, id string, precondition video.Precondition) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition}).runDelete)
}
