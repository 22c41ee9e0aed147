// Package arena keeps read replicas on a hard disk's outer cylinders, which are its lowest block addresses.
// No file system lets a program choose an address, so the arena preallocates that space in a few large
// files, the slabs, and allocates extents within them (journal/zoned-disks.md).
//
// The arena stores no state of its own. The file system knows which ranges the slabs have, and the caller
// knows which extents are in use.
package arena

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Alignment divides the offset and the length of every extent, so that no two share a page.
const Alignment = 4096

// An allocation may have a further piece for each minPieceBytes. Each costs a sequential reader one positioning.
const minPieceBytes = 16 << 20

// Extent is a range of a slab that is contiguous on the disk.
type Extent struct {
	Slab           int
	Offset, Length int64
	// Address is the physical offset in the file system.
	Address int64
}

func (e Extent) getEnd() int64 { return e.Address + e.Length }

// IsFollowedBy reports whether next continues e in the slab and on the disk.
func (e Extent) IsFollowedBy(next Extent) bool {
	return e.Slab == next.Slab && e.Offset+e.Length == next.Offset && e.getEnd() == next.Address
}

func (e Extent) slice(start, length int64) Extent {
	return Extent{Slab: e.Slab, Offset: e.Offset + start, Length: length, Address: e.Address + start}
}

func compareAddresses(a, b Extent) int { return cmp.Compare(a.Address, b.Address) }

func compareOffsets(a, b Extent) int {
	return cmp.Or(cmp.Compare(a.Slab, b.Slab), cmp.Compare(a.Offset, b.Offset))
}

// AlignLength returns the length of the extent that holds byteCount bytes.
func AlignLength(byteCount int64) int64 { return (byteCount + Alignment - 1) / Alignment * Alignment }

// Monitor is told of each file system call that can block, and of its end.
type Monitor func() (end func())

// Arena is safe for concurrent use. It holds no lock during I/O.
type Arena struct {
	directory             string
	monitor               Monitor
	totalBytes, freeBytes atomic.Int64

	mutex sync.Mutex
	free  []Extent // by address; no two can be merged
}

// Allocation is a range of a slab in use. It becomes free with its last reference, so no reader sees it reused.
type Allocation struct {
	// Extent has the Address of the first piece.
	Extent
	// pieces are the parts of the range that are contiguous on the disk.
	pieces     []Extent
	arena      *Arena
	references atomic.Int32
}

// Load returns the arena of the slabs in directory, which need not exist. allocations[i] is the range used[i], of
// which Address is ignored. It is nil if the slabs lack a part of that range, or if it overlaps another.
func Load(directory string, used []Extent, monitor Monitor) (loaded *Arena, allocations []*Allocation, err error) {
	extents, err := listSlabExtents(directory, false, monitor)
	if err != nil {
		return nil, nil, err
	}
	loaded, allocations = &Arena{directory: directory, monitor: monitor}, make([]*Allocation, len(used))
	indexes := make([]int, len(used))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return compareOffsets(used[a], used[b]) })
	slices.SortFunc(extents, compareOffsets)
	loaded.totalBytes.Store(sumLengths(extents))
	for _, index := range indexes {
		next := used[index]
		for len(extents) > 0 && compareOffsets(extents[0].slice(extents[0].Length, 0), next) <= 0 {
			loaded.free, extents = append(loaded.free, extents[0]), extents[1:]
		}
		if len(extents) == 0 || compareOffsets(extents[0], next) > 0 {
			continue
		}
		skipped := next.Offset - extents[0].Offset
		if pieces := listPieces(extents, skipped+next.Length, len(extents)); pieces != nil {
			last := len(pieces) - 1
			extents[last] = extents[last].slice(pieces[last].Length, extents[last].Length-pieces[last].Length)
			loaded.free, extents = append(loaded.free, pieces[0].slice(0, skipped)), extents[last:]
			pieces[0] = pieces[0].slice(skipped, pieces[0].Length-skipped)
			allocations[index] = loaded.newAllocation(pieces)
		}
	}
	loaded.free = append(loaded.free, extents...)
	loaded.free = slices.DeleteFunc(loaded.free, func(extent Extent) bool { return extent.Length == 0 })
	slices.SortFunc(loaded.free, compareAddresses)
	loaded.freeBytes.Store(sumLengths(loaded.free))
	return loaded, allocations, nil
}

// listPieces returns the first length bytes of extents, which are sorted by offset. It returns nil unless
// those are consecutive in one slab, and take at most maxCount extents.
func listPieces(extents []Extent, length int64, maxCount int) []Extent {
	for index, next := range extents[:min(len(extents), maxCount)] {
		if index > 0 && compareOffsets(extents[index-1].slice(extents[index-1].Length, 0), next) != 0 {
			break
		}
		if length <= next.Length {
			return append(slices.Clone(extents[:index]), next.slice(0, length))
		}
		length -= next.Length
	}
	return nil
}

func sumLengths(extents []Extent) (byteCount int64) {
	for _, extent := range extents {
		byteCount += extent.Length
	}
	return byteCount
}

func getSlabPath(directory string, slab int) string {
	return filepath.Join(directory, strconv.Itoa(slab))
}

// GetTotalBytes returns the size of the arena.
func (a *Arena) GetTotalBytes() int64 { return a.totalBytes.Load() }

// GetFreeBytes returns the space that Allocate and Shrink can take.
func (a *Arena) GetFreeBytes() int64 { return a.freeBytes.Load() }

// ListFree returns the free extents by address.
func (a *Arena) ListFree() []Extent {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.free)
}

