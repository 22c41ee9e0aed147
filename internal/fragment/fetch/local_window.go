package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
)

const (
	// After affinityCount consecutive reads, a reader is expected to stay with this process.
	affinityCount    = 8
	maxShortageScore = 32
	// prefetchTimeout is how long past its deadline the read of a local window is still attempted.
	prefetchTimeout = 15 * time.Second
)

// WindowMemory is the memory for local windows: those that are decoded at once and held by the
// reading process, because the storage nodes have too little memory (journal/windows.md).
type WindowMemory interface {
	GetCapacity() int64
	TryReserve(byteCount int64) bool
	Release(byteCount int64)
}

type localKey struct {
	version     video.Version
	readerID    uint32
	objectIndex int
}

// localObject is an object that was requested before its reader asked for it.
type localObject struct {
	window   *localWindow
	size     int64
	useCount int
	done     chan struct{}
	data     *buffer.Buffer // set before done is closed; nil after a failure
}

// waitForRead reports whether the read has ended. It waits until deadline, and at least for
// UrgentSlack: the read is hedged by the playing time before its object, which a seek skips.
func (o *localObject) waitForRead(ctx context.Context, deadline time.Time) bool {
	select {
	case <-o.done:
		return true
	case <-time.After(max(time.Until(deadline), selection.UrgentSlack)):
	case <-ctx.Done():
	}
	return false
}

type localWindow struct {
	keys       []localKey // of the objects that are still held
	blockBytes int
	usedAt     time.Time
}

// localWindows is safe for concurrent use.
type localWindows struct {
	memory WindowMemory

	mutex     sync.Mutex
	objects   map[localKey]*localObject
	windows   map[*localWindow]struct{}
	budget    *selection.WindowBudget
	heldBytes int64
	// shortageScore rises with each window for which the nodes have far less memory, and otherwise falls.
	shortageScore atomic.Int32
}

func newLocalWindows(memory WindowMemory) *localWindows {
	return &localWindows{memory: memory, objects: map[localKey]*localObject{}, windows: map[*localWindow]struct{}{}, budget: selection.NewWindowBudget()}
}

func (l *localWindows) getLimits(blockBytes int) selection.WindowLimits {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.budget.GetLimits(l.memory.GetCapacity()/video.DataFragments, blockBytes)
}

// addWindow returns the objects after key's, up to end, as far as they fit and are not yet held.
func (l *localWindows) addWindow(key localKey, end int, layout *Layout, useCount uint8) (added []*localObject) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := &localWindow{blockBytes: int(layout.Offsets[end]-layout.Offsets[key.objectIndex]) / (end - key.objectIndex), usedAt: time.Now()}
	for key.objectIndex++; key.objectIndex < end && l.objects[key] == nil; key.objectIndex++ {
		size := int64(layout.Manifest.Objects[key.objectIndex].Size)
		if !l.memory.TryReserve(size) {
			break
		}
		l.objects[key] = &localObject{window: window, size: size, useCount: max(int(useCount), 1), done: make(chan struct{})}
		window.keys, added, l.heldBytes = append(window.keys, key), append(added, l.objects[key]), l.heldBytes+size
	}
	if len(added) > 0 {
		l.windows[window] = struct{}{}
		l.budget.AddWindow(window.blockBytes)
	}
	return added
}

