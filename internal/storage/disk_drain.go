package storage

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const drainInterval = time.Second

// applyDiskDrain makes the data directory at path drain, and no other. path may be empty.
func (s *server) applyDiskDrain(path string) {
	for diskIndex, directory := range s.config.DataDir {
		s.store.SetDraining(diskIndex, path == filepath.Clean(directory))
	}
}

// drainDisk empties a disk whenever it is draining, until ctx ends.
func (s *server) drainDisk(ctx context.Context, diskIndex int) {
	for interval := drainInterval; wait.Sleep(ctx, interval); {
		startedAt := time.Now()
		s.store.DrainDisk(ctx, diskIndex, s.newMoveSchedulers(ctx), func() error { return s.markers.CopyLog(ctx, diskIndex) })
		interval = min(max(drainInterval, time.Since(startedAt)), time.Minute) // An attempt that fails opens every remaining copy.
	}
}

// newMoveSchedulers returns the schedulers of a move within the node, which uses spare disk time.
func (s *server) newMoveSchedulers(ctx context.Context) fragmentstore.SchedulerSource {
	return func(diskIndex int) fragmentstore.Scheduler {
		file := diskqueue.File{Directory: diskIndex, ID: rand.Uint64()}
		return &copyScheduler{ctx, s.queue, file, jobPriority{class: diskqueue.Background, startedAt: time.Now(), isRestoration: true}}
	}
}
