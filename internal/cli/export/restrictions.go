package export

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
)

// readRestrictions returns none from a gateway of v0.8.0, which lacks the route.
func readRestrictions(ctx context.Context, connection *client.Client, id string) (api.StoredRestrictions, error) {
	stored, err := connection.GetRestrictions(ctx, id)
	if client.HasStatus(err, http.StatusNotFound) {
		return api.StoredRestrictions{}, nil
	}
	return stored, err
}

// getRestoreState returns the state that follows previous once the takedowns of the record are applied.
func (r *record) getRestoreState(previous api.RestoreState) api.RestoreState {
	state := api.RestoreState{DeleteOrder: cmp.Or(r.Orders.Delete, previous.DeleteOrder), KeptFrom: previous.KeptFrom, KeptUntil: previous.KeptUntil}
	if from, until := r.Period.FormatBounds(); !r.getAvailability().IsZero() {
		state.AvailabilityDigest = xxh3.HashString(fmt.Sprintf("%t %q %q %d", r.IsWithdrawn, from, until, r.Orders.Availability))
	}
	if len(r.Hides)+len(r.HiddenPatterns) > 0 {
		state.HidesDigest = xxh3.HashString(fmt.Sprintf("%q %d", r.getRestrictions(nil).Hides, r.Orders.Hides))
	}
	if !r.DeletedAt.IsZero() {
		state.DeleteOrder = cmp.Or(r.Orders.Delete, uint64(r.DeletedAt.UnixNano()))
	}
	return state
}

func (r *record) getAvailability() video.Availability {
	return video.Availability{Period: video.Period(r.Period), IsWithdrawn: r.IsWithdrawn}
}

// restrictAvailability replaces an empty period, which a restore could not set, by a withdrawal.
func (r *record) restrictAvailability(other video.Availability) {
	availability := r.getAvailability().Intersect(other)
	if !availability.Until.IsZero() && !availability.Until.After(availability.From) {
		availability = video.Availability{IsWithdrawn: true, Period: video.Period{From: availability.From}}
	}
	r.Period, r.IsWithdrawn = api.Period(availability.Period), availability.IsWithdrawn
}

// keepOrders gives stored the orders of r, which may be nil, for the takedowns that r has from another site. A restore would take other orders for new takedowns.
func (r *record) keepOrders(stored *api.StoredRestrictions) {
	if r == nil {
		return
	}
	selectOrder := func(recorded, mirrored, own uint64) uint64 {
		if recorded != 0 && recorded == mirrored {
			return recorded
		}
		return own
	}
	stored.Orders.Delete = selectOrder(r.Orders.Delete, stored.MirroredOrders.Delete, stored.Orders.Delete)
	stored.Orders.Availability = selectOrder(r.Orders.Availability, stored.MirroredOrders.Availability, stored.Orders.Availability)
	stored.Orders.Hides = selectOrder(r.Orders.Hides, stored.MirroredOrders.Hides, stored.Orders.Hides)
}

// addRestrictions takes those of the ID in the cluster. PublicPatterns select no file that was hidden before.
func (r *record) addRestrictions(stored *api.StoredRestrictions) {
	r.keepOrders(stored)
	r.recordPurges(r, stored)
	isRemoved := len(stored.Versions) > 0 && !slices.Contains(stored.Versions, r.Version)
	r.restrictAvailability(video.Availability{Period: video.Period(stored.Period), IsWithdrawn: stored.IsWithdrawn || isRemoved})
	r.Hides, r.Orders = stored.Hides, stored.Orders
}

// getRestrictions takes the unreferenced files of the video, or nil. Only a record of v0.8.0, which has no exceptions, needs them.
func (r *record) getRestrictions(files []api.UnreferencedFile) api.Restrictions {
	restrictions := api.Restrictions{IsDeleted: !r.DeletedAt.IsZero(), IsWithdrawn: r.IsWithdrawn, Period: r.Period, Hides: r.Hides}
	if !r.lacksExceptions() {
		return restrictions
	}
	isHidden, matcher, matched := map[string]bool{}, video.NewPatternMatcher(r.HiddenPatterns), map[int][]api.UnreferencedFile{}
	for _, filePath := range r.HiddenFiles {
		isHidden[filePath] = true
	}
	for _, file := range files {
		for index := range matcher.FindEntries(file.Path) {
			matched[index] = append(matched[index], api.UnreferencedFile{Path: file.Path, Public: !isHidden[file.Path]})
		}
	}
	for index, pattern := range r.HiddenPatterns { // The file without a path keeps * from being an exception.
		restrictions.Hides = append(restrictions.Hides, api.HideEntry{Pattern: pattern, Exceptions: api.BuildPublicPatterns(append(matched[index], api.UnreferencedFile{}))})
	}
	return restrictions
}

func (r *record) lacksExceptions() bool { return len(r.Hides) == 0 && len(r.HiddenPatterns) > 0 }

func (r *record) isRestricted() bool {
	return !r.DeletedAt.IsZero() || !r.getAvailability().IsZero() || len(r.Hides)+len(r.HiddenPatterns) > 0
}

// getStoredAvailability returns the zero value for nil, and for the period of an incomplete restore.
func getStoredAvailability(stored *api.Video) video.Availability {
	if stored == nil || stored.Availability == nil || isRestoring(stored) {
		return video.Availability{}
	}
	return video.Availability{Period: video.Period(stored.Availability.Period), IsWithdrawn: stored.Availability.State == api.StateWithdrawn}
}

func isRestoring(stored *api.Video) bool {
	return stored.Availability != nil && stored.Availability.From.Equal(api.RestoringPeriod.From)
}
