package readahead

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/platform/buffer"
	"github.com/sovira/vodstore/internal/storage/diskqueue"
	"github.com/sovira/vodstore/internal/storage/rangecache"
)

// A window is kept for a paused viewer for maxIdleTime while its memory is not needed, and for
// minIdleTime if only the cache needs it.
const minIdleTime, maxIdleTime = 20 * time.Second, 2 * time.Minute

// block is shared by the windows that claim it. It is absent if it has neither data nor load.
type block struct {
	offset     int64
	length     int
	data       *buffer.Buffer
	load       *load
	claimCount int
	// exceedsCapacity marks a block that is read only for the requests that wait for it.
	exceedsCapacity bool
}

type claim struct {
	block *block
	// useCount is the number of times that the reader will still request the block.
	useCount int
}

func (c claim) isHeld() bool { return c.useCount > 0 && (c.block.data != nil || c.block.load != nil) }

// window is one reader's claims on consecutive blocks.
type window struct {
	key      video.CopyKey
	readerID uint32
	claims   []claim
	// firstOffset and lastOffset are those of the claims' blocks. They spare findWindow a search of each window.
	firstOffset, lastOffset int64
	claimCount              int // of claims with a useCount above 0
	useCount                int // of a new claim
	blockBytes              int // the mean
	usedAt                  time.Time
	// isPaced marks the window of a player. Only such windows enter the budget.
	isPaced bool
	// The window is in memory.active or memory.idle until it is removed.
	list    *list.List
	element *list.Element
}

func (w *window) findClaim(offset int64) (index int, found bool) {
	return slices.BinarySearchFunc(w.claims, offset, func(candidate claim, offset int64) int { return cmp.Compare(candidate.block.offset, offset) })
}

// countBlocks returns the number of consecutive held blocks from index on.
func (w *window) countBlocks(index int) (count int) {
	for index+count < len(w.claims) && w.claims[index+count].isHeld() {
		count++
	}
	return count
}

func (w *window) listBlocks(index, maxCount int) []*block {
	blocks := make([]*block, min(w.countBlocks(index), maxCount))
	for position := range blocks {
		blocks[position] = w.claims[index+position].block
	}
	return blocks
}

// memory holds the windows of a node. Reader.mutex guards it.
type memory struct {
	capacityBytes, heldBytes int64
	windows                  map[video.CopyKey][]*window
	// The lists are ordered by usedAt. The reader of an idle window has probably left.
	active, idle   list.List
	budget         *selection.WindowBudget
	truncatedCount uint64
	cache          *rangecache.Memory
}

// findWindow returns the reader's own window with the requested block, or else the one that holds
// the most blocks after it. A request does not wait for an operation of another class.
func (m *memory) findWindow(request *Request) (best *window, bestIndex int) {
	for _, candidate := range m.windows[request.Key] {
		if request.Offset < candidate.firstOffset || request.Offset > candidate.lastOffset {
			continue
		}
		index, found := candidate.findClaim(request.Offset)
		if !found || !candidate.claims[index].isHeld() {
			continue
		}
		switch held := candidate.claims[index].block; {
		case held.length != request.Length, held.load != nil && held.load.operation.Class != request.Class:
		case candidate.readerID == request.ReaderID:
			return candidate, index
		case best == nil || len(candidate.claims)-index > len(best.claims)-bestIndex:
			best, bestIndex = candidate, index
		}
	}
	return best, bestIndex
}

func (m *memory) addWindow(request *Request, blocks []*block, now time.Time) *window {
	added := &window{key: request.Key, readerID: request.ReaderID, claims: make([]claim, len(blocks)), claimCount: len(blocks), usedAt: now}
	added.firstOffset, added.lastOffset = blocks[0].offset, blocks[len(blocks)-1].offset
	added.useCount = max(int(request.UseCount), 1)
	added.isPaced = request.Class == diskqueue.Foreground && len(blocks) > 1
	for index, claimed := range blocks {
		added.claims[index] = claim{block: claimed, useCount: added.useCount}
		added.blockBytes += claimed.length / len(blocks)
		claimed.claimCount++
	}
	if added.isPaced {
		// The first block stays until the second is requested, for a player that gives up waiting for
		// another node and repeats its request.
		added.claims[0].useCount++
	}
	m.windows[request.Key] = append(m.windows[request.Key], added)
	m.moveWindow(added, &m.active)
	return added
}

