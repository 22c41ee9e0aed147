package storage

import (
	"context"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const (
	replicaMoveInterval = 10 * time.Second
	// readCountLifetime is the time constant of the counts by which replicas move outward.
	readCountLifetime = 7 * 24 * time.Hour
	// Moves wait while playback takes more than maxMoveUtilization of the disks' time.
	maxMoveUtilization = 0.7
)

// moveReplicasOutward keeps the most read replicas of a disk on its outermost cylinders, until ctx ends.
func (s *server) moveReplicasOutward(ctx context.Context, diskIndex int) {
	wait.Repeat(ctx, replicaMoveInterval, func() {
		s.store.DecayReplicaReads(diskIndex, math.Exp(-replicaMoveInterval.Seconds()/readCountLifetime.Seconds()))
		if !s.prefersWindows.Load() || s.queue.GetFeedback().Utilization > maxMoveUtilization {
			return
		}
		for _, move := range s.store.PlanReplicaMoves(diskIndex) {
			scheduler := s.newCopyScheduler(ctx, move.Key, jobPriority{class: diskqueue.Background, startedAt: time.Now()})
			if err := s.store.MoveReplica(ctx, move, scheduler); err != nil {
				s.Logger.Debug("cannot move a read replica", "key", move.Key.String(), "error", err)
				return // The next plan continues from here.
			}
		}
	})
}