func (a *Arena) newAllocation(pieces []Extent) *Allocation {
	allocation := &Allocation{Extent: pieces[0].slice(0, sumLengths(pieces)), pieces: pieces, arena: a}
	allocation.Retain()
	return allocation
}

// Allocate returns a free range of byteCount bytes that begins at minAddress or later, or nil.
// It is the outermost of those with the fewest pieces.
func (a *Arena) Allocate(byteCount, minAddress int64) *Allocation {
	length := AlignLength(byteCount)
	if length <= 0 {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pieces := a.findFreePieces(length, minAddress)
	if pieces == nil {
		return nil
	}
	for _, piece := range pieces {
		index, _ := slices.BinarySearchFunc(a.free, piece, compareAddresses)
		if a.free[index] = a.free[index].slice(piece.Length, a.free[index].Length-piece.Length); a.free[index].Length == 0 {
			a.free = slices.Delete(a.free, index, index+1)
		}
	}
	a.freeBytes.Add(-length)
	return a.newAllocation(pieces)
}

// findFreePieces requires the mutex. A long video needs several pieces, because ext4 interrupts its free space about every 2 GB.
func (a *Arena) findFreePieces(length, minAddress int64) (best []Extent) {
	if index := slices.IndexFunc(a.free, func(extent Extent) bool { return extent.Length >= length && extent.Address >= minAddress }); index >= 0 {
		return []Extent{a.free[index].slice(0, length)}
	}
	maxCount := int(1 + length/minPieceBytes)
	if maxCount == 1 || length > a.GetFreeBytes() {
		return nil
	}
	byOffset := slices.SortedFunc(slices.Values(a.free), compareOffsets)
	for index, first := range byOffset {
		if first.Address < minAddress {
			continue
		}
		if pieces := listPieces(byOffset[index:], length, maxCount); pieces != nil && (best == nil || len(pieces) < len(best) || first.Address < best[0].Address) {
			best, maxCount = pieces, len(pieces)
		}
	}
	return best
}

func (a *Arena) addFree(added Extent) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.freeBytes.Add(added.Length)
	end := sort.Search(len(a.free), func(index int) bool { return a.free[index].Address > added.Address })
	first := end
	if end < len(a.free) && added.IsFollowedBy(a.free[end]) {
		added.Length, end = added.Length+a.free[end].Length, end+1
	}
	if first > 0 && a.free[first-1].IsFollowedBy(added) {
		first--
		added = a.free[first].slice(0, a.free[first].Length+added.Length)
	}
	a.free = slices.Replace(a.free, first, end, added)
}

// Shrink gives the innermost byteCount free bytes back to the file system, or all that are free.
func (a *Arena) Shrink(byteCount int64) error {
	a.mutex.Lock()
	var taken []Extent
	a.free, taken = splitInnermost(a.free, AlignLength(byteCount))
	a.freeBytes.Add(-sumLengths(taken))
	a.mutex.Unlock()
	err := punchHoles(taken, func(slab int) string { return getSlabPath(a.directory, slab) }, a.monitor)
	if err == nil {
		a.totalBytes.Add(-sumLengths(taken))
	} else {
		for _, extent := range taken {
			a.addFree(extent) // A later call tries again. Writing to a hole is harmless.
		}
	}
	return err
}

// splitInnermost divides extents, which are sorted by address, before their last byteCount bytes.
func splitInnermost(extents []Extent, byteCount int64) (outer, inner []Extent) {
	for byteCount > 0 && len(extents) > 0 {
		last := &extents[len(extents)-1]
		length := min(last.Length, byteCount)
		inner, byteCount = append(inner, last.slice(last.Length-length, length)), byteCount-length
		if last.Length -= length; last.Length == 0 {
			extents = extents[:len(extents)-1]
		}
	}
	return extents, inner
}

// GetPath returns the path of the slab.
func (a *Allocation) GetPath() string { return getSlabPath(a.arena.directory, a.Slab) }

// Retain adds a reference.
func (a *Allocation) Retain() { a.references.Add(1) }

// Release drops a reference. The allocation may be nil.
func (a *Allocation) Release() {
	if a != nil && a.references.Add(-1) == 0 {
		for _, piece := range a.pieces {
			a.arena.addFree(piece)
		}
	}
}

// listSlabExtents returns the ranges that the slabs have on the disk. removesTemporary frees what an interrupted Reserve left.
func listSlabExtents(directory string, removesTemporary bool, monitor Monitor) (extents []Extent, err error) {
	end := monitor()
	entries, err := os.ReadDir(directory)
	if end(); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if slab, parseErr := strconv.Atoi(entry.Name()); parseErr == nil && err == nil {
			extents, err = appendOrDiscardSlab(extents, path, slab, monitor)
		} else if removesTemporary && filepath.Ext(path) == temporarySuffix {
			end := monitor()
			_ = os.Truncate(path, 0) // It only frees the space sooner, and fails for a file of another user.
			err = errors.Join(err, os.Remove(path))
			end()
		}
	}
	return extents, err
}

// appendOrDiscardSlab removes a slab that is unreadable, whose space could otherwise be neither used nor given back.
// It fails only for a shortage in the process.
func appendOrDiscardSlab(extents []Extent, path string, slab int, monitor Monitor) ([]Extent, error) {
	appended, err := appendExtents(extents, path, slab, monitor)
	if err == nil || errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		return appended, err
	}
	defer monitor()()
	_ = os.Remove(path) // The next load tries again.
	return extents, nil
}
