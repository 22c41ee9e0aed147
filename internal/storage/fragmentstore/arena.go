package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/arena"
)

// A read replica in the arena has an empty file among the copies, its entry. The entry's name is that of an
// ordinary copy with the suffix "@SLAB-OFFSET", so one listing of the directory indexes both kinds.
const (
	arenaDirectoryName = "arena"
	entrySeparator     = "@"
	// The arena shrinks until 1/unreservedDivisor of the disk is free outside it, so that no write has to wait for that.
	unreservedDivisor = 50
	// One sync of a reservation may write the block bitmaps of the whole disk.
	hungReserveTimeout = 5 * time.Minute
)

// diskArena is the arena of one disk, which may have no space. Each allocation in replicas holds one reference.
type diskArena struct {
	*arena.Arena
	// hasFailed means that the arena could not be loaded, which a later probe tries again.
	hasFailed bool

	mutex    sync.Mutex
	replicas map[packedKey]*arena.Allocation
	// readBytes has the recent reads of the disk's replicas, also of those outside the arena.
	readBytes map[packedKey]float64
}

func newEmptyArena() *diskArena {
	return &diskArena{Arena: &arena.Arena{}, replicas: map[packedKey]*arena.Allocation{}, readBytes: map[packedKey]float64{}}
}

func formatEntrySuffix(allocation *arena.Allocation) string {
	if allocation == nil {
		return ""
	}
	return fmt.Sprintf("%s%d-%d", entrySeparator, allocation.Slab, allocation.Offset)
}

// parseEntryName returns an extent without an address.
func parseEntryName(name string) (key video.CopyKey, size int64, extent arena.Extent, valid bool) {
	base, suffix, isEntry := strings.Cut(name, entrySeparator)
	if !isEntry {
		return key, 0, extent, false
	}
	key, size, valid = parseFileName(base)
	_, err := fmt.Sscanf(suffix, "%d-%d", &extent.Slab, &extent.Offset)
	extent.Length = arena.AlignLength(size)
	return key, size, extent, valid && err == nil && name == base+formatEntrySuffix(&arena.Allocation{Extent: extent})
}

// parseCopyName accepts the name of an ordinary copy, and the current entry of a replica in the arena.
func (d *disk) parseCopyName(name string) (key video.CopyKey, size int64, valid bool) {
	if key, size, _, valid = parseEntryName(name); valid {
		return key, size, filepath.Base(d.getPath(key, size)) == name
	}
	return parseFileName(name)
}

// retainAllocation returns nil unless key is in the arena. The caller must release the result.
func (a *diskArena) retainAllocation(key video.CopyKey) *arena.Allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	allocation := a.replicas[packKey(key)]
	if allocation != nil {
		allocation.Retain()
	}
	return allocation
}

// setAllocation records where key is. allocation is nil for an ordinary file.
func (a *diskArena) setAllocation(key video.CopyKey, allocation *arena.Allocation) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.replicas[packKey(key)].Release()
	if delete(a.replicas, packKey(key)); allocation != nil {
		allocation.Retain()
		a.replicas[packKey(key)] = allocation
	}
}

// releaseEntry frees the extent of the file name, if that was a current entry. A power loss may bring the entry
// back after its extent has been overwritten. No record references it then, and its header names another copy.
func (d *disk) releaseEntry(name string) {
	if key, _, isCurrent := d.parseCopyName(name); isCurrent && strings.Contains(name, entrySeparator) {
		d.arena.Load().setAllocation(key, nil)
	}
}

// openFile opens the copy key for reading.
func (d *disk) openFile(key video.CopyKey, size int64) (File, error) {
	allocation := d.arena.Load().retainAllocation(key)
	path := d.formatPath(key, size, allocation)
	file, err := d.store.config.FileSystem.Open(path)
	if allocation == nil {
		return file, err
	}
	if err == nil {
		_ = file.Close() // Nothing was written.
		file, err = openArenaFile(d.store.config.FileSystem.Open, allocation, path, size)
	} else {
		allocation.Release()
	}
	if errors.Is(err, fs.ErrNotExist) { // Another program has removed the entry or the slab.
		_ = d.recordFailure(d.removeFile(path))
	}
	return file, err
}

