package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// ListVersions returns a video's current record, which may be nil, and its retained records, the
// most recently replaced first.
func (c *Catalog) ListVersions(ctx context.Context, id string) (*video.Record, []video.Record, error) {
	current, retained, err := c.getShard(id).readVersions(ctx, id)
	return current.record, retained, err
}

func (s *shard) readVersions(ctx context.Context, id string) (current currentVersion, retained []video.Record, err error) {
	results, err := s.readComplete(ctx, clientv3.OpGet(schema.CurrentPrefix+id), clientv3.OpGet(schema.DeletionPrefix+id), clientv3.OpGet(schema.ReplacedPrefix+id+"/", clientv3.WithPrefix()))
	if err != nil {
		return current, nil, err
	}
	for _, entry := range results[2] {
		var record video.Record
		if err := schema.DecodeRecord(entry, &record); err != nil {
			return current, nil, err
		}
		retained = append(retained, record)
	}
	slices.SortFunc(retained, func(x, y video.Record) int {
		xOrder, yOrder := x.GetCommitOrder(), y.GetCommitOrder()
		// Versions that a rebuild has recovered from lost nodes share the commit of the first upload after them.
		if !x.FirstCreatedAt.Equal(y.FirstCreatedAt) && !video.IsLaterCommit(max(xOrder, yOrder), min(xOrder, yOrder)) {
			return y.FirstCreatedAt.Compare(x.FirstCreatedAt)
		}
		return cmp.Or(cmp.Compare(yOrder, xOrder), y.CreatedAt.Compare(x.CreatedAt)) // Adopted versions share one order.
	})
	current, err = decodeCurrent(results[0], results[1])
	return current, retained, err
}

// RollBack makes a retained version the current one, and retains the version that this replaces.
// It changes nothing, and replaced is nil, if the version is current already.
func (c *Catalog) RollBack(ctx context.Context, reference video.Reference, precondition video.Precondition, retainReplacedFor time.Duration) (restored *video.Placement, replaced *video.Record, err error) {
	err = c.runConfirmed(ctx, reference.ID, func(ctx context.Context) (err error) {
		restored, replaced, err = c.rollBack(ctx, reference, precondition, retainReplacedFor)
		return err
	})
	return restored, replaced, err
}

func (c *Catalog) rollBack(ctx context.Context, reference video.Reference, precondition video.Precondition, retainReplacedFor time.Duration) (restored *video.Placement, replaced *video.Record, err error) {
	shard := c.getShard(reference.ID)
	receipt := &Receipt{}
	err = c.updateOnce(ctx, reference.ID, receipt, func(ctx context.Context) (*change, error) {
		readPurges := clientv3.OpGet(schema.UnfinishedPurgePrefix+reference.ID+"/", clientv3.WithPrefix())
		results, err := shard.readComplete(ctx, append(getVersionKeys(reference), readPurges, clientv3.OpGet(schema.DeletionPrefix+reference.ID))...)
		if err != nil {
			return nil, err
		}
		current, currentErr := decodeCurrent(results[0], results[len(results)-1])
		target, targetErr := selectVersion(reference, results)
		if err := cmp.Or(currentErr, targetErr); err != nil {
			return nil, err
		}
		if current.isDeleted(&target.Record) {
			return nil, fmt.Errorf("version %s of video %q was deleted: %w", reference.Version, reference.ID, kv.ErrNotFound)
		}
		if restored, replaced = &target.Placement, nil; target.ExpiresAt.IsZero() {
			receipt.setRecords(&restored.Record, nil)
			return nil, precondition.Check(current.record)
		}
		if target.ExpiresAt.Before(c.Now()) {
			return nil, fmt.Errorf("version %s of video %q has expired: %w", reference.Version, reference.ID, kv.ErrNotFound)
		}
		isNotPurged, err := checkNotPurged(&target.Record, results[len(results)-2])
		if err != nil {
			return nil, err
		}
		// ErrNotFound takes precedence, whether or not the removal of the record has finished.
		if err := precondition.Check(current.record); err != nil {
			return nil, err
		}
		next := &change{conditions: []clientv3.Cmp{target.isUnchanged(), isNotPurged}, operations: []clientv3.Op{clientv3.OpDelete(schema.FormatRecordKey(&target.Record))}}
		restored.ExpiresAt, replaced = time.Time{}, current.record
		current.replace(next, &restored.Record, c.Now(), retainReplacedFor)
		receipt.setRecords(&restored.Record, replaced)
		next.markers, err = c.readVersionBatch(ctx, &restored.Record)
		return next, err
	})
	if err == nil && replaced == nil {
		err = c.writeVersionMarkers(ctx, &restored.Record) // See RunRepeatableWrite.
	}
	return restored, replaced, err
}
