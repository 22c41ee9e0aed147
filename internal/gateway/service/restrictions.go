package service

import (
	"cmp"
	"context"
	"encoding/hex"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/videostate"
)

// GetRestrictions describes the takedowns of id at one revision.
func (s *Service) GetRestrictions(ctx context.Context, id string) (*api.StoredRestrictions, error) {
	state, err := s.Catalog.GetVideoState(ctx, id)
	if err != nil {
		return nil, err
	}
	restrictions := state.GetRestrictions(s.Catalog.Now())
	result := &api.StoredRestrictions{Restrictions: api.Restrictions{
		IsDeleted:   state.GetCurrent() == nil && state.GetLastOrder() > 0,
		IsWithdrawn: restrictions.Availability.IsWithdrawn, Period: api.Period(restrictions.Availability.Period), Hides: describeHides(&restrictions.DenyList),
		Restored: api.RestoreState(state.GetRestoredTakedowns().State),
	}}
	result.Orders = api.RestrictionOrders{Delete: state.GetLastOrder(), Availability: restrictions.AvailabilityOrder, Hides: restrictions.DenyList.ChangeOrder}
	mirrored, err := s.Catalog.GetMirroredOrders(ctx, state)
	if err != nil {
		return nil, err
	}
	result.MirroredOrders = api.RestrictionOrders{Delete: mirrored.Deletion, Availability: mirrored.Availability, Hides: mirrored.DenyList}
	result.IsDeleteRestored = state.IsDeleteRestored(s.Catalog.Now())
	for _, record := range state.ListServedVersions() {
		result.Versions = append(result.Versions, record.GetPublicVersion().String())
	}
	for version, order := range restrictions.Removals {
		result.PurgedVersions = append(result.PurgedVersions, version.String())
		if deleteOrder := state.GetLastOrder(); deleteOrder > 0 && order >= deleteOrder && restrictions.Undeleted == nil {
			result.ErasedVersions = append(result.ErasedVersions, version.String())
		}
	}
	slices.Sort(result.PurgedVersions)
	slices.Sort(result.ErasedVersions)
	for _, version := range state.Expired {
		result.ExpiredVersions = append(result.ExpiredVersions, version.String())
	}
	result.TrashedVersions = map[string]string{}
	for _, record := range state.ListTrashedVersions() {
		result.TrashedVersions[record.GetPublicVersion().String()] = hex.EncodeToString(record.SHA256[:])
	}
	return result, nil
}

func describeHides(list *video.DenyList) (hides []api.HideEntry) {
	for _, entry := range list.Entries {
		hides = append(hides, api.HideEntry{Pattern: entry.Pattern, Exceptions: entry.Exceptions})
	}
	return hides
}

// AddRestrictions takes those that an export has recorded.
func (s *Service) AddRestrictions(ctx context.Context, id string, added *api.Restrictions) (result api.AddedRestrictions, err error) {
	from, until := added.Period.FormatBounds()
	start, startErr := video.ParsePeriod(from, "") // The period may be empty.
	end, endErr := video.ParsePeriod("", until)
	restrictions := videostate.Restrictions{Availability: video.Availability{IsWithdrawn: added.IsWithdrawn, Period: video.Period{From: start.From, Until: end.Until}}}
	entries := make([]video.DenyEntry, len(added.Hides))
	for index, hide := range added.Hides {
		entries[index] = video.DenyEntry{Pattern: hide.Pattern, Exceptions: hide.Exceptions}
	}
	restrictions.DenyList, err = video.ParseDenyList(entries)
	if err := cmp.Or(startErr, endErr, err); err != nil {
		return result, api.NewProblem(http.StatusBadRequest, "%s", err)
	}
	if result.IsChanged, err = s.Catalog.RestoreRestrictions(ctx, id, restrictions, added.IsDeleted, video.RestoreState(added.Restored)); err != nil || catalog.GetAttempt(ctx) == nil {
		return result, err
	}
	SetStoredBody(ctx, result)
	return result, s.Catalog.RecordResponse(ctx, id)
}
