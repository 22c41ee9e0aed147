package markerstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// WriteRoster stores roster on every writable disk.
func (s *Store) WriteRoster(ctx context.Context, roster *cluster.Roster) (_ *control.Empty, err error) {
	s.removals.updateRoster(func(stored *cluster.Roster) cluster.Roster { return mergeMembership(roster, stored) })
	states := s.config.GetDiskStates()
	if !slices.ContainsFunc(states, acceptsMarkers) {
		return nil, errNoWritableDisk
	}
	for diskIndex, state := range states {
		if !acceptsMarkers(state) {
			continue
		}
		err = errors.Join(err, s.logs[diskIndex].UpdateRoster(ctx, func(stored cluster.Roster) cluster.Roster {
			merged := mergeMembership(roster, &stored)
			merged.LastNodeID, merged.AwaitsMarkers = max(stored.LastNodeID, roster.LastNodeID), roster.AwaitsMarkers && s.mayLackMarkers(&stored)
			merged.Limit, merged.DiscardedLogs, merged.DiskCount = max(stored.Limit, roster.Limit), stored.DiscardedLogs.Merge(roster.DiscardedLogs), len(s.logs)
			merged.ReservedIncarnation = max(stored.ReservedIncarnation, roster.ReservedIncarnation)
			merged.Retention = cmp.Or(roster.Retention, stored.Retention)
			return merged
		}))
	}
	return &control.Empty{}, err
}

// RecordRetirements implements control.RecordRetirements.
func (s *Store) RecordRetirements(ctx context.Context, sent *cluster.Roster) (*control.Empty, error) {
	storedCount := 0
	for diskIndex, state := range s.config.GetDiskStates() {
		if !acceptsMarkers(state) {
			continue
		}
		err := s.logs[diskIndex].UpdateRoster(ctx, func(stored cluster.Roster) cluster.Roster {
			if stored.LastNodeID > 0 && stored.GetRebuiltIncarnation() == sent.GetRebuiltIncarnation() {
				merged := mergeMembership(&cluster.Roster{Names: stored.Names, Retired: sent.Retired, RebuiltIncarnation: sent.RebuiltIncarnation}, &stored)
				stored.Names, stored.Retired, storedCount = merged.Names, merged.Retired, storedCount+1
			}
			return stored
		})
		if err != nil {
			return nil, err
		}
	}
	if storedCount == 0 {
		return nil, fmt.Errorf("no writable disk has a roster of incarnation %d", sent.GetRebuiltIncarnation())
	}
	return &control.Empty{}, nil
}

// mergeMembership returns the Names, Retired and RebuiltIncarnation that follow stored. It keeps each name that sent
// omits only because it precedes the node's first registration or the last rebuild.
func mergeMembership(sent, stored *cluster.Roster) cluster.Roster {
	merged := cluster.Roster{Names: make(map[video.NodeID]string, len(sent.Names))}
	merged.AddRetired(stored.Retired, stored.GetRebuiltIncarnation())
	merged.AddRetired(sent.Retired, sent.GetRebuiltIncarnation())
	for id, name := range stored.Names {
		if sent.GetRebuiltIncarnation() < stored.GetRebuiltIncarnation() || sent.LastAssignedNodeID != 0 && id > sent.LastAssignedNodeID {
			merged.Names[id] = name
		}
	}
	maps.Copy(merged.Names, sent.Names)
	maps.DeleteFunc(merged.Names, func(id video.NodeID, _ string) bool { return merged.Retired.Contains(id) })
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
