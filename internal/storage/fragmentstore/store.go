// Package fragmentstore keeps a storage node's copies: immutable, self-identifying files on
// several disks (internal/storage/FORMAT.md). No lock that reads or status calls need is held during I/O,
// so a hung disk blocks only the calls that use it.
package fragmentstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"golang.org/x/sync/semaphore"
)

var (
	// ErrNotFound means that the store has no such copy, or that the copy lacks the range.
	ErrNotFound = errors.New("copy not found")
	// ErrDamaged means that a copy failed a checksum or a read. ListDamaged then includes it.
	ErrDamaged = errors.New("damaged copy")
	// ErrDeleted refuses a write of a key that has been deleted.
	ErrDeleted = errors.New("copy has been deleted")
	// ErrConflict refuses a write of a key that exists with another size.
	ErrConflict = errors.New("copy exists with different content")
	// ErrNoSpace means that no writable disk has room.
	ErrNoSpace = errors.New("no space")
	// ErrForeignDirectory refuses a data directory of another node, cluster or format version.
	ErrForeignDirectory = errors.New("foreign data directory")
	// ErrLocked refuses a data directory that another process uses.
	ErrLocked = errors.New("data directory is in use")
)

// Config describes a store.
type Config struct {
	FileSystem  FileSystem
	Directories []string // one for each disk
	Owner       Owner
	// AutoFormat accepts a directory that Format has not prepared, unless it is a known, bare mount point.
	AutoFormat bool
	// RequireEncryption fails each disk that is not on dm-crypt.
	RequireEncryption bool
	// LoadKnownDirectories, unless nil, returns the last result of ListDirectories before this start. Open writes
	// nothing until it returns. hasNodeID reads the disks, and reports whether a registered node has used one.
	LoadKnownDirectories func(hasNodeID func() bool) (map[string]cluster.DataDirectory, error)
	// ReserveBytes stay free on each disk. 0 selects 2% of the disk, and at most 4 GiB.
	ReserveBytes int64
	MaxOpenFiles int // cached for reads
	Logger       *slog.Logger
	// RetireReplicas returns those of keys that no record will reference again, also with an error. The
	// store then deletes them, to make room for other copies. isUrgent means that a write waits. With nil, it evicts nothing.
	RetireReplicas func(ctx context.Context, keys []video.CopyKey, isUrgent bool) (retired []video.CopyKey, err error)
	// ScheduleMetadataRead paces listings and KeepFilesOpen. nil runs them without pauses.
	ScheduleMetadataRead MetadataScheduler
}

// Store is safe for concurrent use.
type Store struct {
	config        Config
	disks         []*disk
	inventoryID   atomic.Uint64
	nodeID        atomic.Uint32
	readsDirectly atomic.Bool
	evictedCount  atomic.Uint64
	stopWatchdog  context.CancelFunc
	// supportsArenas is false for a FileSystem without block addresses.
	supportsArenas bool

	mutex sync.RWMutex
	index index
	// A key is in at most one table. CloseStaleFiles checks the files of handles periodically, and
	// activateHandle checks one of idleHandles before its next use.
	handles, idleHandles handleTable

	damaged      map[video.CopyKey]string   // to the video ID; empty if the header is unreadable
	suspects     map[video.CopyKey]struct{} // await VerifySuspects
	slowFailures map[video.CopyKey]slowFailure
	tombstones   tombstones
	writers      map[*Writer]struct{}
	// commits holds the keys that are between rename and publication; each channel closes afterwards.
	commits map[video.CopyKey]chan struct{}
}

// Open locks and indexes the data directories. A directory that fails or hangs is reported by GetStatus,
// unless it is foreign or locked, or all fail to be claimed.
func Open(config Config) (*Store, error) {
	if count := len(config.Directories); count == 0 || count > math.MaxUint8 {
		return nil, fmt.Errorf("%d data directories, expected 1 to %d", count, math.MaxUint8)
	}
	if config.ScheduleMetadataRead == nil {
		config.ScheduleMetadataRead = func(_ context.Context, _ int, _ bool, read func()) error {
			read()
			return nil
		}
	}
	store := &Store{
		config:  config,
		handles: handleTable{}, idleHandles: handleTable{},
		damaged:      map[video.CopyKey]string{},
		suspects:     map[video.CopyKey]struct{}{},
		slowFailures: map[video.CopyKey]slowFailure{},
		writers:      map[*Writer]struct{}{},
		commits:      map[video.CopyKey]chan struct{}{},
	}
	store.inventoryID.Store(rand.Uint64())
	_, store.supportsArenas = config.FileSystem.(OSFileSystem)
	store.config.FileSystem = monitoredFileSystem{config.FileSystem, store}
	for index, root := range config.Directories {
		disk := &disk{store: store, index: index, root: filepath.Clean(root), directory: filepath.Join(root, copiesDirectoryName), evictionLock: semaphore.NewWeighted(1), shrinkLock: semaphore.NewWeighted(1)}
		disk.arena.Store(newEmptyArena())
		disk.session.Store(newDiskSession())
		store.disks = append(store.disks, disk)
	}
	ctx, stopWatchdog := context.WithCancel(context.Background())
	store.stopWatchdog = stopWatchdog
	go wait.Repeat(ctx, watchdogInterval, store.detectHungDisks)

	states := make([]nodeState, len(store.disks))
	for index, disk := range store.disks {
		states[index], _ = runOnDisk(ctx, disk, disk.readState) // The other disks have it too.
	}
	if err := store.loadKnownDirectories(ctx, states); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	var claimErrors []error
	for _, disk := range store.disks {
		err := disk.run(ctx, disk.claim)
		if err != nil {
			claimErrors = append(claimErrors, err)
		}
		if errors.Is(err, ErrForeignDirectory) || errors.Is(err, ErrLocked) || isTransient(err) || len(claimErrors) == len(config.Directories) {
			return nil, errors.Join(append(claimErrors, store.Close())...)
		}
		_ = disk.markFailed(disk.session.Load(), err)
	}
	var loads sync.WaitGroup
	for _, disk := range store.disks {
		loads.Go(func() { _ = disk.recordFailure(disk.run(ctx, disk.load)) })
	}
	loads.Wait()
	for _, state := range states {
		store.addSuspects(state)
	}
	return store, nil
}

