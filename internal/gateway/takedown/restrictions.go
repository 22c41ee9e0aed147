package takedown

import (
	"fmt"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// ErrOutdated means that a video was moved to the trash, or its availability was restricted, since the caller's
// lookup. Both can be undone, so only another lookup tells whether the version may be served.
var ErrOutdated = fmt.Errorf("%w: the video has changed since its lookup", kv.ErrUnavailable)

// getRestrictionOrder returns the video order below which a lookup of videoID is outdated, or 0.
func (m *Monitor) getRestrictionOrder(videoID string) uint64 {
	logged, _ := m.restrictionOrders.Peek(videoID)
	return max(logged, m.marked.GetRestrictionOrder(videoID))
}

// recordRestriction is called only by the goroutine that polls the video's shard.
func (m *Monitor) recordRestriction(videoID string, order uint64) {
	if known, _ := m.restrictionOrders.Peek(videoID); order > known {
		m.restrictionOrders.Add(videoID, order)
	}
}

// applyRestrictions records before it closes, like applyRemoval. It returns the versions that are gone.
func (m *Monitor) applyRestrictions(restrictions []catalog.Restriction) (removed []video.Reference) {
	isRestricted, isExtended := map[string]bool{}, map[string]bool{}
	for _, restriction := range restrictions {
		if restriction.Order == 0 {
			removed = append(removed, restriction.Reference)
		} else if restriction.IsExtension {
			isExtended[restriction.ID] = true
		} else {
			m.recordRestriction(restriction.ID, restriction.Order)
			isRestricted[restriction.ID] = true
		}
	}
	if len(isRestricted)+len(isExtended) > 0 {
		for _, reference := range slices.Collect(m.openVersions) {
			if isRestricted[reference.ID] {
				m.closeVersion(reference)
			} else if isExtended[reference.ID] && m.OnExtension != nil {
				m.OnExtension(reference)
			}
		}
	}
	return removed
}

// applyLookup handles a version that exists, whose restrictions the log may have missed.
func (m *Monitor) applyLookup(placement *video.Placement) {
	m.recordRestriction(placement.ID, placement.GetVideoOrder())
	if placement.IsTrashed {
		m.closeVersion(placement.Reference())
	} else if m.OnLookup != nil {
		m.OnLookup(placement)
	}
}
