package buffer

import (
	"slices"
	"sync"
	"time"
)

const (
	// A new buffer replaces free ones of other classes beyond maxSpareBytes, so all buffers together
	// exceed the peak in use by at most that. Discarding on release would only make garbage.
	maxSpareBytes = 16 << 20
	// A buffer that is not reused for one whole trimInterval is left to the garbage collector.
	trimInterval = time.Second
)

// freeList holds the unused large buffers of all processors, in one stack for each size class.
type freeList struct {
	mutex  sync.Mutex
	stacks [classCount]struct {
		buffers []*Buffer
		// unusedCount is the lowest height of the stack since the last trim.
		unusedCount int
	}
	freeBytes     int
	trimScheduled bool
}

// take returns nil if the class has no buffer. The caller then allocates capacity bytes.
func (l *freeList) take(class, capacity int) *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.stacks[class].buffers) > 0 {
		return l.pop(class)
	}
	for expectedBytes := max(maxSpareBytes, l.freeBytes-capacity); l.freeBytes > expectedBytes; {
		l.pop(l.findLargestStack())
	}
	return nil
}

// findLargestStack returns the class with the most free bytes.
func (l *freeList) findLargestStack() (largest int) {
	largestBytes := 0
	for class := range l.stacks {
		if buffers := l.stacks[class].buffers; len(buffers) > 0 && len(buffers)*buffers[0].Capacity() > largestBytes {
			largest, largestBytes = class, len(buffers)*buffers[0].Capacity()
		}
	}
	return largest
}

func (l *freeList) pop(class int) *Buffer {
	stack := &l.stacks[class]
	last := len(stack.buffers) - 1
	buffer := stack.buffers[last]
	stack.buffers, stack.unusedCount = slices.Delete(stack.buffers, last, last+1), min(stack.unusedCount, last)
	l.freeBytes -= buffer.Capacity()
	return buffer
}

func (l *freeList) put(buffer *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stack := &l.stacks[buffer.class]
	stack.buffers = append(stack.buffers, buffer)
	l.freeBytes += buffer.Capacity()
	if !l.trimScheduled {
		l.trimScheduled = true
		time.AfterFunc(trimInterval, l.trim)
	}
}

func (l *freeList) trim() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for class := range l.stacks {
		stack := &l.stacks[class]
		for _, buffer := range stack.buffers[:stack.unusedCount] {
			l.freeBytes -= buffer.Capacity()
		}
		stack.buffers = slices.Delete(stack.buffers, 0, stack.unusedCount)
		stack.unusedCount = len(stack.buffers)
	}
	if l.trimScheduled = l.freeBytes > 0; l.trimScheduled {
		time.AfterFunc(trimInterval, l.trim)
	}
}