func (d *disk) monitorArenaCalls(timeout time.Duration) arena.Monitor {
	return func() (end func()) {
		slot := d.calls.begin(filepath.Join(d.root, arenaDirectoryName), 0, timeout)
		return func() { d.calls.end(slot) }
	}
}

// ErrNoArena means that a data directory keeps its read replicas in ordinary files.
var ErrNoArena = errors.New("no outer cylinders are reserved for read replicas")

// ReserveArena gives the arena of a data directory the outermost free space, and returns how much that added.
// Nothing may write to the disk meanwhile. On a new ext4 file system of 16 TB it takes minutes.
func ReserveArena(root string) (addedBytes int64, err error) {
	lock, err := OSFileSystem{}.LockDirectory(root)
	if err != nil {
		return 0, err
	}
	defer lock.Close()
	ignoreCall := func() (end func()) { return func() {} }
	if addedBytes, err = reserveArena(root, ignoreCall, ignoreCall); err != nil {
		return 0, err
	}
	return addedBytes, filepath.WalkDir(filepath.Join(root, arenaDirectoryName), func(path string, _ fs.DirEntry, err error) error {
		return cmp.Or(err, copyOwner(root, path))
	})
}

func reserveArena(root string, monitorRead, monitorWrite arena.Monitor) (addedBytes int64, err error) {
	end := monitorRead()
	err = checkArenaSuitable(root)
	if end(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNoArena, err)
	}
	// The directory gets its owner first, so that the node can remove what an interrupted call by root leaves.
	directory := filepath.Join(root, arenaDirectoryName)
	end = monitorWrite()
	err = cmp.Or(os.MkdirAll(directory, 0o700), copyOwner(root, directory))
	if end(); err != nil {
		return 0, err
	}
	return arena.Reserve(directory, monitorWrite)
}

func checkArenaSuitable(root string) error {
	absolute, absoluteErr := filepath.Abs(root)
	resolved, err := filepath.EvalSymlinks(absolute)
	if err = cmp.Or(absoluteErr, err); err != nil {
		return err
	}
	mountPoint, err := arena.CheckSuitable(resolved)
	if err != nil {
		return err
	}
	bindRoot, err := OSFileSystem{}.GetBindRoot(mountPoint)
	if bindRoot != "" {
		return fmt.Errorf("%s shows only the part %s of its file system", mountPoint, bindRoot)
	}
	return err
}

// reserveArena is ReserveArena for a disk that is not in service. It only logs a failure.
func (d *disk) reserveArena() {
	if !d.store.supportsArenas {
		return
	}
	logger, startedAt := d.store.config.Logger.With("directory", d.root), time.Now()
	switch addedBytes, err := reserveArena(d.root, d.monitorArenaCalls(hungReadTimeout), d.monitorArenaCalls(hungReserveTimeout)); {
	case errors.Is(err, ErrNoArena):
		logger.Info(err.Error())
	case err != nil:
		logger.Warn("cannot reserve the outer cylinders for read replicas", "error", err)
	case addedBytes > 0:
		logger.Info("reserved the outer cylinders for read replicas", "bytes", addedBytes, "seconds", time.Since(startedAt).Seconds())
	}
}

// loadArena returns the arena with the entries in names. The invalid ones have lost their extents or
// repeat a key, and the caller must remove them. The fragments do not depend on the arena, so after an error it is empty.
func (d *disk) loadArena(names []string) (loaded *diskArena, invalid []string) {
	if loaded = newEmptyArena(); !d.store.supportsArenas {
		return loaded, nil
	}
	keys, extents := make([]video.CopyKey, len(names)), make([]arena.Extent, len(names))
	for index, name := range names {
		keys[index], _, extents[index], _ = parseEntryName(name)
	}
	space, allocations, err := arena.Load(filepath.Join(d.root, arenaDirectoryName), extents, d.monitorArenaCalls(hungWriteTimeout))
	if loaded.hasFailed = err != nil; loaded.hasFailed {
		d.store.config.Logger.Warn("cannot load the read replicas on the outer cylinders", "directory", d.root, "error", err)
		return loaded, nil
	}
	loaded.Arena = space
	for index, allocation := range allocations {
		if key := packKey(keys[index]); allocation != nil && loaded.replicas[key] == nil {
			loaded.replicas[key] = allocation
		} else {
			allocation.Release()
			invalid = append(invalid, names[index])
		}
	}
	return loaded, invalid
}

