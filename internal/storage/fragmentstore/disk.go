package fragmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/storage/arena"
	"golang.org/x/sync/semaphore"
)

const (
	copiesDirectoryName = "copies"
	temporarySuffix     = ".tmp"
)

// DiskStatus describes one data directory.
type DiskStatus struct {
	Path       string
	TotalBytes int64
	// FreeBytes is the space for other copies than read replicas: what is unused above the reserve, plus ReplicaBytes.
	FreeBytes, ReplicaBytes int64
	// ArenaBytes is the space on the outer cylinders that is reserved for read replicas, used or not.
	ArenaBytes int64
	Error      error // why the disk is not writable; nil if it is
	State      api.DiskState
	// UnavailableFor is the time since the disk hung or failed.
	UnavailableFor time.Duration
	CopyCount      int
	StoredBytes    int64 // without ReplicaBytes
}

// disk is one data directory.
type disk struct {
	store      *Store
	index      int
	root       string
	directory  string // holds the copies
	lock       atomic.Pointer[io.Closer]
	totalBytes atomic.Int64
	freeBytes  atomic.Int64 // above the reserve, outside the arena; negative when the reserve is in use
	// removalBytes is the part of the reserve that the copies of WithReserve may use.
	removalBytes atomic.Int64
	// unwrittenBytes are subtracted from freeBytes, but not yet from the file system's free space.
	unwrittenBytes atomic.Int64
	failure        atomic.Pointer[error] // why writes fail

	arena                    atomic.Pointer[diskArena]
	evictionLock, shrinkLock *semaphore.Weighted
	drain                    atomic.Pointer[diskDrain] // nil unless the disk is draining
	calls                    callTracker
	session                  atomic.Pointer[diskSession]
	probeCount               atomic.Uint64
	isIndexed                atomic.Bool
	keepsIdleFiles           atomic.Bool
	hasReadFailed            atomic.Bool // since the last probe
	// known is the directory that was last claimed at root. isExchanged means that the index is that of an earlier one.
	known       atomic.Pointer[cluster.DataDirectory]
	isExchanged atomic.Bool
}

// directorySync lets concurrent commits share one sync, which covers every change counted before it began.
type directorySync struct {
	changeCount atomic.Uint64
	syncMutex   sync.Mutex
	syncedCount uint64
	// syncErr applies to the changes up to failedCount. Linux reports a write error once, so a
	// later sync that succeeds says nothing about them.
	failedCount uint64
	syncErr     error
}

// getPath returns the path of a copy's file, or of its entry if it is in the arena.
func (d *disk) getPath(key video.CopyKey, size int64) string {
	allocation := d.arena.Load().retainAllocation(key)
	defer allocation.Release()
	return d.formatPath(key, size, allocation)
}

func (d *disk) formatPath(key video.CopyKey, size int64, allocation *arena.Allocation) string {
	return filepath.Join(d.directory, formatFileName(key, size)+formatEntrySuffix(allocation))
}

// claim locks and identifies the data directory, and with Config.AutoFormat creates it. It may be repeated.
func (d *disk) claim() error {
	fileSystem, known := d.store.config.FileSystem, *d.known.Load()
	actual, err := d.checkMounted(known)
	if err != nil {
		return err
	}
	// A failed disk is unmounted for its replacement, so its mount point is kept although a later step fails.
	d.setKnown(actual)
	if err := cmp.Or(d.checkFormatted(), d.checkEncrypted()); err != nil {
		return err
	}
	if d.lock.Load() == nil {
		if err := makeDurableDirectory(fileSystem, d.root); err != nil {
			return err
		}
		lock, err := fileSystem.LockDirectory(d.root)
		if err != nil {
			return err
		}
		d.lock.Store(&lock)
	}
	// A directory that was copied to a new disk must differ from its original, which may remain below the mount point.
	needsNewID := isOnParentFileSystem(known, actual)
	identity, err := claimDirectory(fileSystem, d.root, d.store.config.Owner, d.store.GetNodeID(), needsNewID)
	if err != nil {
		return err
	}
	d.store.nodeID.CompareAndSwap(0, uint32(identity.NodeID))
	actual.ID = identity.DirectoryID
	d.setKnown(actual)
	return makeDurableDirectory(fileSystem, d.directory)
}

func (d *disk) setKnown(directory cluster.DataDirectory) {
	if directory != *d.known.Load() && d.isIndexed.Load() {
		d.isExchanged.Store(true)
	}
	d.known.Store(&directory)
}

func (d *disk) unlock() error {
	if lock := d.lock.Swap(nil); lock != nil {
		return (*lock).Close()
	}
	return nil
}

