package shedding

import (
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/model"
)

// Seeks cost positioning time and discarded buffers, which no lower rung saves (journal/bugs/viewers_change_behavior.md).
const (
	// With each plan, the level changes by lateShareGain times the difference from targetLateShare.
	targetLateShare, lateShareGain = 0.005, 5
	// At the highest level, a seek ranks like a viewer with maxSeekDelay of buffer, and its buffer fills quickly only to minSeekBuffer.
	maxSeekDelay, minSeekBuffer = 10 * time.Second, 8 * time.Second
	// seekPeriod is the media time after a seek for which the latter applies.
	seekPeriod = time.Minute
)

// seekLevel is how far seeks yield to playing viewers. It is an integral controller of the share of their segments that are late.
type seekLevel struct {
	// These count since the last plan.
	segmentCount, lateCount atomic.Int64
	// value is from 0 to 1. It requires the mutex of the Shedder.
	value float64
}

// update limits the value by the plan's level, because only congested disks make a seek delay others.
func (l *seekLevel) update(plan *model.SheddingPlan) {
	lateShare := float64(l.lateCount.Swap(0)) / float64(max(l.segmentCount.Swap(0), 1))
	l.value = min(max(l.value+lateShareGain*(lateShare-targetLateShare), 0), plan.State.Level)
}

// RecordSegment notes the end of a playing viewer's request, whose buffer lasts until playedAt.
func (s *Shedder) RecordSegment(playedAt time.Time) {
	if s.seeks.segmentCount.Add(1); s.now().After(playedAt) {
		s.seeks.lateCount.Add(1)
	}
}

// GetSeekDelay returns what to add to the deadline of a seek, so that it makes no playing viewer stall.
func (s *Shedder) GetSeekDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return scaleDuration(maxSeekDelay, min(s.seeks.value, s.getPlan(s.now()).State.Level))
}

// computeFillLimit returns the buffer up to which the stream may fill at any rate while the plan defers filling.
func (s *stream) computeFillLimit(seekLevel float64) time.Duration {
	if s.start >= s.seekPeriodEnd {
		return longBuffer
	}
	return longBuffer - scaleDuration(longBuffer-minSeekBuffer, seekLevel)
}
