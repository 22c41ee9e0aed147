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
	s.removals.setRosterNames(roster.Names)
	states := s.config.GetDiskStates()
	if !slices.ContainsFunc(states, acceptsMarkers) {
		return nil, errNoWritableDisk
	}
	// A controller of v0.6.0 sends a roster only from a complete catalog.
	rebuiltIncarnation := cmp.Or(roster.RebuiltIncarnation, new(s.config.GetIncarnation()))
	for diskIndex, state := range states {
		if !acceptsMarkers(state) {
			continue
		}
		err = errors.Join(err, s.logs[diskIndex].UpdateRoster(ctx, func(stored cluster.Roster) cluster.Roster {
			return cluster.Roster{
				Names: mergeRosterNames(roster, &stored), LastNodeID: max(stored.LastNodeID, roster.LastNodeID), AwaitsMarkers: roster.AwaitsMarkers && s.mayLackMarkers(&stored),
				Limit: max(stored.Limit, roster.Limit), DiscardedLogs: stored.DiscardedLogs.Merge(roster.DiscardedLogs), DiskCount: len(s.logs),
				RebuiltIncarnation: new(max(stored.GetRebuiltIncarnation(), *rebuiltIncarnation)),
			}
		}))
	}
	return &control.Empty{}, err
}

// mergeRosterNames returns sent.Names, and the stored names whose IDs the sender's catalog has never assigned.
func mergeRosterNames(sent, stored *cluster.Roster) map[video.NodeID]string {
	names := make(map[video.NodeID]string, len(sent.Names))
	for id, name := range stored.Names {
		if sent.LastAssignedNodeID != 0 && id > sent.LastAssignedNodeID {
			names[id] = name
		}
	}
	maps.Copy(names, sent.Names)
	return names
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
	return slices.Collect(maps.Values(s.removals.rosterNames))
}
