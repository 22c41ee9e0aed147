package fragmentstore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
)

const maxIdleChecks = 6

// handle is an open copy.
type handle struct {
	header
	hasHeader  bool // if false, only the header's Key is set
	file       File
	entry      entry
	locator    manifestLocator
	references atomic.Int32
	idleChecks atomic.Int32 // calls of CloseStaleFiles since the last read
	// sizeErr is set if the file's size differs from the header's. Its intact blocks stay readable.
	sizeErr error
}

// handleTable holds one reference to each of its handles.
type handleTable map[packedKey]*handle

func (h *handle) GetDescriptor() int { return h.file.GetDescriptor() }

func (h *handle) Retain() { h.references.Add(1) }

func (h *handle) Release() {
	if h.references.Add(-1) == 0 {
		// Closing a removed file frees its blocks, which can wait for the disk.
		go h.file.Close()
	}
}

// getCachedHandle returns nil unless the copy is open and not idle. The caller must release the result.
func (s *Store) getCachedHandle(key video.CopyKey) *handle { return s.retainHandle(s.handles, key) }

func (s *Store) retainHandle(table handleTable, key video.CopyKey) *handle {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	cached := table[packKey(key)]
	if cached != nil {
		cached.references.Add(1)
		cached.idleChecks.Store(0)
	}
	return cached
}

// acquireHandle opens and caches the copy if necessary. The caller must release the result.
func (s *Store) acquireHandle(key video.CopyKey, needsHeader bool, usage *Usage) (*handle, error) {
	cached := s.getCachedHandle(key)
	if cached == nil {
		s.activateHandle(key)
		cached = s.getCachedHandle(key)
	}
	if usage.IsOpened = cached == nil; cached != nil {
		if cached.hasHeader || !needsHeader {
			return cached, nil
		}
		cached.Release()
	}
	opened, err := s.openCopy(key, needsHeader)
	if err != nil {
		return nil, err
	}
	if opened.hasHeader {
		usage.HeaderBytes = int(opened.getHeaderSize())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isIndexed(opened) {
		s.evictHandle(packKey(key))
		s.evictExcessHandles(s.idleHandles)
		s.evictExcessHandles(s.handles)
		opened.references.Add(1)
		s.handles[packKey(key)] = opened
	}
	return opened, nil
}

// isIndexed reports whether opened is still the file of its key. It requires the mutex.
func (s *Store) isIndexed(opened *handle) bool {
	return s.index.isCurrent(opened.Key, opened.entry) && !s.tombstones.contains(opened.Key)
}

func (s *Store) isCurrent(key video.CopyKey, observed entry) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.index.isCurrent(key, observed)
}

// countOpenFiles requires the mutex.
func (s *Store) countOpenFiles() int { return len(s.handles) + len(s.idleHandles) }

// evictExcessHandles evicts random handles of table until another file may be opened. It requires the mutex.
func (s *Store) evictExcessHandles(table handleTable) {
	for victim := range table { // Map iteration starts at a random entry.
		if s.countOpenFiles() < s.config.MaxOpenFiles {
			return
		}
		s.evictHandle(victim)
	}
}

// openHandle is openCopy with the header.
func (s *Store) openHandle(key video.CopyKey) (*handle, error) { return s.openCopy(key, true) }

// openCopy opens the copy by name, bypassing the cache. The caller must release the result.
func (s *Store) openCopy(key video.CopyKey, needsHeader bool) (*handle, error) {
	s.mutex.RLock()
	entry, found := s.index.get(key)
	found = found && !s.tombstones.contains(key)
	s.mutex.RUnlock()
	if !found {
		return nil, ErrNotFound
	}
	file, err := s.disks[entry.diskIndex].openFile(key, entry.getSize())
	if errors.Is(err, fs.ErrNotExist) && !s.isCurrent(key, entry) {
		return s.openCopy(key, needsHeader) // It has just been moved or deleted.
	} else if err != nil {
		return nil, s.recordDamage(key, entry, "", err)
	}
	opened := &handle{file: file, entry: entry}
	opened.references.Store(1)
	s.learnAddress(key, file)
	size, sizeErr := file.Size()
	if opened.Key, opened.hasHeader = key, needsHeader || size != entry.getSize(); !opened.hasHeader {
		return opened, nil
	}
	if opened.header, err = readHeader(file, key); err != nil {
		opened.Release()
		return nil, s.recordDamage(key, entry, "", err)
	}
	if sizeErr == nil && size != opened.getFileSize() {
		sizeErr = fmt.Errorf("%w: file has %d bytes, expected %d", erasure.ErrCorrupt, size, opened.getFileSize())
	}
	if sizeErr != nil {
		opened.sizeErr = s.recordDamage(key, entry, opened.VideoID, sizeErr)
	}
	return opened, nil
}

func readHeader(file File, key video.CopyKey) (header, error) {
	data := make([]byte, MaxHeaderSize)
	count, err := file.ReadAt(data, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return header{}, err
	}
	parsed, err := parseHeader(data[:count])
	if err == nil && parsed.Key != key {
		err = fmt.Errorf("%w: file contains copy %s", erasure.ErrCorrupt, parsed.Key)
	}
	return parsed, err
}

// evictHandle requires the mutex.
func (s *Store) evictHandle(key packedKey) {
	if cached := cmp.Or(s.handles[key], s.idleHandles[key]); cached != nil {
		delete(s.handles, key)
		delete(s.idleHandles, key)
		cached.Release()
	}
}

// forgetFile drops what is known about the content of key's file. It requires the mutex.
func (s *Store) forgetFile(key video.CopyKey) {
	s.evictHandle(packKey(key))
	delete(s.damaged, key)
	delete(s.suspects, key)
	delete(s.slowFailures, key)
}

// closeDiskFiles closes the cached files of one disk, which would keep it from being unmounted.
func (s *Store) closeDiskFiles(disk *disk) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var unused []File
	for _, table := range []handleTable{s.handles, s.idleHandles} {
		for key, cached := range table {
			if int(cached.entry.diskIndex) != disk.index {
				continue
			}
			if delete(table, key); cached.references.Add(-1) == 0 {
				unused = append(unused, cached.file)
			}
		}
	}
	go func() { // Release would block a thread for each file of a hung disk.
		for _, file := range unused {
			_ = file.Close() // Nothing was written.
		}
	}()
}

// CloseStaleFiles closes a disk's cached files that another program has replaced, resized or removed,
// and deactivates those that no read has used for maxIdleChecks calls. Call it periodically.
func (s *Store) CloseStaleFiles(diskIndex int) {
	s.mutex.RLock()
	handles := slices.DeleteFunc(slices.Collect(maps.Values(s.handles)), func(cached *handle) bool { return int(cached.entry.diskIndex) != diskIndex })
	for _, cached := range handles {
		cached.references.Add(1)
	}
	s.mutex.RUnlock()
	for _, cached := range handles {
		if !cached.file.IsCurrent(cached.entry.getSize()) {
			s.mutex.Lock()
			s.evictHandle(packKey(cached.Key))
			s.mutex.Unlock()
		} else if cached.idleChecks.Add(1) > maxIdleChecks {
			s.deactivateHandle(packKey(cached.Key))
		}
		cached.Release()
	}
}
