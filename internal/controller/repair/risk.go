package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// maxListedVideos bounds the video IDs in a status.
const maxListedVideos = 100

// GetDurability summarizes the versions that lack fragments or zone tolerance.
func (r *Repairer) GetDurability() api.DurabilityStatus {
	// Staleness is read first, so that a scan that ends meanwhile cannot vouch for older counts.
	status := api.DurabilityStatus{Stale: r.areCountsUnknown(r.config.Fleet.GetView())}
	status.ByMissingFragments = r.missingFragments.getHistogram()
	for missingCount, count := range status.ByMissingFragments {
		if status.DegradedVideos += count; missingCount > video.ParityFragments {
			status.UnreadableVideos += count
		}
	}
	if status.UnreadableVideos > 0 {
		status.UnreadableVideoIDs = r.missingFragments.listVideosAbove(video.ParityFragments)
	}
	for _, count := range r.zoneExcess.getHistogram() {
		status.ZoneExcessVideos += count
	}
	return status
}

// areCountsUnknown includes a node that has not answered in this term: a scan counts it as available.
func (r *Repairer) areCountsUnknown(view *health.View) bool {
	return r.areCountsStale(view) || slices.ContainsFunc(view.Registered, func(server *health.Server) bool { return server.Level == health.Unknown })
}

// areCountsStale reports whether a node or a disk has left or returned since the last complete count.
func (r *Repairer) areCountsStale(view *health.View) bool {
	counted, _ := r.countedConditions.Load().(map[video.NodeID]nodeCondition)
	return !maps.EqualFunc(counted, r.getConditions(view), func(a, b nodeCondition) bool {
		return (a.level >= health.Unknown) == (b.level >= health.Unknown) && a.unavailableDiskCount == b.unavailableDiskCount
	})
}

// ListVideosAtRisk selects versions by their last counts, and describes each by its present record.
// It omits those that have been repaired or deleted since, so a page may be shorter than the limit.
func (r *Repairer) ListVideosAtRisk(ctx context.Context, request *control.RiskRequest) (*api.RiskList, error) {
	view := r.config.Fleet.GetView()
	list := &api.RiskList{
		Videos: []api.VideoAtRisk{}, Stale: r.areCountsUnknown(view),
		UnlistedCount: max(r.missingFragments.countOverflow(), r.zoneExcess.countOverflow()),
	}
	page := riskPage{after: request.After, limit: request.Limit + 1}
	r.missingFragments.visitAll(func(reference video.Reference, missingCount int) {
		page.add(control.RiskKey{AvailableCount: video.TotalFragments - missingCount, Reference: reference})
	})
	// Nothing else holds the mutexes of both counts.
	r.zoneExcess.visitAll(func(reference video.Reference, _ int) {
		if key := (control.RiskKey{AvailableCount: video.TotalFragments, Reference: reference}); page.accepts(key) && !r.missingFragments.contains(reference.Version) {
			page.add(key)
		}
	})
	keys := page.sortKeys()
	if len(keys) > request.Limit {
		keys = keys[:request.Limit]
		list.NextAfter = keys[len(keys)-1].String()
	}
	placements, err := r.readPlacements(ctx, keys)
	if err != nil {
		return nil, err
	}
	for _, placement := range placements {
		if placement == nil {
			continue
		}
		if risk := r.describeRisk(placement, view); len(risk.UnavailableNodes) > 0 || risk.RequiredZone != "" {
			list.Videos = append(list.Videos, risk)
		}
	}
	return list, nil
}

// readPlacements returns the placement of each key, or nil for a version without a record.
func (r *Repairer) readPlacements(ctx context.Context, keys []control.RiskKey) ([]*video.Placement, error) {
	references, placements := make([]video.Reference, len(keys)), make([]*video.Placement, len(keys))
	for index, key := range keys {
		references[index] = key.Reference
	}
	return placements, mover.VisitPlacements(ctx, r.config.Catalog, references, func(index int, placement *video.Placement) { placements[index] = placement })
}

func (r *Repairer) describeRisk(placement *video.Placement, view *health.View) api.VideoAtRisk {
	state := versionState{Placement: placement, view: view, known: r.config.Verifier.GetStates(placement.Version, view)}
	risk := api.VideoAtRisk{ID: placement.ID, Version: placement.GetPublicVersion().String(), Current: placement.ExpiresAt.IsZero()}
	for _, home := range placement.Homes {
		if state.isReadable(home) {
			risk.AvailableFragments++
		} else {
			risk.UnavailableNodes = append(risk.UnavailableNodes, view.GetName(home.Node))
		}
	}
	if homeCount, fragment := findFullestZone(&placement.Homes, view); countZoneExcess(homeCount, view) > 0 {
		risk.RequiredZone = view.Get(placement.Homes[fragment].Node).Zone
	}
	return risk
}
