package markerstore

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	snapshotIdleTimeout = time.Minute
	// maxPageBytes keeps a response well within the limit of a control message.
	maxPageBytes = 16 << 20
)

// snapshot holds all markers of the node, about 230 bytes each, so that a pass reads each log once.
type snapshot struct {
	id            uint64
	discardedLogs cluster.DiscardedLogs
	// chunks are concatenations of video.PackedMarker.
	chunks                            [][]byte
	markerCount                       int
	isPartial                         bool
	isDamaged                         bool
	mayHaveOutdatedRoster             bool
	firstIncarnation, lastIncarnation uint64
	// reservedIncarnations has the incarnation of each video.Marker.ReservingHistory.
	reservedIncarnations map[uint64]uint64
	usedAt               time.Time
	// byPartition divides the markers for the latest partitionCount.
	byPartition    map[int][]video.PackedMarker
	partitionCount int
}

// ListMarkers implements control.ListMarkers.
func (s *Store) ListMarkers(ctx context.Context, request *control.ListMarkersRequest) (*control.MarkerList, error) {
	if err := s.snapshotLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.snapshotLock.Release(1)
	if s.snapshot == nil || s.snapshot.id != request.SnapshotID || request.SnapshotID == 0 || !s.snapshot.hasDiscarded(request.DiscardedLogs) {
		s.snapshot = s.readSnapshot(ctx, request)
	}
	s.snapshot.usedAt = time.Now()
	list := &control.MarkerList{TotalCount: s.snapshot.markerCount, IsPartial: s.snapshot.isPartial}
	if request.PartitionCount <= 0 {
		list.Roster, list.IsDamaged, list.LastIncarnation = s.readRoster(), s.snapshot.isDamaged, s.snapshot.lastIncarnation
		list.MayHaveOutdatedRoster, list.ReservedIncarnations = s.snapshot.mayHaveOutdatedRoster, s.snapshot.reservedIncarnations
		return list, nil
	}
	markers := s.snapshot.getPartition(request.Partition, request.PartitionCount)
	start := min(max(0, request.Offset), len(markers))
	end, pageBytes := start, 0
	for ; end < len(markers) && pageBytes < maxPageBytes; end++ {
		pageBytes += len(markers[end])
	}
	if list.PackedStored = make([]byte, 0, pageBytes); end < len(markers) {
		list.NextOffset = end
	}
	for _, marker := range markers[start:end] {
		if s.isStored(marker.GetKey()) {
			list.PackedStored = append(list.PackedStored, marker...)
		} else {
			list.PackedAbsent = append(list.PackedAbsent, marker...)
		}
	}
	if !request.AcceptsPacked {
		return list, list.Unpack()
	}
	return list, nil
}

func (s *Store) readSnapshot(ctx context.Context, request *control.ListMarkersRequest) *snapshot {
	result := &snapshot{id: request.SnapshotID, discardedLogs: request.DiscardedLogs, firstIncarnation: math.MaxUint64, reservedIncarnations: map[uint64]uint64{}}
	minRequestTime := cmp.Or(s.clusterTime.Load(), s.config.Now().Unix()) - int64(catalog.UsedRequestRetention/time.Second)
	rebuiltIncarnation := new(s.readRoster()).GetRebuiltIncarnation()
	// isRosterUnconfirmed means that the roster of the scanned disk is from v0.6.0, or precedes the incarnation of a scanned marker.
	var isRosterUnconfirmed bool
	builder := newSnapshotBuilder(result)
	addMarker := func(marker *video.Marker) {
		if marker.Incarnation == nil {
			result.mayHaveOutdatedRoster = result.mayHaveOutdatedRoster || isRosterUnconfirmed
		} else {
			isRosterUnconfirmed = isRosterUnconfirmed || *marker.Incarnation > rebuiltIncarnation
			result.firstIncarnation, result.lastIncarnation = min(result.firstIncarnation, *marker.Incarnation), max(result.lastIncarnation, *marker.Incarnation)
		}
		if marker.ReservingHistory != 0 && marker.Incarnation != nil {
			result.reservedIncarnations[marker.ReservingHistory] = max(result.reservedIncarnations[marker.ReservingHistory], *marker.Incarnation)
			return
		}
		isMove := marker.IsMove
		marker.IsDiscarded, marker.IsMove = request.DiscardedLogs.Contains(marker), false
		if marker.TakedownAfter != nil {
			result.lastIncarnation = max(result.lastIncarnation, *marker.TakedownAfter+1)
		}
		if used := marker.Request; used != nil && !marker.IsDiscarded && used.UsedAt >= minRequestTime {
			builder.addDistinctMarker(&video.Marker{Key: video.CopyKey{Fragment: video.NoFragment}, VideoID: marker.VideoID, Request: used})
		}
		if !marker.HasOnlyRequest() && (!marker.IsDiscarded || s.isStored(marker.Key)) {
			if marker.Request = nil; marker.Incarnation != nil && (*marker.Incarnation <= rebuiltIncarnation || len(marker.Record) == 0) {
				marker.Incarnation = nil
			}
			if isMove { // A fragment may return to a node, so the order of equal moves matters.
				builder.addMarker(marker)
			} else {
				builder.addDistinctMarker(marker)
			}
		}
	}
	for diskIndex, state := range s.config.GetDiskStates() {
		if state.IsUnavailable() {
			result.isPartial = true
			continue
		}
		isRosterUnconfirmed = s.logs[diskIndex].ReadRoster().RebuiltIncarnation == nil
		if isDamaged, err := s.logs[diskIndex].Scan(ctx, addMarker); err != nil {
			result.isPartial = true
			s.config.Logger.Warn("marker log is unreadable", "directory", s.config.Directories[diskIndex], "error", err)
		} else if isDamaged {
			result.isDamaged = true
			s.config.Logger.Warn("marker log has lost markers to damage", "directory", s.config.Directories[diskIndex])
		}
	}
	return result
}

// hasDiscarded reports whether a reading with logs would yield the same markers.
func (s *snapshot) hasDiscarded(logs cluster.DiscardedLogs) bool {
	return slices.Equal(s.discardedLogs, logs) ||
		!slices.ContainsFunc(slices.Concat(s.discardedLogs, logs), func(log cluster.DiscardedLog) bool { return log.Incarnation > s.firstIncarnation })
}

func (s *snapshot) getPartition(partition, partitionCount int) []video.PackedMarker {
	if s.partitionCount != partitionCount {
		s.byPartition, s.partitionCount = map[int][]video.PackedMarker{}, partitionCount
		for _, chunk := range s.chunks {
			_ = video.SplitPackedMarkers(chunk, func(marker video.PackedMarker) { // The builder has written valid lengths.
				index := int(marker.HashVideoID() % uint64(partitionCount))
				s.byPartition[index] = append(s.byPartition[index], marker)
			})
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
