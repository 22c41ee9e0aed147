package demand

import (
	"time"

	"github.com/sovira/vodstore/internal/model"
)

const (
	slotDuration      = 250 * time.Millisecond
	slotCount         = 1 << 12
	maxPendingChanges = 1 << 20
)

// wheel is a timing wheel of the changes to the videos' playing traffic. Invariant: each applied change
// has its inverse in a slot or in a running Request, so a video without pending changes has no traffic.
type wheel struct {
	origin       time.Time
	slots        [slotCount][]change
	nextSlot     int
	pendingCount int
	playingRate  float64 // requested objects per second, of all videos
	missRate     float64 // those of them that disks read
	unservedRate float64 // the same for the viewers who are starting or waiting
	byteRate     float64 // playingRate plus unservedRate, weighted by the videos' objectBytes
}

// change adds factor times its traffic and rates to a video.
type change struct {
	counts                            *videoCounts
	traffic                           model.Traffic
	startingRate, waitingRate, factor float32
	unpairedMisses                    float32
}

func (w *wheel) apply(c change) {
	w.playingRate += float64(c.factor * c.traffic.Requests)
	w.missRate += float64(c.factor * c.traffic.Misses)
	w.unservedRate += float64(c.factor * (c.startingRate + c.waitingRate))
	w.byteRate += float64(c.factor*(c.traffic.Requests+c.startingRate+c.waitingRate)) * c.counts.objectBytes
	c.counts.report.Playing.Add(c.traffic, c.factor)
	c.counts.unpairedMisses += c.factor * c.unpairedMisses
	c.counts.report.StartingRate += c.factor * c.startingRate
	c.counts.report.WaitingRate += c.factor * c.waitingRate
}

// schedule applies added at start and reverts it after duration. It drops an interval that
// ends beyond the wheel, which is 17 minutes ahead of playback.
func (w *wheel) schedule(added change, start time.Time, duration time.Duration) {
	first := w.countSlotsUntil(start)
	end := first + int(duration/slotDuration)
	if end > slotCount || w.pendingCount >= maxPendingChanges {
		return
	}
	w.insert(added, first)
	added.factor = -added.factor
	w.insert(added, end)
}

func (w *wheel) insert(added change, delaySlots int) {
	if delaySlots == 0 {
		w.apply(added)
		return
	}
	slot := &w.slots[(w.nextSlot+delaySlots-1)%slotCount]
	*slot = append(*slot, added)
	added.counts.pendingCount++
	w.pendingCount++
}

func (w *wheel) countSlotsUntil(due time.Time) int {
	return max(0, int(due.Sub(w.origin)/slotDuration)-w.nextSlot)
}

// advance applies the changes that are due.
func (w *wheel) advance(now time.Time) {
	current := int(now.Sub(w.origin) / slotDuration)
	for w.nextSlot = max(w.nextSlot, current-slotCount); w.nextSlot < current; w.nextSlot++ {
		slot := &w.slots[w.nextSlot%slotCount]
		for _, due := range *slot {
			w.apply(due)
			if due.counts.pendingCount--; due.counts.pendingCount == 0 {
				due.counts.report.Playing, due.counts.unpairedMisses = model.Traffic{}, 0 // without rounding errors
			}
		}
		w.pendingCount -= len(*slot)
		*slot = nil
	}
}
