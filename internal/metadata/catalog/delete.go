package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// DeleteVideo is DeleteVideoIf without a precondition.
func (c *Catalog) DeleteVideo(ctx context.Context, id string) error {
	return c.DeleteVideoIf(ctx, id, video.Precondition{})
}

// DeleteVideoIf retires the current version, and then removes the retained ones and the premiere. It returns
// ErrNotFound if there is no current version, after it has finished an interrupted delete.
func (c *Catalog) DeleteVideoIf(ctx context.Context, id string, precondition video.Precondition) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition}).runDelete)
}

// SalvageDelete is DeleteVideoIf for a delete that retired nodes have recorded at order. It keeps
// that order, so that their later uploads can still be salvaged.
func (c *Catalog) SalvageDelete(ctx context.Context, id string, precondition video.Precondition, order uint64) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition, salvagedOrder: order}).runDelete)
}

type videoDelete struct {
	*Catalog
	id           string
	precondition video.Precondition
	// salvagedOrder, unless 0, replaces the present time as the order of the deletion.
	salvagedOrder uint64

	// prepareCommit sets the other fields. retired is nil if the video has no current version.
	isDuringRebuild bool
	retired         *video.Record
}

func (d *videoDelete) runDelete(ctx context.Context) error {
	getHistory(ctx).requiresRange = true
	err := d.updateOnce(ctx, d.id, &Receipt{IsDelete: true}, d.prepareCommit)
	if d.isDuringRebuild {
		ctx = bypassRebuildGate(ctx)
	}
	if d.retired == nil && (err == nil || errors.Is(err, video.ErrPreconditionFailed)) {
		if err := d.completeDelete(ctx, d.id, d.needsNotices()); err != nil {
			return err
		}
		return cmp.Or(d.rewriteMarkers(ctx, d.id), err, fmt.Errorf("video %q: %w", d.id, kv.ErrNotFound))
	} else if err != nil {
		return err
	}
	ctx = context.WithoutCancel(ctx)
	err = cmp.Or(d.purgeDeletedVersions(ctx, d.id, d.needsNotices()), d.removeDeletedPremiere(ctx, d.id, true))
	if err == nil && d.isDuringRebuild { // The rebuild may have yet to find a later version.
		return d.rewriteMarkers(ctx, d.id)
	}
	return err
}

// completeDelete removes the retained versions and the premiere of a deleted video. It is idempotent.
func (c *Catalog) completeDelete(ctx context.Context, id string, needsNotices bool) error {
	return cmp.Or(c.purgeDeletedVersions(ctx, id, needsNotices), c.removeDeletedPremiere(ctx, id, false))
}

// removeDeletedPremiere first publishes the delete, which the absence of the premiere would show.
func (c *Catalog) removeDeletedPremiere(ctx context.Context, id string, followsOwnDelete bool) error {
	_, err := c.readPremiere(ctx, id)
	if errors.Is(err, kv.ErrNotFound) {
		return nil
	} else if err == nil {
		err = c.getShard(id).publishWrites(ctx, id)
	}
	if err != nil {
		return err
	}
	return c.removeOrphanedPremiere(ctx, id, followsOwnDelete)
}

func (d *videoDelete) prepareCommit(ctx context.Context) (*change, error) {
	shard, now := d.getShard(d.id), d.Now()
	reads := []clientv3.Op{clientv3.OpGet(schema.CurrentPrefix + d.id), clientv3.OpGet(schema.DeletionPrefix + d.id), clientv3.OpGet(schema.ExtrasPrefix+d.id+"/", clientv3.WithPrefix())}
	results, err := shard.readComplete(ctx, reads...)
	if d.isDuringRebuild = errors.Is(err, registry.ErrRebuilding) && d.precondition == (video.Precondition{}); d.isDuringRebuild {
		results, err = shard.readComplete(bypassRebuildGate(ctx), reads...)
	}
	if err != nil {
		return nil, err
	}
	current, err := decodeCurrent(results[0], results[1])
	if err != nil {
		return nil, err
	}
	d.retired = current.record
	if err := d.precondition.Check(d.retired); err != nil {
		return nil, err
	}

	next := &change{conditions: []clientv3.Cmp{kv.HasRevision(schema.CurrentPrefix+d.id, current.revision), kv.HasRevision(schema.DeletionPrefix+d.id, current.deletionRevision)}}
	order := max(schema.EncodeTime(current.deletedAt), cmp.Or(d.salvagedOrder, schema.EncodeTime(now)))
	if d.isDuringRebuild {
		if err := checkChallenge(ctx); err != nil {
			return nil, err
		}
		order = max(order, schema.EncodeTime(now.Add(takedownOrderMargin)))
		if err := d.addTakedown(ctx, next, d.id); err != nil {
			return nil, err
		}
	} else if d.retired == nil && getHistory(ctx).incarnation == 0 {
		// After a rebuild, a node that it did not read may have a version of the ID, so the deletion is recorded.
		return nil, nil
	}
	marker := newDeletionMarker(d.id, order)
	marker.NeedsNotices = len(next.operations) > 0 && d.needsNotices() // with a Takedown
	if retired := d.retired; retired != nil {
		stored, err := decodeVersion(results[0][0], results[2])
		if err != nil {
			return nil, err
		}
		order = max(retired.GetCommitOrder(), order) // No version's CreatedAt exceeds the commit order of the current one.
		marker = newRemovalMarker(retired.Reference(), getRemovalOrder(retired, now))
		marker.CommitOrder, marker.DeletesEarlierVersions, marker.Notice = order, true, newNotice(d.needsNotices(), EventVideoDeleted, retired)
		next.operations = append(append(next.operations, stored.retire(now).operations...), recordUnfinishedDelete(d.id, now, d.needsNotices()))
		d.addPurgeNotice(next, d.id, marker.Notice)
		next.markers.Homes = retired.Homes[:]
	}
	next.markers.VideoID, next.markers.Markers = d.id, []video.Marker{marker}
	next.operations = append(next.operations, putDeletionOrder(d.id, order))
	return next, nil
}
