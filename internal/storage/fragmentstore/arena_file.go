package fragmentstore

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/sovira/vodstore/internal/storage/arena"
)

// arenaFile is the File of a read replica in an arena. It holds one reference to its allocation.
type arenaFile struct {
	slab       File
	allocation *arena.Allocation
	entryPath  string
	size       int64
	slabSize   int64

	mutex sync.Mutex
	// zeroedPages has the offsets of the pages that a write has covered in part.
	zeroedPages map[int64]bool
}

// openArenaFile takes over a reference to allocation, also if it fails.
func openArenaFile(open func(path string) (File, error), allocation *arena.Allocation, entryPath string, size int64) (File, error) {
	slab, err := open(allocation.GetPath())
	if err != nil {
		allocation.Release()
		return nil, err
	}
	opened := &arenaFile{slab: slab, allocation: allocation, entryPath: entryPath, size: size}
	if opened.slabSize, err = slab.Size(); err != nil {
		_ = opened.Close() // Nothing was written.
		return nil, err
	}
	return opened, nil
}

func (f *arenaFile) contains(offset, length int64) bool {
	return offset >= 0 && length <= f.size-offset
}

func (f *arenaFile) ReadAt(destination []byte, offset int64) (int, error) {
	return io.NewSectionReader(f.slab, f.allocation.Offset, f.size).ReadAt(destination, offset)
}

func (f *arenaFile) ReadVectorAt(destinations [][]byte, offset int64) error {
	if !f.contains(offset, countBytes(destinations)) {
		return io.EOF
	}
	return f.slab.ReadVectorAt(destinations, f.allocation.Offset+offset)
}

func (f *arenaFile) ReadDirect(destinations [][]byte, offset int64) (fill func()) {
	if !f.contains(offset, countBytes(destinations)) {
		return nil
	}
	return f.slab.ReadDirect(destinations, f.allocation.Offset+offset)
}

func (f *arenaFile) ReadCached(destination []byte, offset int64) bool {
	return f.contains(offset, int64(len(destination))) && f.slab.ReadCached(destination, f.allocation.Offset+offset)
}

func (f *arenaFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.contains(offset, int64(len(data))) {
		return 0, fmt.Errorf("%w: %d bytes at offset %d exceed an extent of %d", os.ErrInvalid, len(data), offset, f.size)
	}
	if err := cmp.Or(f.zeroPartialPage(offset), f.zeroPartialPage(offset+int64(len(data)))); err != nil {
		return 0, err
	}
	return f.slab.WriteAt(data, f.allocation.Offset+offset)
}

// zeroPartialPage fills the page that offset divides, once. The kernel would otherwise read what an earlier
// replica has left there, which costs a rotation of the disk for each write.
func (f *arenaFile) zeroPartialPage(offset int64) error {
	page := offset - offset%arena.Alignment
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if page == offset || f.zeroedPages[page] {
		return nil
	} else if f.zeroedPages == nil {
		f.zeroedPages = map[int64]bool{}
	}
	f.zeroedPages[page] = true
	_, err := f.slab.WriteAt(make([]byte, arena.Alignment), f.allocation.Offset+page)
	return err
}

func (f *arenaFile) Close() error {
	defer f.allocation.Release()
	return f.slab.Close()
}

func (f *arenaFile) Sync() error          { return f.slab.Sync() }
func (f *arenaFile) Size() (int64, error) { return f.size, nil }

func (f *arenaFile) IsCurrent(int64) bool {
	if !f.slab.IsCurrent(f.slabSize) { // This call shows a hung disk to the watchdog.
		return false
	}
	_, err := os.Stat(f.entryPath)
	return err == nil
}

// GetDescriptor hides the slab, whose offsets are not those of the replica.
func (f *arenaFile) GetDescriptor() int { return -1 }

func (f *arenaFile) StartWriteback(offset, length int64) {
	f.slab.StartWriteback(f.allocation.Offset+offset, length)
}

func (f *arenaFile) Evict(offset, length int64) {
	f.slab.Evict(f.allocation.Offset+offset, cmp.Or(length, f.allocation.Length-offset))
}
