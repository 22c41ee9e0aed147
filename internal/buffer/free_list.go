package buffer

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxFreeBytes bounds the large buffers that wait for reuse.
	maxFreeBytes = 48 << 20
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

// take returns nil if the class has no buffer.
func (l *freeList) take(class int) *Buffer {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	stack := &l.stacks[class]
	last := len(stack.buffers) - 1
	if last < 0 {
		return nil
	}
	buffer := stack.buffers[last]
	stack.buffers, stack.unusedCount = slices.Delete(stack.buffers, last, last+1), min(stack.unusedCount, last)
	l.freeBytes -= buffer.Capacity()
	return buffer
}

func (l *freeList) put(buffer *Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.freeBytes+buffer.Capacity() > maxFreeBytes {
		return
	}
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
