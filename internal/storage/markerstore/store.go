// Package markerstore serves the marker logs and the roster of one storage node (docs/recovery.md).
package markerstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

const (
	compactionInterval = 24 * time.Hour
	sizeCheckInterval  = 10 * time.Second
)

var errNoWritableDisk = errors.New("no disk is writable")

// Config holds a Store's dependencies. A disk's index is that of its directory.
type Config struct {
	ClusterID     string
	ShardCount    int
	Directories   []string
	LocateCopy    func(video.CopyKey) (diskIndex int, isStored bool)
	GetDiskStates func() []api.DiskState
	// GetIncarnation returns the catalog's incarnation, as far as the node knows it.
	GetIncarnation func() uint64
	// ScheduleSync runs sync as an operation of the disk, or returns an error.
	ScheduleSync func(ctx context.Context, diskIndex int, sync func()) error
	Now          func() time.Time
	Logger       *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config          Config
	logs            []*markerlog.Log
	snapshotLock    *semaphore.Weighted // guards snapshot
	snapshot        *snapshot
	removals        recentRemovals
	writes          recentWrites
	site            siteList
	commits         lastCommits
	commitFileLocks []sync.Mutex
	clusterTime     atomic.Int64              // of the controller's last poll, in Unix seconds
	polledAt        atomic.Pointer[time.Time] // the monotonic time of that poll, or nil
}

// New returns a Store that has not accessed its directories yet.
func New(config Config) *Store {
	store := &Store{config: config, snapshotLock: semaphore.NewWeighted(1), removals: recentRemovals{completeSince: time.Now(), logRequests: make(chan struct{}, 1)}}
	store.writes.current, store.writes.completeSince, store.writes.currentSince = map[uint64]lastWrite{}, time.Now(), time.Now()
	store.commits.shards, store.commitFileLocks = make([]control.Commit, config.ShardCount), make([]sync.Mutex, len(config.Directories))
	store.site.scanned = make(chan struct{})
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
// disk is not writable, it uses the first writable disk. It returns once the markers are durable.
func (s *Store) WriteMarkers(ctx context.Context, request *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
	// A rebuild may have missed a write of an earlier incarnation. A later rebuild would apply it after newer writes.
	current := s.config.GetIncarnation()
	incarnation := cmp.Or(request.Incarnation, &current)
	if *incarnation < current {
		return nil, fmt.Errorf("the markers are of incarnation %d, expected at least %d", *incarnation, current)
	}
	result := &control.WriteMarkersResult{}
	if request.NeedsRebuiltIncarnation {
		result.RebuiltIncarnation = new(s.readRoster()).GetRebuiltIncarnation()
	}
	if request.NeedsRosterLimit {
		roster := s.readRoster()
		result.RosterLimit, result.RosterNodes = new(cmp.Or(roster.Limit, roster.LastNodeID)), slices.Collect(maps.Keys(roster.Names))
		// Until the rebuild has read the rosters, its incarnation may be from a clock that is behind.
		incarnation = new(max(*incarnation, roster.DiscardedLogs.GetLastIncarnation()))
	}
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
		marker.WrittenAt, marker.Incarnation = max(s.getLatestTime(), getEventTime(&marker)), incarnation
		byDisk[diskIndex] = append(byDisk[diskIndex], marker)
		s.site.addMarker(&marker)
	}
	if !request.IsRepeated {
		s.removals.addMarkers(request.Markers)
	}
	s.writes.addRequest(request, *incarnation)
	s.addCommit(request, current)
	var appends errgroup.Group
	for diskIndex, markers := range byDisk {
		appends.Go(func() error { return s.appendDurably(ctx, diskIndex, markers) })
	}
	return result, appends.Wait()
}

func (s *Store) appendDurably(ctx context.Context, diskIndex int, markers []video.Marker) error {
	group, err := s.logs[diskIndex].Append(ctx, markers)
	if err != nil {
		return err
	}
	return s.logs[diskIndex].Sync(ctx, group, func(syncLog func()) error {
		return s.config.ScheduleSync(ctx, diskIndex, func() {
			// This follows the end of the group, and so includes the commits of all its markers. A takedown must succeed without it.
			syncLog()
			if err := s.saveCommits(diskIndex); err != nil {
				s.config.Logger.Warn("last commits not saved", "directory", s.config.Directories[diskIndex], "error", err)
			}
		})
	})
}

