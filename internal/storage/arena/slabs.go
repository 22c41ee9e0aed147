package arena

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"unsafe"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

const (
	temporarySuffix = ".tmp"
	// A slab has 1/slabDivisor of the disk. A write locks its slab, so it delays few reads.
	// On a small disk it has a quarter, up to minSlabBytes, because a replica must fit into one.
	slabDivisor, minSlabBytes = 64, 1 << 30
	// The arena takes at most 1/arenaDivisor of the disk, and leaves 1/spareDivisor of it free.
	arenaDivisor, spareDivisor = 2, 20
	// fiemapRequest is FS_IOC_FIEMAP of linux/fs.h, and fiemapSync is FIEMAP_FLAG_SYNC.
	fiemapRequest, fiemapSync = 0xc020660b, 1
)

// fiemap is struct fiemap of linux/fiemap.h.
type fiemap struct {
	start, length                      uint64
	flags, mappedCount, extentCount, _ uint32
	extents                            [128]struct {
		logical, physical, length int64
		_                         [4]uint64
	}
}

// ReadAddress returns the physical offset of a file's first byte, or false if the file system does not tell.
func ReadAddress(descriptor int) (address int64, found bool) {
	request := fiemap{length: 1, extentCount: 1}
	err := request.send(descriptor)
	return request.extents[0].physical, err == nil && request.mappedCount > 0
}

func (f *fiemap) send(descriptor int) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(descriptor), fiemapRequest, uintptr(unsafe.Pointer(f))); errno != 0 {
		return errno
	}
	return nil
}

// appendExtents appends the aligned part of each contiguous range of the slab at path.
func appendExtents(extents []Extent, path string, slab int, monitor Monitor) ([]Extent, error) {
	end := monitor()
	defer func() { end() }()
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var merged []Extent
	for request := (fiemap{mappedCount: 1}); request.mappedCount > 0; {
		end()
		end = monitor()
		request.length, request.flags, request.extentCount = math.MaxInt64, fiemapSync, uint32(len(request.extents))
		if err := request.send(int(file.Fd())); err != nil {
			return nil, &fs.PathError{Op: "fiemap", Path: path, Err: err}
		}
		for _, mapped := range request.extents[:request.mappedCount] {
			next := Extent{Slab: slab, Offset: mapped.logical, Length: mapped.length, Address: mapped.physical}
			if last := len(merged) - 1; last >= 0 && merged[last].IsFollowedBy(next) {
				merged[last].Length += next.Length
			} else {
				merged = append(merged, next)
			}
			request.start = uint64(next.Offset + next.Length)
		}
	}
	for _, extent := range merged {
		if skipped := AlignLength(extent.Offset) - extent.Offset; extent.Length-skipped >= Alignment {
			extents = append(extents, extent.slice(skipped, (extent.Length-skipped)/Alignment*Alignment))
		}
	}
	return extents, nil
}

// punchHoles durably frees extents. A slab that is missing has no space left to free.
func punchHoles(extents []Extent, getPath func(slab int) string, monitor Monitor) (err error) {
	slices.SortFunc(extents, compareOffsets)
	for len(extents) > 0 && err == nil {
		count := 1
		for count < len(extents) && extents[count].Slab == extents[0].Slab {
			count++
		}
		err, extents = punchSlab(getPath(extents[0].Slab), extents[:count], monitor), extents[count:]
	}
	return err
}

func punchSlab(path string, extents []Extent, monitor Monitor) error {
	end := monitor()
	defer func() { end() }()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for _, extent := range extents {
		if err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, extent.Offset, extent.Length); err != nil {
			return &fs.PathError{Op: "punch a hole in", Path: path, Err: err}
		}
		end()
		end = monitor()
	}
	return file.Sync()
}

// Reserve adds the outermost free space of the file system to the arena in directory, unless that gains little. To
// find that space it briefly allocates all that is free, so nothing else may write to the file system meanwhile.
func Reserve(directory string, monitor Monitor) (addedBytes int64, err error) {
	end := monitor()
	err = os.MkdirAll(directory, 0o700)
	end()
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	if err = cmp.Or(err, lock.Lock()); err != nil {
		return 0, err
	}
	defer lock.Close()
	existing, err := listSlabExtents(directory, true, monitor)
	end = monitor()
	totalBytes, freeBytes, spaceErr := getSpace(directory)
	end()
	limit := min(totalBytes/arenaDivisor-sumLengths(existing), freeBytes-totalBytes/spareDivisor)
	if err = errors.Join(err, spaceErr); err != nil || limit < totalBytes/spareDivisor {
		return 0, err
	}
	// The numbers are random, so that what remains of a deleted arena does not match a new one.
	firstSlab := rand.IntN(math.MaxInt32 - 2*slabDivisor)
	getTemporaryPath := func(slab int) string { return getSlabPath(directory, slab) + temporarySuffix }
	var extents []Extent
	endSlab := firstSlab
	defer func() {
		for slab := firstSlab; slab < endSlab; slab++ {
			end := monitor()
			_ = os.Remove(getTemporaryPath(slab)) // Most have been renamed, and the next call tries again.
			end()
		}
	}()
	for isFull := false; !isFull && err == nil; endSlab++ {
		if isFull, err = allocateSlab(directory, getTemporaryPath(endSlab), monitor); err == nil {
			extents, err = appendExtents(extents, getTemporaryPath(endSlab), endSlab, monitor)
		}
	}
	if err != nil {
		return 0, err
	}
	slices.SortFunc(extents, compareAddresses)
	kept, surplus := splitInnermost(extents, AlignLength(sumLengths(extents)-limit))
	isKept := map[int]bool{}
	for _, extent := range kept {
		isKept[extent.Slab] = true
	}
	// A slab gets its name only without the surplus, so an interruption never leaves the disk full.
	// The other slabs are punched too, because XFS frees a removed file only after a delay.
	err = punchHoles(surplus, getTemporaryPath, monitor)
	for slab := range isKept {
		if err == nil {
			end := monitor()
			err = os.Rename(getTemporaryPath(slab), getSlabPath(directory, slab))
			end()
		}
	}
	return sumLengths(kept), err
}

// allocateSlab creates a file at path that takes a slab's share of the file system of directory, or the rest.
func allocateSlab(directory, path string, monitor Monitor) (isFull bool, err error) {
	defer monitor()()
	totalBytes, freeBytes, err := getSpace(directory)
	if err != nil {
		return false, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return false, err
	}
	defer file.Close()
	// The extent trees need a few blocks, also to punch the holes.
	const metadataDivisor = 2000
	slabBytes := max(totalBytes/slabDivisor, min(totalBytes/4, minSlabBytes))
	length := min(slabBytes, freeBytes-totalBytes/metadataDivisor) / Alignment * Alignment
	if length > 0 {
		err = unix.Fallocate(int(file.Fd()), 0, 0, length)
	}
	if err != nil && !errors.Is(err, unix.ENOSPC) {
		return false, fmt.Errorf("allocate %d bytes for %s: %w", length, path, err)
	}
	return err != nil || length <= slabBytes-Alignment, nil
}

func getSpace(path string) (totalBytes, freeBytes int64, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(path, &status); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return int64(status.Blocks) * status.Bsize, int64(status.Bavail) * status.Bsize, nil
}
