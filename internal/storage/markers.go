package storage

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

const (
	// markerSyncInterval lets the markers of many uploads share one disk operation (journal/catalog-rebuild.md).
	markerSyncInterval       = 5 * time.Second
	markerCompactionInterval = 24 * time.Hour
	// markerRetention is the age at which a marker is removed, unless its copy is still stored.
	markerRetention = 90 * 24 * time.Hour
)

func (s *server) handleMarkerProcedures() {
	for _, directory := range s.config.DataDir {
		s.markerLogs = append(s.markerLogs, markerlog.New(directory))
	}
	handleProcedure(s, control.WriteMarkers, s.writeMarkers)
	handleProcedure(s, control.ListMarkers, s.listMarkers)
	handleProcedure(s, control.DescribeCopy, s.describeCopy)
}

// acceptsMarkers includes a full disk, whose reserve has room for markers.
func acceptsMarkers(disk fragmentstore.DiskStatus) bool {
	return disk.State == api.DiskHealthy || disk.State == api.DiskFull
}

// writeMarkers appends each marker to the log on its copy's disk. If the copy is deleted or that
// disk is not writable, it uses the first writable disk.
func (s *server) writeMarkers(ctx context.Context, request *control.WriteMarkersRequest) (_ *control.Empty, err error) {
	byDisk, disks := map[int][]video.Marker{}, s.store.GetStatus().Disks
	writableIndex := slices.IndexFunc(disks, acceptsMarkers)
	if writableIndex < 0 {
		return nil, errors.New("no disk is writable")
	}
	for _, marker := range request.Markers {
		diskIndex, isStored := s.store.Locate(marker.Key)
		if !isStored || !acceptsMarkers(disks[diskIndex]) {
			diskIndex = writableIndex
		}
		marker.WrittenAt = time.Now().Unix()
		byDisk[diskIndex] = append(byDisk[diskIndex], marker)
	}
	for diskIndex, markers := range byDisk {
		err = errors.Join(err, s.markerLogs[diskIndex].Append(ctx, markers))
	}
	return &control.Empty{}, err
}

// markPulledCopy makes a version's markers follow its moves and repairs.
func (s *server) markPulledCopy(ctx context.Context, request *control.PullRequest) {
	if !request.Target.Range.IsWhole() {
		return
	}
	marker := catalog.NewMarker(&request.Placement.Record, false)
	marker.Key = request.Target.Key(request.Placement.Version)
	if _, err := s.writeMarkers(ctx, &control.WriteMarkersRequest{Markers: []video.Marker{marker}}); err != nil {
		s.Logger.Warn("marker not written", "key", marker.Key.String(), "error", err)
	}
}

// listMarkers omits the logs that cannot be read; 11 other nodes have each version's markers.
func (s *server) listMarkers(_ context.Context, request *control.ListMarkersRequest) (*control.MarkerList, error) {
	list := &control.MarkerList{}
	for diskIndex, disk := range s.store.GetStatus().Disks {
		if disk.UnavailableFor > 0 {
			continue
		}
		err := s.markerLogs[diskIndex].Scan(func(marker *video.Marker) {
			if marker.WrittenAt < request.Since.Unix() {
				return
			}
			list.TotalCount++
			if request.PartitionCount <= 0 || xxh3.HashString(marker.VideoID)%uint64(request.PartitionCount) != uint64(request.Partition) {
				return
			}
			if _, isStored := s.store.Locate(marker.Key); isStored {
				list.Stored = append(list.Stored, *marker)
			} else {
				list.Absent = append(list.Absent, *marker)
			}
		})
		if err != nil {
			s.Logger.Warn("marker log is unreadable", "directory", disk.Path, "error", err)
		}
	}
	return list, nil
}

func (s *server) describeCopy(_ context.Context, key *video.CopyKey) (*control.CopyDescription, error) {
	description, err := s.store.DescribeCopy(*key)
	if errors.Is(err, fragmentstore.ErrNotFound) || errors.Is(err, fragmentstore.ErrDamaged) {
		return &control.CopyDescription{}, nil
	} else if err != nil {
		return nil, err
	}
	info, err := os.Stat(description.Path)
	if err != nil {
		return nil, err
	}
	return &control.CopyDescription{
		VideoID: description.VideoID, IsWhole: description.Range.IsWhole(), FragmentBytes: description.PayloadBytes,
		ManifestChecksum: description.ManifestChecksum, ModifiedAt: info.ModTime(),
	}, nil
}

// maintainMarkerLog syncs and compacts the log of one disk until ctx ends.
func (s *server) maintainMarkerLog(ctx context.Context, diskIndex int) {
	log, compactedAt := s.markerLogs[diskIndex], time.Now()
	wait.Repeat(ctx, markerSyncInterval, func() {
		var err error
		if log.IsDirty() {
			// After a refusal by the queue, the log is still dirty.
			_ = s.queue.Run(ctx, diskqueue.Operation{Class: diskqueue.Background, File: diskqueue.File{Directory: diskIndex}}, func(access *diskqueue.Access) {
				access.IsWrite = true
				err = log.Sync()
			})
		}
		if time.Since(compactedAt) > markerCompactionInterval {
			compactedAt = time.Now()
			err = errors.Join(err, log.Compact(ctx, func(marker *video.Marker) bool {
				_, isStored := s.store.Locate(marker.Key)
				return !isStored && time.Since(time.Unix(marker.WrittenAt, 0)) > markerRetention
			}))
		}
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("marker log maintenance failed", "directory", s.config.DataDir[diskIndex], "error", err)
		}
	})
}
