package catalog

import (
	"context"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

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
