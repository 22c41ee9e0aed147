package catalog

import (
	"context"
	"errors"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

var errTrashChanged = errors.New("the ID has a current version again, or another last entry in the trash")

// EditStoredAvailability is EditAvailability, but without a precondition, a restriction also applies to a video in the trash.
func (c *Catalog) EditStoredAvailability(ctx context.Context, id string, precondition video.Precondition, edit func(*video.Availability) error) error {
	for {
		_, err := c.EditAvailability(ctx, id, precondition, edit)
		if !errors.Is(err, kv.ErrNotFound) || precondition != (video.Precondition{}) {
			return err
		}
		err = c.runConfirmed(ctx, id, func(ctx context.Context) error {
			return c.updateOnce(ctx, id, &Receipt{}, func(ctx context.Context) (*change, error) { return c.prepareTrashAvailability(ctx, id, edit) })
		})
		if !errors.Is(err, errTrashChanged) {
			return err
		}
	}
}

// prepareTrashAvailability returns ErrNotFound unless edit withdraws the last entry of the trash, or shortens its period.
func (c *Catalog) prepareTrashAvailability(ctx context.Context, id string, edit func(*video.Availability) error) (*change, error) {
	listed, err := c.getShard(id).readAllVersions(ctx, id)
	if err != nil {
		return nil, err
	} else if listed.Current != nil {
		return nil, errTrashChanged
	}
	previous := listed.GetAvailability(c.Now())
	restrictions := videostate.Restrictions{Availability: previous}
	if err := edit(&restrictions.Availability); err != nil {
		return nil, err
	}
	edited := restrictions.Availability
	if len(listed.ListTrashEntries(c.Now())) == 0 || !edited.Intersect(previous).Equal(edited) || edited.Equal(previous) && !edited.IsWithdrawn {
		return nil, newVideoNotFoundError(id)
	} else if edited.Period == previous.Period { // Earlier entries keep their own periods.
		restrictions.Availability.Period = video.Period{}
	}
	state, err := c.prepareTrash(ctx, id, restrictions)
	if err != nil {
		return nil, err
	} else if state.Current != nil || len(state.ListTrashEntries(c.Now())) == 0 || !state.GetAvailability(c.Now()).Equal(previous) {
		return nil, errTrashChanged
	}
	action := videostate.Restrict{Restrictions: restrictions}
	if edited.Equal(previous) {
		if action.IsForced, err = c.getShard(id).isMirrored(ctx); err != nil {
			return nil, err
		}
	}
	next, err := state.prepareCommand(c.newCommand(ctx, action, video.Precondition{}))
	return next.change, err
}

// EditAvailability stores the changes of edit, which it may call repeatedly, and returns the current version.
func (c *Catalog) EditAvailability(ctx context.Context, id string, precondition video.Precondition, edit func(*video.Availability) error) (*video.Placement, error) {
	if err := c.CheckUpgradeComplete(ctx); err != nil {
		return nil, err
	}
	current, _, err := c.commitCurrentVersion(ctx, id, func(ctx context.Context) (_ *storedState, next transition, err error) {
		getHistory(ctx).requiresRange = true
		state, err := c.getShard(id).readCurrentState(ctx, id)
		if err != nil {
			return nil, next, err
		} else if state.Current == nil {
			return nil, next, newVideoNotFoundError(id)
		}
		availability := state.Current.Availability
		if err := edit(&availability); err != nil {
			return nil, next, err
		}
		action := videostate.SetAvailability{Availability: availability}
		if !availability.IsZero() && availability.Equal(state.Current.Availability) {
			if action.IsForced, err = c.getShard(id).isMirrored(ctx); err != nil {
				return nil, next, err
			}
		}
		if next, err = state.prepareCommand(c.newCommand(ctx, action, precondition)); next.change != nil {
			err = c.getShard(id).addMarkerRepair(ctx, next.change, next.Current.Reference())
		}
		return state, next, err
	})
	return current, err
}
