package markerstore

import (
	"context"
	"maps"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// loggedRemovals has every removal of the logs whose order exceeds droppedOrder. An order is at least the
// cluster's time of its removal, so the node's own clock does not matter.
type loggedRemovals struct {
	orders       map[control.Removal]uint64
	droppedOrder uint64
}

func (l *loggedRemovals) addMarker(marker *video.Marker) {
	if order, removal := max(marker.CommitOrder, marker.RemovalOrder), newRemoval(marker); isRemoval(marker) && order > l.droppedOrder {
		if l.orders[removal] = max(l.orders[removal], order); len(l.orders) > 2*maxRecentRemovalCount {
			l.dropOldest()
		}
	}
}

func (l *loggedRemovals) dropOldest() {
	if excessCount := len(l.orders) - maxRecentRemovalCount; excessCount > 0 {
		l.droppedOrder = slices.Sorted(maps.Values(l.orders))[excessCount-1]
		maps.DeleteFunc(l.orders, func(_ control.Removal, order uint64) bool { return order <= l.droppedOrder })
	}
}

func (s *Store) hasAllLogs() bool {
	return !slices.ContainsFunc(s.config.GetDiskStates(), api.DiskState.IsUnavailable) && !new(s.readRoster()).IsOfNewDisk()
}

// loadRemovals reads the logs once a gateway asks for removals from before the node's start.
func (s *Store) loadRemovals(ctx context.Context) {
	if !s.hasAllLogs() { // A new disk later receives only the markers that the node witnesses.
		return
	}
	select {
	case <-ctx.Done():
		return
	case <-s.removals.logRequests:
	}
	logged := &loggedRemovals{orders: map[control.Removal]uint64{}}
	for _, log := range s.logs {
		if isDamaged, err := log.Scan(ctx, logged.addMarker); isDamaged || err != nil {
			return
		}
	}
	if s.hasAllLogs() {
		logged.dropOldest()
		s.removals.mutex.Lock()
		defer s.removals.mutex.Unlock()
		s.removals.logged = logged
	}
}
