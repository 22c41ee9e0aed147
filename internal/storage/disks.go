package storage

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const (
	probeInterval = 2 * time.Second
	// fileCacheLifetime bounds how long a file that another program has replaced is still served.
	fileCacheLifetime = 10 * time.Second
	// preloadInterval is how often idle files are checked, and the inodes of closed ones are read again.
	preloadInterval = 2 * time.Hour
)

// maintainDisk probes one disk until ctx ends. It starts the disk's periodic tasks again after each
// outage, because their previous goroutines may be stuck on a disk that has been replaced.
func (s *server) maintainDisk(ctx context.Context, diskIndex int) {
	var previous context.Context
	var scrubbedKey atomic.Pointer[video.CopyKey]
	wait.Repeat(ctx, probeInterval, func() {
		s.store.ProbeDisk(diskIndex)
		available := s.store.GetDiskContext(diskIndex)
		if available == previous || available.Err() != nil {
			return
		}
		if previous != nil {
			s.queue.ResetDisk(diskIndex)
		}
		previous = available
		tasks, stopTasks := context.WithCancel(ctx)
		context.AfterFunc(available, stopTasks)
		go wait.Repeat(tasks, fileCacheLifetime, func() { s.store.CloseStaleFiles(diskIndex) })
		go s.keepFilesOpen(tasks, diskIndex)
		go s.verifySuspects(tasks, diskIndex)
		go s.drainDisk(tasks, diskIndex)
		go s.moveReplicasOutward(tasks, diskIndex)
		go wait.Repeat(tasks, evictionInterval, func() {
			if err := s.store.EvictReplicas(tasks, diskIndex); err != nil && tasks.Err() == nil {
				s.Logger.Warn("the disk lacks its headroom", "error", err)
			}
		})
		if s.config.ScrubRate > 0 {
			go wait.Repeat(tasks, minScrubPassTime, func() { s.scrubDisk(tasks, diskIndex, &scrubbedKey) })
		}
	})
}

// verifySuspects finds the damage again that was known before a restart, also without a scrub.
func (s *server) verifySuspects(ctx context.Context, diskIndex int) {
	wait.Repeat(ctx, probeInterval, func() {
		s.store.VerifySuspects(ctx, diskIndex, func(key video.CopyKey) fragmentstore.Scheduler {
			return s.newCopyScheduler(ctx, key, jobPriority{class: diskqueue.Background, startedAt: time.Now(), isPreferred: true})
		})
	})
}

// keepFilesOpen does nothing on disks that do not seek, where a cold open is cheap.
func (s *server) keepFilesOpen(ctx context.Context, diskIndex int) {
	var preloadedAt time.Time
	wait.Repeat(ctx, probeInterval, func() {
		if s.prefersWindows.Load() && time.Since(preloadedAt) > preloadInterval && s.store.KeepFilesOpen(ctx, diskIndex) == nil {
			preloadedAt = time.Now()
		}
	})
}

func (s *server) listUnavailableCopies(_ context.Context, request *control.UnavailableCopiesRequest) (*control.UnavailableCopies, error) {
	var diskIndexes []int
	if request.DiskIndex != nil {
		diskIndexes = []int{*request.DiskIndex}
	}
	copies := &control.UnavailableCopies{ByDisk: map[int]control.KeySet{}}
	for diskIndex, keys := range s.store.ListUnavailableCopies(diskIndexes...) {
		copies.ByDisk[diskIndex] = control.NewKeySet(keys)
	}
	return copies, nil
}

// verifyAvailableCopy fails as soon as the copy's disk is unavailable.
func (s *server) verifyAvailableCopy(ctx context.Context, request *control.VerifyRequest) (*control.VerifyCopyResult, error) {
	return fragmentstore.RunOnCopy(ctx, s.store, request.Key, func() (*control.VerifyCopyResult, error) { return s.verifyCopy(ctx, request) })
}
