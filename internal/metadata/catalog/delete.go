package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// DeleteVideo is DeleteVideoIf without a precondition.
func (c *Catalog) DeleteVideo(ctx context.Context, id string) error {
	return c.DeleteVideoIf(ctx, id, video.Precondition{})
}

// SetTrashRetention makes deletes keep the versions for retention. Call it before any write.
func (c *Catalog) SetTrashRetention(retention time.Duration) { c.trashRetention = retention }

// GetTrashRetention returns the argument of SetTrashRetention, or 0.
func (c *Catalog) GetTrashRetention() time.Duration { return c.trashRetention }

// DeleteVideoIf takes all versions down, and then removes the premiere and, without a trash, the retained versions.
// It returns ErrNotFound if there is no current version, after it has finished an interrupted delete.
func (c *Catalog) DeleteVideoIf(ctx context.Context, id string, precondition video.Precondition) error {
	action := videostate.Delete{TrashRetention: c.trashRetention}
	if getActor(ctx).ObjectDelete.AwaitsErasure {
		action.TrashRetention = remainingKeyRetention
	}
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition, action: action}).runDelete)
}

// SalvageErasure is DeleteVideoIf for an erasure that retired nodes have recorded at order. It keeps
// that order, so that their later uploads can still be salvaged.
func (c *Catalog) SalvageErasure(ctx context.Context, id string, precondition video.Precondition, order uint64) error {
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition, action: videostate.Delete{Order: order}}).runDelete)
}

// DeleteVideoAndRecord is DeleteVideoIf that raises the deletion order of an absent video too, which stops an upload that waits.
func (c *Catalog) DeleteVideoAndRecord(ctx context.Context, id string, precondition video.Precondition) error {
	action := videostate.Delete{TrashRetention: c.trashRetention, MayLackVersions: true}
	return c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: precondition, action: action}).runDelete)
}

// RecordAbsentDelete raises the deletion order of id, unless it has a current version.
func (c *Catalog) RecordAbsentDelete(ctx context.Context, id string) error {
	action := videostate.Delete{TrashRetention: c.trashRetention, MayLackVersions: true}
	err := c.runConfirmed(ctx, id, (&videoDelete{Catalog: c, id: id, precondition: video.Precondition{IfNoneMatch: "*"}, action: action}).runDelete)
	if errors.Is(err, kv.ErrNotFound) || errors.Is(err, video.ErrPreconditionFailed) {
		return nil
	}
	return err
}

type videoDelete struct {
	*Catalog
	id           string
	precondition video.Precondition
	action       videostate.Delete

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
	if ctx = context.WithoutCancel(ctx); d.action.TrashRetention == 0 {
		err = d.purgeDeletedVersions(ctx, d.id, d.needsNotices())
	}
	err = cmp.Or(err, d.removeDeletedPremiere(ctx, d.id, true))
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
	state, err := d.getShard(d.id).readCurrentState(ctx, d.id)
	if d.isDuringRebuild = errors.Is(err, registry.ErrRebuilding) && d.precondition == (video.Precondition{}); d.isDuringRebuild {
		state, err = d.getShard(d.id).readCurrentState(bypassRebuildGate(ctx), d.id)
	}
	if err != nil {
		return nil, err
	}
	if state.Current == nil && state.TrashOrder > 0 && !d.isDuringRebuild && d.precondition.Check(nil) == nil && d.action.Order == 0 {
		if state, err = d.prepareTrash(ctx, d.id, videostate.NewRepeatedDelete(getActor(ctx), d.Now())); err != nil {
			return nil, err
		}
	}
	if d.action.TrashRetention > 0 && state.TrashOrder == 0 { // A node of v0.7.0 could not read the trash.
		if err := d.CheckUpgradeComplete(ctx); err != nil {
			return nil, fmt.Errorf("move video %q to the trash: %w", d.id, err)
		}
	}
	// After a rebuild, a node that it did not read may have a version of the ID.
	action := d.action
	if d.retired, action.MayLackVersions = state.Current, action.MayLackVersions || d.isDuringRebuild || state.Current == nil && getHistory(ctx).incarnation > 0; d.isDuringRebuild {
		if err := checkChallenge(ctx); err != nil {
			return nil, err
		}
		action.IsStateOutdated, action.Order = true, schema.EncodeTime(d.Now().Add(takedownOrderMargin))
	}
	if action.TrashRetention == 0 && slices.ContainsFunc(state.Retained, awaitsErasure) { // This delete ends the remaining keys, so it erases.
		action.MayLackVersions = true
	} else if !action.MayLackVersions && state.Current == nil {
		if action.MayLackVersions, err = d.getShard(d.id).isMirrored(ctx); err != nil {
			return nil, err
		}
	}
	command := d.newCommand(ctx, action, d.precondition)
	next, err := state.prepareCommand(command)
	if next.change == nil {
		return nil, err
	}
	if !d.isDuringRebuild {
		return next.change, d.keepUncopiedAvailability(ctx, state, next, action.TrashRetention)
	}
	takedown := Takedown{NeedsNotices: d.needsNotices()}
	if action.TrashRetention > 0 {
		takedown.Deletion, takedown.ExpiresAt = video.Deletion{DeletedAt: command.Now, Actor: command.Actor}, command.Now.Add(action.TrashRetention)
		if err := d.renewUncopiedAvailability(ctx, state, next); err != nil {
			return nil, err
		}
	}
	return next.change, d.addTakedown(ctx, next.change, d.id, takedown)
}
