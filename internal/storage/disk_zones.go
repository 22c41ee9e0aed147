package storage

import (
	"context"
	"math"
	"time"

	"github.com/sovira/vodstore/internal/platform/wait"
)

const (
	// A plan sorts all of a disk's replicas, so plans are rare while they find nothing to move.
	minMoveInterval, maxMoveInterval = 2 * time.Second, 10 * time.Minute
	// readCountLifetime is the time constant of the counts by which replicas move outward.
	readCountLifetime = 7 * 24 * time.Hour
	// Moves wait while playback takes more than maxMoveUtilization of the disks' time.
	maxMoveUtilization = 0.7
)

// moveReplicasOutward keeps the most read replicas of a disk on its outermost cylinders, until ctx ends.
func (s *server) moveReplicasOutward(ctx context.Context, diskIndex int) {
	for interval := minMoveInterval; wait.Sleep(ctx, interval); {
		s.store.DecayReplicaReads(diskIndex, math.Exp(-interval.Seconds()/readCountLifetime.Seconds()))
		interval = min(2*interval, maxMoveInterval)
		if !s.prefersWindows.Load() || s.queue.GetFeedback().Utilization > maxMoveUtilization {
			continue
		}
		for _, move := range s.store.PlanReplicaMoves(diskIndex) {
			if err := s.store.MoveReplica(ctx, move, s.newMoveSchedulers(ctx)); err != nil {
				s.Logger.Debug("cannot move a read replica", "key", move.Key.String(), "error", err)
				break // The next plan continues from here.
			}
			interval = minMoveInterval
		}
	}
}
