package standby

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const unreadableInterval = 5 * time.Second

// needsUnreadableReport reports whether the session copies again what the target has lost.
func (s *session) needsUnreadableReport() bool {
	return !s.isMerge && s.target.Incarnation != "" && (s.Follows || s.wasComparisonRequested)
}

// copyUnreadableVersions starts the transfers of the versions that the target's controller reports as unreadable.
func (s *session) copyUnreadableVersions(ctx context.Context) (hasMore bool, _ error) {
	unreadable := map[string][]string{}
	for after, hasMore := "", true; hasMore && len(unreadable) < s.maxPendingCount; {
		page, err := s.Target.ListVideosAtRisk(ctx, after, s.getListLimit())
		if err != nil {
			return false, fmt.Errorf("list the versions that the target cannot read: %w", err)
		}
		after, hasMore = page.NextAfter, page.NextAfter != ""
		for _, risk := range page.Videos {
			if risk.AvailableFragments >= video.DataFragments {
				hasMore = false
			} else if len(s.selectOwnIDs([]string{risk.ID})) > 0 && !video.IsStagingID(risk.ID) {
				unreadable[risk.ID] = append(unreadable[risk.ID], risk.Version)
			}
		}
	}
	s.mutex.Lock()
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(unreadable)), func(id string) bool { return s.transfers[id] != nil })
	roomCount := max(0, s.maxPendingCount-s.transferCounts[laneBulk])
	isComplete := len(unreadable) < s.maxPendingCount && len(ids) <= roomCount
	s.unreadable, ids = unreadable, ids[:min(len(ids), roomCount)]
	s.mutex.Unlock()
	_, err := s.applyVideos(ctx, ids, laneBulk)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasUnreadableReport = err == nil && (isComplete || len(s.transfers) > 0 && !s.isBusy())
	return false, err
}

// forgetUnreadableVersion takes the sender's name of a version that has been copied.
func (s *session) forgetUnreadableVersion(id, copied string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if versions := s.unreadable[id]; len(versions) > 0 {
		const prefixLength = 2 * video.SiblingPrefixBytes
		s.unreadable[id] = slices.DeleteFunc(slices.Clone(versions), func(version string) bool {
			return fmt.Sprintf("%.*s", prefixLength, version) == fmt.Sprintf("%.*s", prefixLength, copied)
		})
	}
}
