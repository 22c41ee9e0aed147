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

// wheel is a timing wheel of the changes to the videos' playing traffic.
type wheel struct {
	origin       time.Time
	slots        [slotCount][]change
	nextSlot     int
	pendingCount int
}

// change adds factor times its traffic and startingRate to a video.
type change struct {
	counts               *videoCounts
	traffic              model.Traffic
	startingRate, factor float32
}

func (c *change) apply() {
	c.counts.report.Playing.Add(c.traffic, c.factor)
	c.counts.report.StartingRate += c.factor * c.startingRate
}

// schedule applies added after delay and reverts it after duration more. It drops an interval that
// ends beyond the wheel, which is 17 minutes ahead of playback.
func (w *wheel) schedule(added change, delay, duration time.Duration) {
	first := int(max(delay, 0) / slotDuration)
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
		added.apply()
		return
	}
	slot := &w.slots[(w.nextSlot+delaySlots-1)%slotCount]
	*slot = append(*slot, added)
	added.counts.pendingCount++
	w.pendingCount++
}

// getTime returns the start of the current slot, from which delays count.
func (w *wheel) getTime() time.Time { return w.origin.Add(time.Duration(w.nextSlot) * slotDuration) }

// advance applies the changes that are due.
func (w *wheel) advance(now time.Time) {
	current := int(now.Sub(w.origin) / slotDuration)
	for w.nextSlot = max(w.nextSlot, current-slotCount); w.nextSlot < current; w.nextSlot++ {
		slot := &w.slots[w.nextSlot%slotCount]
		for _, due := range *slot {
			due.apply()
			if due.counts.pendingCount--; due.counts.pendingCount == 0 {
				due.counts.report.Playing, due.counts.report.StartingRate = model.Traffic{}, 0 // without rounding errors
			}
		}
		w.pendingCount -= len(*slot)
		*slot = nil
	}
}
