package fragmentstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
)

// listingTimeout is how long a caller waits for a listing, which takes minutes if the directory is large
// and not cached, and its disk is busy.
const listingTimeout = 20 * time.Second

// errListingDeferred means that the disk's queue has not let a listing finish. It says nothing about the disk's health.
var errListingDeferred = errors.New("the directory's listing is deferred")

// ListCopies is ListDiskCopies for all disks.
func (s *Store) ListCopies(ctx context.Context) (keys, unreadable []video.CopyKey, err error) {
	var mutex sync.Mutex
	var group errgroup.Group
	for diskIndex := range s.disks {
		group.Go(func() error {
			diskKeys, diskUnreadable, err := s.ListDiskCopies(ctx, diskIndex)
			mutex.Lock()
			defer mutex.Unlock()
			keys, unreadable = append(keys, diskKeys...), append(unreadable, diskUnreadable...)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return keys, unreadable, nil
}

// ListDiskCopies reads a disk's directory, reconciles the index with it, and returns its copies,
// those with an unreadable header separately. For an unavailable disk it returns the indexed copies. It does
// so after listingTimeout too; the listing then continues, and changes the InventoryID if it finds a loss.
func (s *Store) ListDiskCopies(ctx context.Context, diskIndex int) (keys, unreadable []video.CopyKey, err error) {
	disk := s.disks[diskIndex]
	session := disk.session.Load()
	ctx, cancel := context.WithTimeoutCause(ctx, listingTimeout, errListingDeferred)
	defer cancel()
	keys, err = runOnDisk(ctx, disk, func() ([]video.CopyKey, error) {
		if session.listingSlot.Acquire(ctx, 1) != nil {
			return nil, context.Cause(ctx)
		}
		defer session.listingSlot.Release(1)
		listed, err := s.reconcileDisk(session, disk)
		if errors.Is(err, errListingDeferred) {
			return nil, err
		}
		return listed, disk.markFailed(session, err)
	})
	if session.ctx.Err() != nil || errors.Is(err, errListingDeferred) {
		keys = s.listIndexedCopies(disk)
	} else if err != nil {
		return nil, nil, err
	}
	keys, unreadable = s.classifyCopies(disk, keys)
	return keys, unreadable, nil
}

// ListKnownCopies is ListCopies from the index. It performs no I/O.
func (s *Store) ListKnownCopies() (keys, unreadable []video.CopyKey) {
	for _, disk := range s.disks {
		diskKeys, diskUnreadable := s.classifyCopies(disk, s.listIndexedCopies(disk))
		keys, unreadable = append(keys, diskKeys...), append(unreadable, diskUnreadable...)
	}
	return keys, unreadable
}

// classifyCopies divides the keys of disk by whether their headers are readable. It overwrites keys.
func (s *Store) classifyCopies(disk *disk, keys []video.CopyKey) (readable, unreadable []video.CopyKey) {
	if disk.failure.Load() != nil {
		// The disk may be unable to remove them, and an audit would retire them again without end.
		keys = slices.DeleteFunc(keys, s.isDeleted)
	}
	s.mutex.RLock()
	videoIDs := maps.Clone(s.damaged)
	s.mutex.RUnlock()
	readable = keys[:0]
	for _, key := range keys {
		if videoID, damaged := videoIDs[key]; damaged && videoID == "" {
			unreadable = append(unreadable, key)
		} else {
			readable = append(readable, key)
		}
	}
	return readable, unreadable
}

// ListUnavailableCopies returns the indexed copies of each unavailable disk, or of those among diskIndexes. It performs no I/O.
func (s *Store) ListUnavailableCopies(diskIndexes ...int) (keysByDisk map[int][]video.CopyKey) {
	keysByDisk = map[int][]video.CopyKey{}
	for _, disk := range s.disks {
		if disk.getOutage() != nil && (len(diskIndexes) == 0 || slices.Contains(diskIndexes, disk.index)) {
			keysByDisk[disk.index] = s.listIndexedCopies(disk)
		}
	}
	return keysByDisk
}

func (s *Store) listIndexedCopies(disk *disk) (keys []video.CopyKey) {
	for bucketIndex := range indexBucketCount {
		s.mutex.RLock() // For one bucket at a time, because a waiting writer would block reads.
		for _, record := range s.index.buckets[bucketIndex] {
			if int(record.entry.diskIndex) == disk.index {
				keys = append(keys, record.key.unpack())
			}
		}
		s.mutex.RUnlock()
	}
	return keys
}

// listDisk indexes the files in the disk's directory, and divides the disk's index entries into
// those that the directory lists and the others. It removes the files whose deletion the disk missed.
func (s *Store) listDisk(disk *disk, listDirectory func(path string, visit func(name string)) error) (keys, unlisted []video.CopyKey, err error) {
	var listed index
	var deletedPaths []string
	err = listDirectory(disk.directory, func(name string) {
		if key, size, valid := disk.parseCopyName(name); valid && s.adoptFile(key, disk, size) {
			listed.put(key, disk.index, size)
		} else if valid && s.isDeleted(key) || s.isAbandonedFile(name) {
			deletedPaths = append(deletedPaths, filepath.Join(disk.directory, name))
		}
	})
	if err == nil && len(deletedPaths) > 0 {
		err = disk.checkOwner()
	}
	if err != nil {
		return nil, nil, err
	}
	for _, path := range deletedPaths {
		_ = disk.recordFailure(disk.removeFile(path))
	}
	for _, key := range s.listIndexedCopies(disk) {
		if _, found := listed.get(key); found {
			keys = append(keys, key)
		} else {
			unlisted = append(unlisted, key)
		}
	}
	return keys, unlisted, nil
}

func (s *Store) isDeleted(key video.CopyKey) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.tombstones.contains(key)
}

func (s *Store) reconcileDisk(session *diskSession, disk *disk) ([]video.CopyKey, error) {
	keys, unlisted, err := s.listDisk(disk, func(path string, visit func(name string)) (err error) {
		names := func(yield func(string) bool) {
			isActive := true
			err = s.config.FileSystem.ListDirectory(path, func(name string) { isActive = isActive && yield(name) })
		}
		if runInTimeSlices(session.ctx, disk, true, names, visit) != nil {
			return errListingDeferred
		}
		return err
	})
	// An unlisted copy was either committed during the listing or removed by another program.
	for _, key := range unlisted {
		if handle, err := s.openHandle(key); err == nil {
			keys = append(keys, key)
			handle.Release()
		} else if isTransient(err) {
			return nil, err
		}
	}
	return keys, err
}

// forgetCopies removes keys from the index.
func (s *Store) forgetCopies(keys []video.CopyKey) {
	for _, key := range keys {
		s.mutex.Lock()
		s.forgetFile(key)
		s.index.remove(key)
		s.mutex.Unlock()
	}
}

// adoptFile indexes a file unless its key is known. It reports whether the index names this file.
func (s *Store) adoptFile(key video.CopyKey, disk *disk, size int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, found := s.index.get(key); found {
		return int(entry.diskIndex) == disk.index && entry.getSize() == size
	}
	if s.tombstones.contains(key) || s.commits[key] != nil {
		return false
	}
	s.index.put(key, disk.index, size)
	return true
}

// recordDamage notes that the file of observed cannot be read correctly. It returns the error
// for the caller. videoID is empty if the header is unreadable.
func (s *Store) recordDamage(key video.CopyKey, observed entry, videoID string, cause error) error {
	if isTransient(cause) {
		return cause
	}
	if outage := s.disks[observed.diskIndex].getOutage(); outage != nil {
		if errors.Is(outage, ErrDiskHung) {
			s.addSlowFailure(key, slowFailure{observed, videoID, cause})
		}
		return outage // The copy may be intact when the disk returns.
	}
	s.disks[observed.diskIndex].hasReadFailed.Store(true)
	missing := errors.Is(cause, fs.ErrNotExist)
	s.mutex.Lock()
	previousID, known := s.damaged[key]
	changed := s.index.isCurrent(key, observed) && !s.tombstones.contains(key) && (missing || !known || previousID != videoID)
	if changed {
		if missing {
			s.forgetFile(key)
			s.index.remove(key)
		} else {
			s.damaged[key] = videoID
		}
		// Without a video ID, only an audit can find the record that needs repair.
		if videoID == "" {
			s.inventoryID.Add(1)
		}
	}
	s.mutex.Unlock()
	if changed {
		s.config.Logger.Warn("damaged copy", "key", key.String(), "video_id", videoID, "error", cause)
	}
	if missing {
		return fmt.Errorf("%w: %w", ErrNotFound, cause)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, key, cause)
}

// IsDamaged reports whether key has failed a checksum or a read. It performs no I/O.
func (s *Store) IsDamaged(key video.CopyKey) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	_, isDamaged := s.damaged[key]
	return isDamaged
}

// DamagedCopy is a copy that failed a checksum or a read.
type DamagedCopy struct {
	Key     video.CopyKey
	VideoID string // empty if the header is unreadable
}

// ListDamaged returns a random selection of at most limit damaged copies. It performs no I/O.
func (s *Store) ListDamaged(limit int) (copies []DamagedCopy) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for key, videoID := range s.damaged {
		if len(copies) == limit {
			break
		}
		copies = append(copies, DamagedCopy{Key: key, VideoID: videoID})
	}
	return copies
}
