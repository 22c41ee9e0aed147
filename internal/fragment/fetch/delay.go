package fetch

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
)

// recordDelay tells Priority.Work how long a slow read has taken so far, and which copies it is waiting for.
func (o *operation) recordDelay() {
	if o.priority.Work == nil {
		return
	}
	now := time.Now()
	if now.Sub(o.startedAt) < model.MinRecordedDelay {
		return
	} else if o.priority.Work.Delay == nil {
		o.priority.Work.Delay = &model.ReadDelay{}
	}
	delay := o.priority.Work.Delay
	delay.Elapsed = now.Sub(o.startedAt)
	for _, attempt := range o.attempts {
		if attempt.state != pending {
			continue
		}
		state := attempt.peer.GetState()
		awaited := model.AwaitedCopy{Node: attempt.copy.Node, Key: attempt.Key}
		index := slices.IndexFunc(delay.Copies, func(other model.AwaitedCopy) bool { return other.Key == awaited.Key })
		if index < 0 {
			index, delay.Copies = len(delay.Copies), append(delay.Copies, awaited)
		}
		recorded := &delay.Copies[index]
		recorded.Waited = max(recorded.Waited, now.Sub(attempt.startedAt))
		recorded.IsUnresponsive = recorded.IsUnresponsive || state.GetHealth(now) != selection.Healthy
	}
	shared := &slowRead{version: o.placement.Version, objectIndex: o.objectIndex, recordedAt: now, delay: model.ReadDelay{Elapsed: delay.Elapsed, Copies: slices.Clone(delay.Copies)}}
	o.reader.getSlowReadSlot(shared.version, shared.objectIndex).Store(shared)
}

// slowReadSlotCount bounds the slow reads that a Reader remembers. A later one may replace another.
const slowReadSlotCount = 1024

type slowRead struct {
	version     video.Version
	objectIndex int
	recordedAt  time.Time
	delay       model.ReadDelay
}

func (r *Reader) getSlowReadSlot(version video.Version, objectIndex int) *atomic.Pointer[slowRead] {
	return &r.slowReads[(xxh3.Hash(version[:])+uint64(objectIndex))%slowReadSlotCount]
}

// FindSharedDelay explains the wait of a request that has shared another's read of an object since startedAt. It may return nil.
func (r *Reader) FindSharedDelay(version video.Version, objectIndex int, startedAt time.Time) *model.ReadDelay {
	read := r.getSlowReadSlot(version, objectIndex).Load()
	if read == nil || read.version != version || read.objectIndex != objectIndex || read.recordedAt.Before(startedAt) {
		return nil
	}
	return &model.ReadDelay{Elapsed: min(read.delay.Elapsed, time.Since(startedAt)), Copies: read.delay.Copies}
}