// Close releases the files and the locks.
func (s *Store) Close() (err error) {
	for _, disk := range s.disks {
		s.closeDiskFiles(disk)
		err = errors.Join(err, disk.unlock())
	}
	s.stopWatchdog()
	return err
}

// Locate returns the index of the disk that holds key.
func (s *Store) Locate(key video.CopyKey) (diskIndex int, found bool) {
	diskIndex, _, found = s.LocateAddress(key)
	return diskIndex, found
}

// Delete durably removes keys, and cancels and refuses their writes. Absent keys are no error.
// A file on an unavailable disk is removed when the disk returns, or by a later audit.
func (s *Store) Delete(ctx context.Context, keys []video.CopyKey) error {
	for _, commit := range s.addTombstones(keys) {
		select {
		case <-commit:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	keysByDisk := make([][]video.CopyKey, len(s.disks))
	for _, key := range keys {
		if diskIndex, found := s.Locate(key); found {
			keysByDisk[diskIndex] = append(keysByDisk[diskIndex], key)
		}
	}
	var failures []error
	for diskIndex, diskKeys := range keysByDisk {
		if len(diskKeys) == 0 {
			continue
		}
		disk := s.disks[diskIndex]
		if err := disk.run(ctx, func() error { return s.removeFiles(disk, diskKeys) }); isOutage(err) {
			s.forgetCopies(diskKeys)
		} else {
			failures = append(failures, err)
		}
	}
	return errors.Join(failures...)
}

func (s *Store) removeFiles(disk *disk, keys []video.CopyKey) (failure error) {
	var removed []video.CopyKey
	for _, key := range keys {
		s.mutex.RLock()
		entry, _ := s.index.get(key)
		s.mutex.RUnlock()
		if err := disk.removeFile(disk.getPath(key, entry.getSize())); err != nil {
			failure = err
		} else {
			removed = append(removed, key)
		}
	}
	// The entries remain until the removal is durable, so that a retry repeats the sync.
	if err := disk.syncDirectory(); err != nil {
		return disk.recordFailure(err)
	}
	if slices.ContainsFunc(removed, video.CopyKey.IsReplica) {
		_ = disk.measureSpace() // Their bytes stay free space. The next probe reports an error.
	}
	s.forgetCopies(removed)
	return disk.recordFailure(failure)
}

// addTombstones stops reads and writes of keys. It returns the commits that are too far to cancel.
func (s *Store) addTombstones(keys []video.CopyKey) (commits []chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.tombstones.add(key)
		s.forgetFile(key)
		if commit := s.commits[key]; commit != nil {
			commits = append(commits, commit)
		}
	}
	for writer := range s.writers {
		if s.tombstones.contains(writer.header.Key) {
			writer.cancel(ErrDeleted)
		}
	}
	return commits
}

// Status is a snapshot of the store.
type Status struct {
	// InventoryID changes at each start, and whenever copies may have been lost unnoticed by peers.
	InventoryID   uint64
	CopyCount     int
	ReplicaCount  int // the part of CopyCount
	DamagedCount  int
	OpenFileCount int
	// StoredBytes, and FreeBytes and ReplicaBytes of the writable disks, are sums of those of Disks.
	StoredBytes, FreeBytes, ReplicaBytes int64
	EvictedReplicaCount                  uint64
	Disks                                []DiskStatus
}

// GetStatus performs no I/O.
func (s *Store) GetStatus() Status {
	s.mutex.RLock()
	status := Status{
		InventoryID: s.inventoryID.Load(), CopyCount: s.index.count, DamagedCount: len(s.damaged),
		OpenFileCount: s.countOpenFiles(), EvictedReplicaCount: s.evictedCount.Load(),
	}
	usage := s.index.byDisk
	s.mutex.RUnlock()
	for _, disk := range s.disks {
		diskStatus := disk.getStatus()
		diskStatus.CopyCount, diskStatus.StoredBytes = usage[disk.index].copyCount, usage[disk.index].storedBytes-usage[disk.index].replicaBytes
		status.StoredBytes += diskStatus.StoredBytes
		status.ReplicaCount += usage[disk.index].replicaCount
		status.Disks = append(status.Disks, diskStatus)
		if diskStatus.Error == nil {
			status.FreeBytes, status.ReplicaBytes = status.FreeBytes+diskStatus.FreeBytes, status.ReplicaBytes+diskStatus.ReplicaBytes
		}
	}
	return status
}
