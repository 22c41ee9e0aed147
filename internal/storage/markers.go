package storage

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
	"github.com/sovira/vodstore/internal/storage/markerstore"
)

// markerSyncAdvance exceeds the time for which any upload's operation can be overdue.
const markerSyncAdvance = 24 * time.Hour

func (s *server) handleMarkerProcedures() {
	s.markers = markerstore.New(markerstore.Config{
		ClusterID: s.Credentials.ClusterID, ShardCount: s.Credentials.ShardCount,
		Directories: s.config.DataDir, GetDiskStates: s.listDiskStates, ScheduleSync: s.scheduleMarkerSync, Now: time.Now, Logger: s.Logger,
		GetIncarnation: s.getIncarnation,
		LocateCopy:     func(key video.CopyKey) (int, bool) { return s.store.Locate(key) },
	})
	handleProcedure(s, control.WriteMarkers, s.markers.WriteMarkers)
	handleProcedure(s, control.ListMarkers, s.markers.ListMarkers)
	handleProcedure(s, control.GetSiteList, s.markers.GetSiteList)
	handleProcedure(s, control.ListRemovals, s.listRemovals)
	handleProcedure(s, control.NotifyDrained, s.handleDrainedNotice)
	handleProcedure(s, control.WriteRoster, s.markers.WriteRoster)
	handleProcedure(s, control.RecordRetirements, s.markers.RecordRetirements)
	handleProcedure(s, control.DescribeCopy, s.describeCopy)
	handleProcedure(s, control.RecordCommit, s.markers.RecordCommit)
	control.GetLastCommits.Handle(s.Mux, s.getLastCommits)
}

// HandleQuery implements transport.QueryHandler.
func (h *readHandler) HandleQuery(body []byte) ([]byte, error) {
	s, mux := (*server)(h), control.QueryMux{}
	control.ListRemovals.HandleQuery(mux, s.listRemovals)
	control.GetLastWrite.HandleQuery(mux, s.markers.GetLastWrite)
	control.LocateCopies.HandleQuery(mux, s.locateCopies)
	control.DescribeCopy.HandleQuery(mux, s.describeCopy)
	control.ListNewNodes.HandleQuery(mux, s.listNewNodes)
	control.Ping.HandleQuery(mux, func(context.Context, *control.Empty) (*control.Empty, error) { return &control.Empty{}, nil })
	return mux.ServeQuery(body, s.checkNodeID)
}

func (s *server) listRemovals(ctx context.Context, request *control.ListRemovalsRequest) (*control.RemovalList, error) {
	list, err := s.markers.ListRemovals(ctx, request)
	if err == nil {
		list.IsDrained = s.isDrained()
	}
	return list, err
}

func (s *server) isDrained() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.registration.Mode == cluster.ModeDrained || s.registration.IsRetired
}

func (s *server) getIncarnation() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.fence.Incarnation
}

func (s *server) listDiskStates() (states []api.DiskState) {
	for _, disk := range s.store.GetStatus().Disks {
		states = append(states, disk.State)
	}
	return states
}

// scheduleMarkerSync precedes the data of uploads, because a committed write waits for it.
func (s *server) scheduleMarkerSync(ctx context.Context, diskIndex int, sync func()) error {
	operation := diskqueue.Operation{Class: diskqueue.Upload, File: diskqueue.File{Directory: diskIndex}, Deadline: time.Now().Add(-markerSyncAdvance)}
	return s.queue.Run(ctx, operation, func(access *diskqueue.Access) {
		access.IsWrite = true
		sync()
	})
}

func (s *server) describeCopy(_ context.Context, key *video.CopyKey) (*control.CopyDescription, error) {
	description, err := s.store.DescribeCopy(*key)
	if errors.Is(err, fragmentstore.ErrNotFound) || errors.Is(err, fragmentstore.ErrDamaged) {
		return &control.CopyDescription{}, nil
	} else if err != nil {
		return nil, err
	}
	info, err := os.Stat(description.Path)
	if errors.Is(err, os.ErrNotExist) { // The copy has just been deleted.
		return &control.CopyDescription{}, nil
	} else if err != nil {
		return nil, err
	}
	return &control.CopyDescription{
		VideoID: description.VideoID, IsWhole: description.Range.IsWhole(), FragmentBytes: description.PayloadBytes,
		ManifestChecksum: description.ManifestChecksum, ModifiedAt: info.ModTime(),
	}, nil
}
