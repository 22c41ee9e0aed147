package storage

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/fragmentstore"
)

const (
	// minScrubPassTime spreads the pass of a small node, whose steady reads also keep the service
	// model current while no peer reads from it.
	minScrubPassTime = 30 * time.Second
	// A pass takes at most maxScrubPassTime if a disk is above peakUtilization for half of each day.
	maxScrubPassTime  = 30 * 24 * time.Hour
	peakUtilization   = 0.8
	peakRateFactor    = 0.4
	offPeakRateFactor = 1.85
	// The scrub pauses while playback saturates the disks, for at most maxDailyScrubPause of each day of a pass. The
	// rates above allow for that (journal/capacity-margins.md).
	maxDailyScrubPause = 6 * time.Hour
	// A node is busy above busyReadRate foreground reads per second, or above busyUtilization.
	busyReadRate    = 5
	busyUtilization = 0.01
	// To finish sooner, the scrub uses scrubShare of the channel time, and calibrationShare on an idle
	// node whose transfer rate is unknown.
	scrubShare       = 0.01
	calibrationShare = 0.25
	// busyScrubSlowdown divides the byte and block rates of a busy node.
	busyScrubSlowdown = 4
	// minScrubBlockTime bounds the CPU time that small blocks use.
	minScrubBlockTime = 500 * time.Microsecond
	// Delays accumulate up to minScrubSleep, which bounds the number of timers.
	minScrubSleep = 50 * time.Millisecond
	// scrubDeletionCheckInterval bounds how long the scrub keeps a deleted copy open, and with it its space.
	scrubDeletionCheckInterval = time.Second
	// scrubCursorInterval is the progress that a restart can lose.
	scrubCursorInterval = time.Minute
)

// scrubPace is the speed of the scrub of one data directory.
type scrubPace struct {
	storedBytes, maxBytesPerSecond float64
	directoryCount                 int
}

// computeDelay returns the time that the scrub allots to one read.
func (p scrubPace) computeDelay(statistics diskqueue.Statistics, byteCount float64) time.Duration {
	seconds, share := max(byteCount/p.maxBytesPerSecond, minScrubBlockTime.Seconds()), scrubShare
	if statistics.ForegroundRate+statistics.MemoryReadRate > busyReadRate || statistics.Utilization > busyUtilization {
		seconds *= busyScrubSlowdown
	} else if statistics.Model.SecondsPerByte == 0 {
		share = calibrationShare
	}
	// A few long stalls can dominate the mean of a disk that little else reads, and a slow scrub would keep it so.
	statistics.Model.Positioning.HiccupProbability = 0
	channels := float64(statistics.Model.Positioning.Channels) / float64(p.directoryCount)
	seconds = max(seconds, statistics.Model.ComputeTime(1, byteCount)/channels/share)

	factor := offPeakRateFactor
	if statistics.Utilization > peakUtilization {
		factor = peakRateFactor
	}
	minBytesPerSecond := min(p.maxBytesPerSecond, factor*p.storedBytes/maxScrubPassTime.Seconds())
	return time.Duration(min(seconds, max(1, byteCount)/minBytesPerSecond) * float64(time.Second))
}

// scrubPass is a fragmentstore.Scheduler that paces the reads of the current copy's scheduler.
type scrubPass struct {
	*copyScheduler
	server *server
	pace   scrubPace
	dueAt  time.Time
	key    video.CopyKey // of the current copy
	// pausedTime is the part of the time since startedAt in which saturation has paused the pass.
	startedAt  time.Time
	pausedTime time.Duration
}

// extendPause returns the time for which the pass must pause before it asks again, or 0.
func (p *scrubPass) extendPause(utilization float64, now time.Time) time.Duration {
	dayCount := 1 + now.Sub(p.startedAt)/(24*time.Hour)
	if utilization <= model.SaturatedUtilization || p.pausedTime >= dayCount*maxDailyScrubPause {
		return 0
	}
	p.pausedTime += scrubDeletionCheckInterval
	return scrubDeletionCheckInterval
}

// waitUntilDue returns fragmentstore.ErrNotFound as soon as the store no longer has the current copy.
func (p *scrubPass) waitUntilDue() error {
	for {
		if _, isStored := p.server.store.Locate(p.key); !isStored {
			return fragmentstore.ErrNotFound
		}
		delay := time.Until(p.dueAt)
		if delay <= minScrubSleep {
			delay = p.extendPause(p.queue.GetStatistics().Utilization, time.Now())
		}
		if delay == 0 || !wait.Sleep(p.ctx, min(delay, scrubDeletionCheckInterval)) {
			return context.Cause(p.ctx)
		}
	}
}

func (p *scrubPass) RunRead(expectedLength int, read func() (int, fragmentstore.Usage)) error {
	if now := time.Now(); p.dueAt.Before(now) {
		p.dueAt = now
	}
	if err := p.waitUntilDue(); err != nil {
		return err
	}
	statistics := p.queue.GetStatistics()
	return p.copyScheduler.RunRead(expectedLength, func() (int, fragmentstore.Usage) {
		length, usage := read()
		p.dueAt = p.dueAt.Add(p.pace.computeDelay(statistics, float64(length)))
		p.server.metrics.scrubbedBytes.Add(float64(length))
		return length, usage
	})
}

// scrubDisk reconciles the index with one data directory and verifies each of its copies once. It
// begins where an interrupted pass stopped. The store records what fails. current is the copy that a pass
// is verifying; the next pass leaves it for last, since it may have made the disk hang.
func (s *server) scrubDisk(ctx context.Context, diskIndex int, current *atomic.Pointer[video.CopyKey]) {
	keys, _, err := s.store.ListDiskCopies(ctx, diskIndex)
	if err != nil {
		s.Logger.Warn("list copies for the scrub", "directory", s.config.DataDir[diskIndex], "error", err)
		return
	}
	keys = s.store.OrderForScrub(diskIndex, keys)
	if interrupted := current.Swap(nil); interrupted != nil {
		first := slices.Index(keys, *interrupted) + 1
		keys = slices.Concat(keys[first:], keys[:first])
	}
	status := s.store.GetStatus().Disks[diskIndex]
	pass := &scrubPass{server: s, startedAt: time.Now(), pace: scrubPace{
		storedBytes:       float64(status.StoredBytes + status.ReplicaBytes),
		maxBytesPerSecond: float64(s.config.ScrubRate), directoryCount: len(s.config.DataDir),
	}}
	savedAt := pass.startedAt
	for index, key := range keys {
		sleepUntil(ctx, pass.startedAt.Add(minScrubPassTime/time.Duration(len(keys))*time.Duration(index)))
		if ctx.Err() != nil {
			return
		}
		if time.Since(savedAt) > scrubCursorInterval {
			savedAt = time.Now()
			_ = s.store.SaveScrubCursor(diskIndex, key) // The probe reports a disk that cannot be written.
		}
		pass.key, pass.copyScheduler = key, s.newCopyScheduler(ctx, key, jobPriority{class: diskqueue.Background, startedAt: time.Now()})
		current.Store(&key)
		if _, _ = s.store.Verify(key, pass); ctx.Err() != nil {
			return
		}
		current.Store(nil)
	}
	s.metrics.scrubCompletedAt.SetToCurrentTime()
}

// sleepUntil returns at dueAt or when ctx ends, and at once if dueAt is within minScrubSleep.
func sleepUntil(ctx context.Context, dueAt time.Time) {
	if delay := time.Until(dueAt); delay > minScrubSleep {
		wait.Sleep(ctx, delay)
	}
}