// take returns a reference to a held object, after waiting for its read. It returns nil if there is none.
func (l *localWindows) take(ctx context.Context, key localKey, deadline time.Time) *buffer.Buffer {
	l.mutex.Lock()
	object := l.objects[key]
	l.mutex.Unlock()
	if object == nil || !object.waitForRead(ctx, deadline) {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.objects[key] != object {
		return nil
	}
	object.data.Retain()
	now := time.Now()
	if object.useCount--; object.useCount == 0 {
		l.budget.RecordRequest(now.Sub(object.window.usedAt), false)
		l.removeObject(key)
	}
	object.window.usedAt = now
	return object.data
}

// complete takes over the result of an object's read, which is nil after a failure.
func (l *localWindows) complete(key localKey, object *localObject, data *buffer.Buffer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch object.data = data; {
	case l.objects[key] != object:
		data.Release()
	case data == nil:
		l.removeObject(key)
	default:
		object.window.usedAt = time.Now()
	}
	close(object.done)
}

// removeObject requires the mutex.
func (l *localWindows) removeObject(key localKey) {
	object := l.objects[key]
	delete(l.objects, key)
	object.data.Release()
	l.memory.Release(object.size)
	l.heldBytes -= object.size
	window := object.window
	if window.keys = slices.DeleteFunc(window.keys, func(other localKey) bool { return other == key }); len(window.keys) == 0 {
		delete(l.windows, window)
		l.budget.RemoveWindow(window.blockBytes)
	}
}

// ExpireWindows frees the local windows of readers that have left. It must be called each second.
func (r *Reader) ExpireWindows(now time.Time) {
	l := r.localWindows
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for window := range l.windows {
		if isLoaded := l.objects[window.keys[0]].data != nil; isLoaded && now.Sub(window.usedAt) > l.budget.GetIdleTimeout() {
			for len(window.keys) > 0 {
				l.removeObject(window.keys[0])
			}
			l.budget.RecordLeave()
		}
	}
	l.budget.Adjust(l.heldBytes, l.memory.GetCapacity())
}

// planLocalWindow returns the length of a local window, or 0 if one would not exceed the nodes'
// window of nodeLength blocks, or if the reader's next requests might go to another process.
func (o *operation) planLocalWindow(selected []selection.Candidate, run selection.Run, nodeLength int) int {
	isLikelyToStay := o.sequence.HasAffinity || o.window.consecutiveCount >= affinityCount
	disk, residentCount := selection.SummarizeReports(selected)
	if o.reader.config.WindowMemory == nil || o.output == nil || 2*residentCount >= len(selected) {
		return 0
	}
	disk.WindowLimits = o.reader.localWindows.getLimits(o.read.Length)
	length := selection.ComputeWindowLength(disk, run)
	if length > 3 {
		o.reader.localWindows.recordShortage(length > 3*nodeLength)
	}
	if length <= nodeLength || !isLikelyToStay && length <= 3*nodeLength {
		return 0
	}
	return length
}

func (l *localWindows) recordShortage(isShort bool) {
	if score := l.shortageScore.Load(); isShort {
		l.shortageScore.Store(min(score+1, maxShortageScore))
	} else {
		l.shortageScore.Store(max(score-1, 0))
	}
}

// NeedsAffinity reports whether windows are mostly local, so that one process should make all reads of a stream.
func (r *Reader) NeedsAffinity() bool {
	return r.localWindows.shortageScore.Load() > maxShortageScore/2
}

func (o *operation) getLocalKey() localKey {
	return localKey{o.placement.Version, o.sequence.ReaderID, o.objectIndex}
}

// requestLocalWindow requests the rest of the window from the selected copies, whose nodes answer
// all of it from the operation that the primary requests have started.
func (o *operation) requestLocalWindow(selected []selection.Candidate, hedgeDelay time.Duration) {
	for position, object := range o.localObjects {
		priority, lead := o.priority, time.Duration(position+1)*o.sequence.ObjectDuration
		if priority.Work, priority.Sequence.End = nil, 0; !priority.Deadline.IsZero() {
			priority.Deadline = priority.Deadline.Add(lead)
		}
		next, _ := o.reader.startBlockOperation(o.placement, o.layout, o.objectIndex+position+1, priority) // The index is valid.
		next.read.ReaderID, next.output = o.sequence.ReaderID, buffer.Get(video.DataFragments*next.getFragmentSize())
		next.startAttempts(selected, false, o.reader.metrics.primaries, next.startedAt)
		next.hedgeAt = next.startedAt.Add(hedgeDelay + lead/2)
		next.timer.Reset(maxCheckInterval)
		go next.receiveLocalObject(object)
	}
}

func (o *operation) receiveLocalObject(object *localObject) {
	ctx, cancel := context.WithTimeout(context.Background(), max(o.readPriority.Slack, 0)+prefetchTimeout)
	defer cancel()
	defer o.finish()
	data, _ := o.receiveObject(ctx, o.layout.Manifest.Objects[o.objectIndex]) // The reader's own read reports a lasting error.
	o.reader.localWindows.complete(o.getLocalKey(), object, data)
}
