package markerstore

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const maxRecentRemovalCount = 20_000

// recentRemovals is in memory, so that a hung disk does not delay its listing. Its times are monotonic.
type recentRemovals struct {
	mutex             sync.Mutex
	entries           []receivedRemoval // oldest first
	completeSince     time.Time
	hasDroppedEntries bool
	logged            *loggedRemovals // nil until loadRemovals has succeeded
	logRequests       chan struct{}

	roster              cluster.Roster
	rosterIDs           []video.NodeID // the sorted keys of roster.Names
	isRosterInitialized bool
	mergeLastRequest    func(stored *cluster.Roster) cluster.Roster // nil before the first WriteRoster
}

type receivedRemoval struct {
	control.Removal
	receivedAt time.Time
}

func isRemoval(marker *video.Marker) bool { return marker.IsDeleted || marker.Availability != nil }

func newRemoval(marker *video.Marker) control.Removal {
	if !marker.IsDeleted || marker.IsTrash { // An undelete is not listed, so only a lookup tells whether a video is still in the trash.
		return control.Removal{Reference: video.Reference{ID: marker.VideoID}, RestrictionOrder: marker.CommitOrder}
	}
	return control.Removal{Reference: video.Reference{ID: marker.VideoID, Version: marker.Key.Version}, DeletionOrder: marker.CommitOrder}
}

func (r *recentRemovals) addMarkers(markers []video.Marker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range markers {
		if marker := &markers[index]; isRemoval(marker) {
			r.entries = append(r.entries, receivedRemoval{newRemoval(marker), time.Now()})
		}
	}
	if excessCount := len(r.entries) - maxRecentRemovalCount; excessCount > 0 {
		r.completeSince, r.entries, r.hasDroppedEntries = r.entries[excessCount].receivedAt, r.entries[excessCount:], true
	}
}

func (r *recentRemovals) updateRoster(merge func(stored *cluster.Roster) cluster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.roster, r.mergeLastRequest = merge(&r.roster), merge
	r.rosterIDs = slices.Sorted(maps.Keys(r.roster.Names))
}

// initializeRoster uses the first roster that a disk yields. The controller may be unreachable, or its catalog outdated.
func (r *recentRemovals) initializeRoster(stored cluster.Roster) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRosterInitialized || len(stored.Names) == 0 {
		return
	}
	if r.roster, r.isRosterInitialized = stored, true; r.mergeLastRequest != nil {
		r.roster = r.mergeLastRequest(&stored)
	}
	r.rosterIDs = slices.Sorted(maps.Keys(r.roster.Names))
}

// ListRemovals implements control.ListRemovals.
func (s *Store) ListRemovals(_ context.Context, request *control.ListRemovalsRequest) (*control.RemovalList, error) {
	list := &control.RemovalList{NewNodeCount: s.removals.countNewNodes(request.LastNodeID)}
	s.removals.mutex.Lock()
	defer s.removals.mutex.Unlock()
	list.CompleteAge = time.Since(s.removals.completeSince)
	for _, entry := range slices.Backward(s.removals.entries) {
		if time.Since(entry.receivedAt) > request.MaxAge {
			break
		}
		list.Removals = append(list.Removals, entry.Removal)
	}
	if logged := s.removals.logged; logged != nil && !s.removals.hasDroppedEntries && request.MinOrder > logged.droppedOrder {
		list.CompleteAge = math.MaxInt64
		for removal, order := range logged.orders {
			if order >= request.MinOrder {
				list.Removals = append(list.Removals, removal)
			}
		}
	} else if request.MaxAge > list.CompleteAge && len(s.removals.logRequests) == 0 {
		s.removals.logRequests <- struct{}{}
	}
	return list, nil
}

// CountNewNodes counts the nodes of the roster above lastID.
func (s *Store) CountNewNodes(lastID video.NodeID) int { return s.removals.countNewNodes(lastID) }

func (r *recentRemovals) countNewNodes(lastID video.NodeID) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	knownCount, _ := slices.BinarySearch(r.rosterIDs, lastID+1)
	return len(r.rosterIDs) - knownCount
}