// load indexes the disk, and removes what an interrupted write left.
func (d *disk) load() error {
	store := d.store
	if d.reserveArena(); d.isIndexed.Load() {
		return nil // An earlier probe has finished meanwhile.
	}
	var leftovers, entries []string
	err := store.config.FileSystem.ListDirectory(d.directory, func(name string) {
		key, size, valid := parseFileName(name)
		if strings.HasSuffix(name, temporarySuffix) {
			leftovers = append(leftovers, name)
		} else if _, _, _, isEntry := parseEntryName(name); isEntry {
			entries = append(entries, name)
		} else if valid && !store.adoptFile(key, d, size) {
			store.config.Logger.Warn("ignoring a second file of one copy", "directory", d.directory, "file", name)
		}
	})
	if err != nil {
		return d.markFailed(d.session.Load(), err)
	}
	loaded, invalid := d.loadArena(entries)
	d.arena.Store(loaded)
	leftovers = append(leftovers, invalid...)
	for _, name := range entries {
		// An interrupted move leaves an ordinary file beside the entry.
		if key, size, isCurrent := d.parseCopyName(name); isCurrent {
			if _, isIndexed := store.Locate(key); isIndexed || !store.adoptFile(key, d, size) {
				d.releaseEntry(name)
				leftovers = append(leftovers, name)
			}
		}
	}
	d.isIndexed.Store(true)
	// A killed process may have renamed or removed a file without syncing the directory.
	return errors.Join(d.removeNamedFiles(leftovers), d.syncDirectory(), d.measureSpace())
}

func (d *disk) removeNamedFiles(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, d.removeFile(filepath.Join(d.directory, name)))
	}
	return err
}

func (d *disk) removeFile(path string) error {
	if err := d.store.config.FileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.releaseEntry(filepath.Base(path))
	return nil
}

// syncDirectory makes the caller's earlier renames and removals durable.
func (d *disk) syncDirectory() error {
	state := &d.session.Load().directorySync
	required := state.changeCount.Add(1)
	state.syncMutex.Lock()
	defer state.syncMutex.Unlock()
	if state.failedCount >= required {
		return state.syncErr
	}
	if state.syncedCount >= required {
		return nil
	}
	covered := state.changeCount.Load()
	if err := d.store.config.FileSystem.SyncDirectory(d.directory); err != nil {
		state.failedCount, state.syncErr = state.changeCount.Load(), err
		return err
	}
	state.syncedCount = covered
	return nil
}

func (d *disk) measureSpace() error {
	unwrittenBytes := d.unwrittenBytes.Load() // It comes first, so a write that ends meanwhile counts twice instead of not at all.
	totalBytes, freeBytes, err := d.store.config.FileSystem.GetSpace(d.directory)
	if err != nil {
		return err
	}
	defaultReserve := min(totalBytes/50, 4<<30)
	reserve := cmp.Or(d.store.config.ReserveBytes, defaultReserve)
	d.removalBytes.Store(reserve - min(reserve, defaultReserve)/2)
	d.totalBytes.Store(totalBytes)
	d.freeBytes.Store(freeBytes - reserve - unwrittenBytes)
	return nil
}

// recordFailure stops writes to the disk if err is the disk's fault. It returns err.
func (d *disk) recordFailure(err error) error {
	if err == nil || isTransient(err) || isOutage(err) {
		return err
	}
	failure := err // A pointer to the parameter would move it to the heap on every call.
	if d.failure.CompareAndSwap(nil, &failure) {
		d.store.config.Logger.Error("disk stopped accepting writes", "directory", d.root, "error", err)
		if !isOutOfSpace(err) {
			d.store.inventoryID.Add(1)
		}
	}
	return err
}

// isTransient reports whether err is a shortage in the process, which says nothing about a disk.
func isTransient(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, ErrNoSpace)
}

func (d *disk) getStatus() DiskStatus {
	status := DiskStatus{Path: d.root, TotalBytes: d.totalBytes.Load(), ReplicaBytes: d.getReplicaBytes(), ArenaBytes: d.arena.Load().GetTotalBytes()}
	status.FreeBytes = max(0, d.freeBytes.Load()+d.arena.Load().GetFreeBytes()+status.ReplicaBytes)
	if outage := d.getOutage(); outage != nil {
		status.Error, status.UnavailableFor = outage, time.Since(outage.startedAt)
	} else if drain := d.drain.Load(); drain != nil {
		status.State, status.Error = drain.describe(d)
		return status
	} else if failure := d.failure.Load(); failure != nil {
		status.Error = *failure
	} else if status.FreeBytes == 0 {
		status.Error = fmt.Errorf("%w: %s is down to its reserve", ErrNoSpace, d.root)
	}
	switch {
	case status.Error == nil:
		status.State = api.DiskHealthy
	case errors.Is(status.Error, ErrDiskHung):
		status.State = api.DiskHung
	case errors.Is(status.Error, ErrDiskFailed):
		status.State = api.DiskFailed
	case isOutOfSpace(status.Error):
		status.State = api.DiskFull
	default:
		status.State = api.DiskReadOnly
	}
	return status
}
