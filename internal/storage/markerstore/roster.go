package markerstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// WriteRoster stores roster on every writable disk.
func (s *Store) WriteRoster(ctx context.Context, roster *cluster.Roster) (_ *control.Empty, err error) {
	// A controller of v0.6.0 sends a roster only from a complete catalog.
	rebuiltIncarnation := *cmp.Or(roster.RebuiltIncarnation, new(s.config.GetIncarnation()))
	s.removals.updateRoster(func(stored *cluster.Roster) cluster.Roster {
		return mergeMembership(roster, stored, rebuiltIncarnation)
	})
	states := s.config.GetDiskStates()
	if !slices.ContainsFunc(states, acceptsMarkers) {
		return nil, errNoWritableDisk
	}
	for diskIndex, state := range states {
		if !acceptsMarkers(state) {
			continue
		}
		err = errors.Join(err, s.logs[diskIndex].UpdateRoster(ctx, func(stored cluster.Roster) cluster.Roster {
			merged := mergeMembership(roster, &stored, rebuiltIncarnation)
			merged.LastNodeID, merged.AwaitsMarkers = max(stored.LastNodeID, roster.LastNodeID), roster.AwaitsMarkers && s.mayLackMarkers(&stored)
			merged.Limit, merged.DiscardedLogs, merged.DiskCount = max(stored.Limit, roster.Limit), stored.DiscardedLogs.Merge(roster.DiscardedLogs), len(s.logs)
			return merged
		}))
	}
	return &control.Empty{}, err
}

// mergeMembership returns the Names, Returns and RebuiltIncarnation that follow stored. It keeps each name that sent omits
// only because its catalog is an outdated snapshot, from before the node's first registration, its return or the last rebuild.
func mergeMembership(sent, stored *cluster.Roster, sentIncarnation uint64) cluster.Roster {
	storedIncarnation := stored.GetRebuiltIncarnation()
	merged := cluster.Roster{Names: make(map[video.NodeID]string, len(sent.Names)), RebuiltIncarnation: new(max(storedIncarnation, sentIncarnation))}
	if sentIncarnation >= storedIncarnation {
		merged.Returns = slices.Clone(sent.Returns)
	}
	hasUnknownReturn := map[video.NodeID]bool{}
	for _, entry := range stored.Returns {
		if sentIncarnation <= storedIncarnation && !slices.Contains(merged.Returns, entry) {
			merged.Returns = append(merged.Returns, entry)
			hasUnknownReturn[entry.ID] = sent.RebuiltIncarnation != nil // v0.6.0 sends no Returns.
		}
	}
	for id, name := range stored.Names {
		if sentIncarnation < storedIncarnation || hasUnknownReturn[id] || hasUnknownReturn[cluster.UnrecordedReturnsID] || sent.LastAssignedNodeID != 0 && id > sent.LastAssignedNodeID {
			merged.Names[id] = name
		}
	}
	maps.Copy(merged.Names, sent.Names)
	return merged
}

// mayLackMarkers reports whether the disk with stored is new, or the node has lost a data directory since it wrote that.
// A roster of v0.6.0 has no DiskCount, and so cannot exclude that.
func (s *Store) mayLackMarkers(stored *cluster.Roster) bool {
	return stored.IsOfNewDisk() || stored.DiskCount == 0 || stored.DiskCount > len(s.logs)
}

// readRoster returns the union of the available disks' rosters.
func (s *Store) readRoster() cluster.Roster {
	union := cluster.Roster{Names: map[video.NodeID]string{}}
	for diskIndex, state := range s.config.GetDiskStates() {
		if !state.IsUnavailable() {
			stored := s.logs[diskIndex].ReadRoster()
			stored.AwaitsMarkers = s.mayLackMarkers(&stored)
			union.Add(stored)
		}
	}
	return union
}

// ListRosterNames returns the names in the latest roster. It performs no I/O.
func (s *Store) ListRosterNames() []string {
	s.removals.mutex.Lock()
	defer s.removals.mutex.Unlock()
	return slices.Collect(maps.Values(s.removals.roster.Names))
}
