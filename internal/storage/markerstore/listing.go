package markerstore

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	snapshotIdleTimeout = time.Minute
	// maxPageBytes keeps a response well within the limit of a control message.
	maxPageBytes = 16 << 20
)

// snapshot holds all markers of the node, about 300 bytes each, so that a pass reads each log once.
type snapshot struct {
	id        uint64
	markers   []*video.Marker
	isPartial bool
	usedAt    time.Time
	// byPartition divides markers for the latest partitionCount.
	byPartition    map[int][]*video.Marker
	partitionCount int
}

// ListMarkers implements control.ListMarkers.
func (s *Store) ListMarkers(ctx context.Context, request *control.ListMarkersRequest) (*control.MarkerList, error) {
	if err := s.snapshotLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.snapshotLock.Release(1)
	if s.snapshot == nil || s.snapshot.id != request.SnapshotID || request.SnapshotID == 0 {
		s.snapshot = s.readSnapshot(request.SnapshotID)
	}
	s.snapshot.usedAt = time.Now()
	list := &control.MarkerList{TotalCount: len(s.snapshot.markers), IsPartial: s.snapshot.isPartial}
	if request.PartitionCount <= 0 {
		list.Roster = s.readRoster()
		return list, nil
	}
	markers, pageBytes := s.snapshot.getPartition(request.Partition, request.PartitionCount), 0
	for index := max(0, request.Offset); index < len(markers); index++ {
		if pageBytes >= maxPageBytes {
			list.NextOffset = index
			break
		}
		pageBytes += markers[index].EstimateEncodedBytes()
		if _, isStored := s.config.LocateCopy(markers[index].Key); isStored {
			list.Stored = append(list.Stored, *markers[index])
		} else {
			list.Absent = append(list.Absent, *markers[index])
		}
	}
	return list, nil
}

func (s *Store) readSnapshot(id uint64) *snapshot {
	result := &snapshot{id: id}
	for diskIndex, state := range s.config.GetDiskStates() {
		if state.IsUnavailable() {
			result.isPartial = true
		} else if err := s.logs[diskIndex].Scan(func(marker *video.Marker) { result.markers = append(result.markers, marker) }); err != nil {
			result.isPartial = true
			s.config.Logger.Warn("marker log is unreadable", "directory", s.config.Directories[diskIndex], "error", err)
		}
	}
	return result
}

func (s *snapshot) getPartition(partition, partitionCount int) []*video.Marker {
	if s.partitionCount != partitionCount {
		s.byPartition, s.partitionCount = map[int][]*video.Marker{}, partitionCount
		for _, marker := range s.markers {
			index := int(xxh3.HashString(marker.VideoID) % uint64(partitionCount))
			s.byPartition[index] = append(s.byPartition[index], marker)
		}
	}
	return s.byPartition[partition]
}

func (s *Store) releaseIdleSnapshot(ctx context.Context) {
	if s.snapshotLock.Acquire(ctx, 1) != nil {
		return
	}
	defer s.snapshotLock.Release(1)
	if s.snapshot != nil && time.Since(s.snapshot.usedAt) > snapshotIdleTimeout {
		s.snapshot = nil
	}
}
