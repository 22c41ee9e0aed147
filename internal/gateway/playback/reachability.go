package playback

import (
	"context"
	"net/http"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/gateway/markerquorum"
)

// checkHomesAreReachable lets a balancer that ignores /readyz try another gateway, without waiting for the timeout of a read.
func (s *Server) checkHomesAreReachable(ctx context.Context, placement *video.Placement) error {
	if !s.IsUnready.Load() || !s.isCutOffFromHomes(placement) {
		return nil
	}
	if !s.Versions.Takedowns.IsCurrent(placement.ID, markerquorum.MaxCatalogPollAge) { // placement may be older than a move.
		if version := s.Versions.FindOpen(placement.Version); version != nil && !s.isCutOffFromHomes(version.GetPlacement()) {
			return nil
		}
		if s.canReachFragments(placement.Homes[:], placement.Extras, s.Versions.LocateCopies(ctx, placement)) {
			return nil
		}
	}
	return api.NewProblem(http.StatusServiceUnavailable, "this gateway is unready, and cut off from over %d storage nodes of video %q: use another one", video.ParityFragments, placement.ID)
}

// isCutOffFromHomes reports whether this gateway may be cut off from storage nodes that another one reaches.
func (s *Server) isCutOffFromHomes(placement *video.Placement) bool {
	return !s.canReachFragments(placement.Homes[:], placement.Extras) // Without metadata, a home that has moved is among Extras.
}

// canReachFragments reports whether unsuspected nodes have whole copies of video.DataFragments distinct fragments.
func (s *Server) canReachFragments(copyLists ...[]video.Copy) bool {
	var reachable selection.FragmentSet
	for _, copies := range copyLists {
		for _, stored := range copies {
			if !stored.IsReplica() && stored.Range.IsWhole() && !s.Reader.GetServerState(stored.Node).Suspected {
				reachable.Add(stored.Fragment)
			}
			if reachable.Count() >= video.DataFragments {
				return true
			}
		}
	}
	return false
}
