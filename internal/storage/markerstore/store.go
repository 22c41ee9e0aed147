// Package markerstore serves the marker logs and the roster of one storage node (docs/recovery.md).
package markerstore

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

const (
	// syncInterval lets the markers of many uploads share one disk operation (journal/catalog-rebuild.md).
	syncInterval       = 5 * time.Second
	compactionInterval = 24 * time.Hour
)

var errNoWritableDisk = errors.New("no disk is writable")

// Config holds a Store's dependencies. A disk's index is that of its directory.
type Config struct {
	Directories   []string
	LocateCopy    func(video.CopyKey) (diskIndex int, isStored bool)
	GetDiskStates func() []api.DiskState
	// ScheduleSync calls sync as a background operation of the disk, unless the disk is too busy.
	ScheduleSync func(ctx context.Context, diskIndex int, sync func())
	Now          func() time.Time
	Logger       *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config       Config
	logs         []*markerlog.Log
	snapshotLock *semaphore.Weighted // guards snapshot
	snapshot     *snapshot
}

// New returns a Store that has not accessed its directories yet.
func New(config Config) *Store {
	store := &Store{config: config, snapshotLock: semaphore.NewWeighted(1)}
	for _, directory := range config.Directories {
		store.logs = append(store.logs, markerlog.New(directory))
	}
	return store
}

// acceptsMarkers includes a full disk, whose reserve has room for markers.
func acceptsMarkers(state api.DiskState) bool {
	return state == api.DiskHealthy || state == api.DiskFull
}

// WriteMarkers appends each marker to the log on its copy's disk. If there is no such copy or that
// disk is not writable, it uses the first writable disk.
func (s *Store) WriteMarkers(ctx context.Context, request *control.WriteMarkersRequest) (_ *control.Empty, err error) {
	byDisk, states := map[int][]video.Marker{}, s.config.GetDiskStates()
	writableIndex := slices.IndexFunc(states, acceptsMarkers)
	if writableIndex < 0 {
		return nil, errNoWritableDisk
	}
	for _, marker := range request.Markers {
		diskIndex, isStored := s.config.LocateCopy(marker.Key)
		if !isStored || !acceptsMarkers(states[diskIndex]) {
			diskIndex = writableIndex
		}
		marker.WrittenAt = s.config.Now().Unix()
		byDisk[diskIndex] = append(byDisk[diskIndex], marker)
	}
	for diskIndex, markers := range byDisk {
		err = errors.Join(err, s.logs[diskIndex].Append(ctx, markers))
	}
	return &control.Empty{}, err
}

// MarkPulledCopy makes a version's record follow its moves and repairs.
func (s *Store) MarkPulledCopy(ctx context.Context, request *control.PullRequest) {
	if !request.Target.Range.IsWhole() {
		return
	}
	marker := catalog.NewRecordMarker(&request.Placement.Record)
	marker.Key = request.Target.Key(request.Placement.Version)
	if _, err := s.WriteMarkers(ctx, &control.WriteMarkersRequest{Markers: []video.Marker{marker}}); err != nil {
		s.config.Logger.Warn("marker not written", "key", marker.Key.String(), "error", err)
	}
}

// Run syncs and compacts the logs until ctx ends. It does not wait for a hung disk.
func (s *Store) Run(ctx context.Context) {
	for diskIndex, log := range s.logs {
		logFailure := func(err error) {
			if err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("marker log maintenance failed", "directory", s.config.Directories[diskIndex], "error", err)
			}
		}
		go wait.Repeat(ctx, syncInterval, func() {
			if log.IsDirty() {
				s.config.ScheduleSync(ctx, diskIndex, func() { logFailure(log.Sync()) })
			}
		})
		go func() {
			for wait.Sleep(ctx, compactionInterval) {
				logFailure(log.Compact(ctx, s.isExpired))
			}
		}()
	}
	wait.Repeat(ctx, snapshotIdleTimeout, func() { s.releaseIdleSnapshot(ctx) })
}

func (s *Store) isExpired(marker *video.Marker) bool {
	_, isStored := s.config.LocateCopy(marker.Key)
	return !isStored && s.config.Now().Sub(time.Unix(marker.WrittenAt, 0)) > catalog.DeletionRetention
}
