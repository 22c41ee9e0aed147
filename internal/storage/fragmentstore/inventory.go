package fragmentstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/sovira/vodstore/internal/format/video"
)

// ListCopies reads the directories, reconciles the index with them, and returns the copies that
// they hold, those with an unreadable header separately. It omits the copies of a disk that cannot
// be listed, so that an audit repairs them.
func (s *Store) ListCopies(ctx context.Context) (keys, unreadable []video.CopyKey, err error) {
	for _, disk := range s.disks {
		if ctx.Err() != nil {
			return nil, nil, context.Cause(ctx)
		}
		if !disk.claimed.Load() {
			continue
		}
		listed, err := s.reconcileDisk(disk)
		if isTransient(disk.recordFailure(err)) {
			return nil, nil, err
		}
		keys = append(keys, listed...)
	}
	s.mutex.RLock()
	videoIDs := maps.Clone(s.damaged)
	s.mutex.RUnlock()
	readable := keys[:0]
	for _, key := range keys {
		if videoID, damaged := videoIDs[key]; damaged && videoID == "" {
			unreadable = append(unreadable, key)
		} else {
			readable = append(readable, key)
		}
	}
	return readable, unreadable, nil
}

func (s *Store) reconcileDisk(disk *disk) ([]video.CopyKey, error) {
	var listed index
	err := s.config.FileSystem.ListDirectory(disk.directory, func(name string) {
		if key, size, valid := parseFileName(name); valid && s.adoptFile(key, disk, size) {
			listed.put(key, disk.index, size)
		}
	})
	if err != nil {
		return nil, err
	}
	keys, unlisted := make([]video.CopyKey, 0, listed.count), []video.CopyKey(nil)
	for bucketIndex := range indexBucketCount {
		s.mutex.RLock() // For one bucket at a time, because a waiting writer would block reads.
		for _, record := range s.index.buckets[bucketIndex] {
			if int(record.entry.diskIndex) != disk.index {
				continue
			}
			if _, _, found := listed.search(record.key); found {
				keys = append(keys, record.key.unpack())
			} else {
				unlisted = append(unlisted, record.key.unpack())
			}
		}
		s.mutex.RUnlock()
	}
	// An unlisted copy was either committed during the listing or removed by another program.
	for _, key := range unlisted {
		if handle, err := s.openHandle(key); err == nil {
			keys = append(keys, key)
			handle.Release()
		} else if isTransient(err) {
			return nil, err
		}
	}
	return keys, nil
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