// reloadArena follows a failed load, or an outage, after which another disk may be in place.
func (d *disk) reloadArena(session *diskSession) error {
	if d.failure.Load() == nil && session.ctx.Err() != nil {
		d.reserveArena()
	}
	previous := d.arena.Load()
	var names []string
	if err := d.store.config.FileSystem.ListDirectory(d.directory, func(name string) {
		if _, _, _, isEntry := parseEntryName(name); isEntry {
			names = append(names, name)
		}
	}); err != nil {
		return err
	}
	loaded, invalid := d.loadArena(names)
	if d.session.Load() != session || !d.arena.CompareAndSwap(previous, loaded) {
		return nil // Another probe has overtaken this one.
	}
	_ = d.recordFailure(d.removeNamedFiles(invalid))
	return d.measureSpace()
}

// shrinkArena moves free space from the arena to the file system, until that has minFreeBytes above its
// reserve, and as much as keeps it from fragmenting files.
func (d *disk) shrinkArena(ctx context.Context, minFreeBytes int64) error {
	current, targetBytes := d.arena.Load(), max(minFreeBytes, d.totalBytes.Load()/unreservedDivisor)
	if d.freeBytes.Load() >= targetBytes || current.GetFreeBytes() == 0 {
		return nil
	}
	if err := d.shrinkLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.shrinkLock.Release(1)
	return d.run(ctx, func() error {
		if err := d.measureSpace(); err != nil || d.freeBytes.Load() >= targetBytes {
			return err
		}
		// The extra quarter makes the steps large, and with them the free ranges.
		return errors.Join(current.Shrink(targetBytes+targetBytes/4-d.freeBytes.Load()), d.measureSpace())
	})
}

// placeInArena redirects the writes of a read replica to the outermost extent that begins at minAddress or later.
// Its temporary file becomes the entry. Without such an extent, it stays an ordinary file.
func (w *Writer) placeInArena(minAddress int64) {
	size := w.header.getHeaderSize() + w.expectedBytes
	if !w.header.Key.IsReplica() || w.expectedBytes == 0 {
		return
	}
	current := w.disk.arena.Load()
	allocation := current.Allocate(size, minAddress)
	if allocation == nil {
		return
	}
	entryPath := w.temporaryPath
	file, err := runOnDisk(context.Background(), w.disk, func() (File, error) {
		return openArenaFile(w.store.config.FileSystem.OpenForWriting, allocation, entryPath, size)
	})
	if err != nil {
		w.store.config.Logger.Warn("cannot write to the arena", "directory", w.disk.root, "error", err)
		return
	}
	_ = w.file.Close() // Nothing was written.
	w.file, w.arena, w.allocation = file, current, allocation
	w.allocatedBytes.Store(size)
}

// checkExtent fails a replica in the arena unless its extent reaches the file offset end, and is still its own.
// The arena that is loaded after an outage takes that extent as free.
func (w *Writer) checkExtent(end int64) error {
	switch {
	case w.allocation == nil:
		return nil
	case end > w.allocatedBytes.Load():
		w.cancel(fmt.Errorf("read replica %s has at least %d bytes, expected %d", w.header.Key, end, w.allocatedBytes.Load()))
	case w.arena != w.disk.arena.Load():
		w.cancel(fmt.Errorf("%w: %s had an outage during the write of %s", ErrDiskFailed, w.disk.root, w.header.Key))
	default:
		return nil
	}
	return context.Cause(w.ctx)
}
