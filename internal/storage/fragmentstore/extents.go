package fragmentstore

import (
	"math"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/arena"
)

// A copy that outgrows its allocation doubles it, by at most maxAllocationStep.
const maxAllocationStep = 128 << 20

// allocateThrough allocates space ahead of a write that ends at end. The periodic writeback would
// otherwise interleave the extents of concurrent copies.
func (w *Writer) allocateThrough(end int64) {
	allocated := w.allocatedBytes.Load()
	if end <= allocated || w.allocation != nil || max(end, w.expectedBytes) <= writebackBytes {
		return
	}
	target := w.expectedBytes + MaxHeaderSize
	if end > target {
		target = end + min(end, maxAllocationStep)
	}
	_ = w.disk.shrinkArena(w.ctx, 2*(target-allocated)+1) // After a failure the copy only gets no allocation.
	// A nearly full disk gets no allocation, because the copy may be smaller than expected.
	if 2*(target-allocated) < w.disk.freeBytes.Load() && w.allocatedBytes.CompareAndSwap(allocated, target) {
		w.disk.freeBytes.Add(allocated - target)
		_ = w.callDisk(func() error {
			_ = unix.Fallocate(w.file.GetDescriptor(), unix.FALLOC_FL_KEEP_SIZE, allocated, target-allocated) // It is only advice.
			return nil
		})
	}
}

// syncFile frees the space that was allocated beyond the copy's end, and makes the content durable.
func (w *Writer) syncFile() error {
	if size := w.header.getFileSize(); w.allocatedBytes.Load() > size {
		_ = unix.Ftruncate(w.file.GetDescriptor(), size) // A failure only wastes space.
	}
	writeManifestLocator(w.file, &w.header)
	if err := w.applyModificationTime(); err != nil {
		return err
	}
	return w.file.Sync()
}

// readAddress returns the address of the file's first extent, or 1 if the file system does not tell.
// The addresses from 2 up divide the totalBytes of the file system evenly.
func readAddress(file File, totalBytes int64) uint16 {
	physical, found := arena.ReadAddress(file.GetDescriptor())
	if placed, isInArena := file.(*arenaFile); isInArena {
		physical, found = placed.allocation.Address, true
	}
	if !found || totalBytes == 0 {
		return 1
	}
	return uint16(min(2+math.MaxUint16*float64(physical)/float64(totalBytes), math.MaxUint16))
}

// learnAddress records the address of an open copy, unless it is known.
func (s *Store) learnAddress(key video.CopyKey, file File) {
	diskIndex, address, _ := s.LocateAddress(key)
	if address != 0 {
		return
	}
	address = readAddress(file, s.disks[diskIndex].totalBytes.Load())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if bucket, position, found := s.index.search(packKey(key)); found {
		(*bucket)[position].address = address
	}
}

// LocateAddress is Locate with the copy's position on its disk, which is 0 until it has been opened.
func (s *Store) LocateAddress(key video.CopyKey) (diskIndex int, address uint16, found bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	bucket, position, found := s.index.search(packKey(key))
	if !found {
		return 0, 0, false
	}
	return int((*bucket)[position].entry.diskIndex), (*bucket)[position].address, true
}