// MarkPulledCopy makes a version's record follow its moves and repairs.
func (s *Store) MarkPulledCopy(ctx context.Context, request *control.PullRequest) {
	if !request.Target.Range.IsWhole() {
		return
	}
	key := request.Target.Key(request.Placement.Version)
	markers := append(slices.Clone(request.PatternMarkers), catalog.NewRecordMarker(&request.Placement.Record))
	for index := range markers {
		markers[index].Key = key
	}
	if _, err := s.WriteMarkers(ctx, &control.WriteMarkersRequest{Markers: markers, Incarnation: &request.Fence.Incarnation, IsRepeated: true}); err != nil {
		s.config.Logger.Warn("marker not written", "key", key.String(), "error", err)
	}
}

// Run compacts the logs until ctx ends. It does not wait for a hung disk.
func (s *Store) Run(ctx context.Context) {
	go s.loadRemovals(ctx)
	for diskIndex, log := range s.logs {
		go func() {
			s.removals.initializeRoster(log.ReadRoster())
			log.ReserveSpace()
			s.runCompactions(ctx, diskIndex)
		}()
	}
	wait.Repeat(ctx, snapshotIdleTimeout, func() { s.releaseIdleSnapshot(ctx) })
}

func (s *Store) runCompactions(ctx context.Context, diskIndex int) {
	for log, compactedAt := s.logs[diskIndex], time.Now(); wait.Sleep(ctx, sizeCheckInterval); {
		if !log.HasDoubled() && time.Since(compactedAt) < compactionInterval {
			continue
		}
		if err := s.compactLog(ctx, log); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("marker log maintenance failed", "directory", s.config.Directories[diskIndex], "error", err)
		}
		compactedAt = time.Now()
	}
}

func (s *Store) isStored(key video.CopyKey) bool {
	_, isStored := s.config.LocateCopy(key)
	return isStored
}

// SetClusterTime keeps a wrong clock of this node from shortening the retention of its markers.
func (s *Store) SetClusterTime(now time.Time) {
	s.clusterTime.Store(now.Unix())
	s.polledAt.Store(new(time.Now()))
}

// getLatestTime returns the later of the node's time and the cluster's, in Unix seconds.
func (s *Store) getLatestTime() int64 {
	now := s.config.Now().Unix()
	if polledAt := s.polledAt.Load(); polledAt != nil {
		return max(now, s.clusterTime.Load()+int64(time.Since(*polledAt)/time.Second))
	}
	return now
}

// getEventTime returns the cluster's time of the removal, change of public files or request in marker, in Unix seconds, or 0.
// It dates a marker that no poll has preceded. An order is at least the cluster's time of its write.
func getEventTime(marker *video.Marker) (seconds int64) {
	if marker.IsDeleted && marker.RemovalOrder != video.UncommittedRemovalOrder {
		seconds = int64(max(marker.CommitOrder, marker.RemovalOrder) / uint64(time.Second))
	} else if marker.PatternChange != nil {
		seconds = marker.PatternChange.Order / int64(time.Second)
	}
	if marker.Request != nil {
		seconds = max(seconds, marker.Request.UsedAt)
	}
	return seconds
}

// compactLog does nothing without the cluster's time, because it dates the damage that it finds.
func (s *Store) compactLog(ctx context.Context, log *markerlog.Log) error {
	if s.polledAt.Load() == nil {
		return nil
	}
	return log.Compact(ctx, time.Unix(s.getLatestTime(), 0), s.isExpired)
}

// isExpired requires that both the node's clock and the last poll are beyond the marker's retention.
func (s *Store) isExpired(marker *video.Marker) bool {
	age := min(s.config.Now().Unix(), s.clusterTime.Load()) - max(marker.WrittenAt, getEventTime(marker))
	return age > int64(catalog.DeletionRetention/time.Second) && !s.isStored(marker.Key)
}
