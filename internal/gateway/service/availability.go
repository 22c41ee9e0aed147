package service

import (
	"context"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// EditAvailability applies edit, which may be called several times, to the availability of all versions of a video.
func (s *Service) EditAvailability(ctx context.Context, id string, precondition video.Precondition, edit func(*video.Availability) error) (result *api.Availability, err error) {
	err = s.Catalog.EditStoredAvailability(ctx, id, precondition, func(availability *video.Availability) error {
		if err := edit(availability); err != nil {
			return err
		}
		result = s.DescribeAvailability(*availability)
		SetStoredBody(ctx, result)
		return nil
	})
	return result, err
}

// DescribeAvailability returns the state at the cluster's present time.
func (s *Service) DescribeAvailability(availability video.Availability) *api.Availability {
	result := &api.Availability{Period: api.Period(availability.Period), State: api.StateExpired}
	switch now := s.Catalog.Now(); {
	case availability.Allows(now):
		result.State = api.StateAvailable
	case availability.IsWithdrawn:
		result.State = api.StateWithdrawn
	case now.Before(availability.From):
		result.State = api.StateScheduled
	}
	return result
}