// moveWindow makes a window the newest of destination, or takes it off both lists if that is nil.
func (m *memory) moveWindow(moved *window, destination *list.List) {
	if moved.list == destination {
		destination.MoveToBack(moved.element)
		return
	}
	if moved.list != nil {
		moved.list.Remove(moved.element)
	}
	switch {
	case !moved.isPaced:
	case moved.list == &m.active:
		m.budget.RemoveWindow(moved.blockBytes)
	case destination == &m.active:
		m.budget.AddWindow(moved.blockBytes)
	}
	if moved.list = destination; destination != nil {
		moved.element = destination.PushBack(moved)
	}
}

// consumeBlock notes that the reader of a window has received a block.
func (m *memory) consumeBlock(used *window, consumed *block, now time.Time) {
	index, _ := used.findClaim(consumed.offset)
	if used.claims[index].useCount == 0 {
		return
	}
	if used.isPaced && used.claims[index].useCount >= used.useCount {
		if m.budget.RecordRequest(now.Sub(used.usedAt)); used.list == &m.idle {
			m.budget.RecordReturn(used.claimCount)
		}
		if index == 1 {
			m.useClaim(used, 0)
		}
	}
	if isKeptForRetry := used.isPaced && index == 0 && used.claims[0].useCount == 1 && used.claims[1].useCount == used.useCount; !isKeptForRetry {
		m.useClaim(used, index)
	}
	if used.usedAt = now; used.claimCount == 0 {
		m.removeWindow(used)
		return
	}
	if used.isPaced && used.claims[len(used.claims)-1].useCount == 0 {
		// The reader has reached the end, and has read the other blocks elsewhere, as during a pause of this
		// node. Counting it as a reader that has left would shorten all new windows.
		m.moveWindow(used, nil)
		used.isPaced = false
	}
	m.moveWindow(used, &m.active)
}

func (m *memory) useClaim(owner *window, index int) {
	if owner.claims[index].useCount == 1 {
		m.releaseClaim(owner, index)
	} else if owner.claims[index].useCount > 1 {
		owner.claims[index].useCount--
	}
}

func (m *memory) releaseClaim(owner *window, index int) {
	released := &owner.claims[index]
	released.useCount, owner.claimCount = 0, owner.claimCount-1
	if released.block.claimCount--; released.block.claimCount == 0 {
		m.releaseData(released.block)
	}
}

func (m *memory) releaseData(released *block) {
	if released.data != nil {
		released.data.Release()
		released.data, m.heldBytes = nil, m.heldBytes-int64(released.length)
	}
}

func (m *memory) removeWindow(removed *window) {
	if removed.list == nil {
		return
	}
	for index := range removed.claims {
		if removed.claims[index].useCount > 0 {
			m.releaseClaim(removed, index)
		}
	}
	m.moveWindow(removed, nil)
	m.windows[removed.key] = slices.DeleteFunc(m.windows[removed.key], func(other *window) bool { return other == removed })
	if len(m.windows[removed.key]) == 0 {
		delete(m.windows, removed.key)
	}
}

// freeBytes evicts idle windows until byteCount more bytes fit, and reports whether they do.
func (m *memory) freeBytes(byteCount int) bool {
	for m.heldBytes+int64(byteCount) > m.capacityBytes {
		if m.idle.Len() == 0 {
			return false
		}
		m.removeWindow(getOldestWindow(&m.idle))
	}
	return true
}

// limitCache gives the cache the memory that the windows do not need.
func (m *memory) limitCache(now time.Time) {
	for m.idle.Len() > 0 && now.Sub(getOldestWindow(&m.idle).usedAt) > minIdleTime && m.heldBytes+m.cache.GetUsedBytes() > m.capacityBytes {
		m.removeWindow(getOldestWindow(&m.idle))
	}
	m.cache.SetLimit(m.capacityBytes - m.heldBytes)
}

func getOldestWindow(windows *list.List) *window { return windows.Front().Value.(*window) }

func (m *memory) expireWindows(now time.Time) {
	for m.active.Len() > 0 && now.Sub(getOldestWindow(&m.active).usedAt) > m.budget.GetIdleTimeout() {
		if getOldestWindow(&m.active).isPaced {
			m.budget.RecordLeave(getOldestWindow(&m.active).claimCount)
		}
		m.moveWindow(getOldestWindow(&m.active), &m.idle)
	}
	for m.idle.Len() > 0 && now.Sub(getOldestWindow(&m.idle).usedAt) > maxIdleTime {
		m.removeWindow(getOldestWindow(&m.idle))
	}
	activeBytes := m.heldBytes
	for element := m.idle.Front(); element != nil; element = element.Next() {
		for _, idle := range element.Value.(*window).claims {
			if idle.useCount > 0 && idle.block.data != nil {
				activeBytes -= int64(idle.block.length / idle.block.claimCount)
			}
		}
	}
	m.budget.Adjust(activeBytes, m.capacityBytes)
}
