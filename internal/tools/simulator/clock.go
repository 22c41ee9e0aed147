package simulator

import (
	"container/heap"
	"time"
)

// origin is the start of the measurement.
var origin = time.Unix(1e9, 0)

// clock is virtual time with its pending events. Events of the same instant run in order of creation.
type clock struct {
	now      time.Duration // since origin
	events   eventHeap
	sequence uint64
}

type event struct {
	at       time.Duration
	sequence uint64
	run      func()
}

func (c *clock) Now() time.Time { return origin.Add(c.now) }

func (c *clock) AfterFunc(delay time.Duration, run func()) { c.schedule(c.now+delay, run) }

func (c *clock) schedule(at time.Duration, run func()) {
	c.sequence++
	heap.Push(&c.events, &event{max(at, c.now), c.sequence, run})
}

func (c *clock) runUntil(end time.Duration) {
	for len(c.events) > 0 && c.events[0].at < end {
		next := heap.Pop(&c.events).(*event)
		c.now = next.at
		next.run()
	}
	c.now = end
}

type eventHeap []*event

func (h eventHeap) Len() int          { return len(h) }
func (h eventHeap) Swap(i, j int)     { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(element any) { *h = append(*h, element.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].sequence < h[j].sequence)
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
