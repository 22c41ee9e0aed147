package fragmentstore

import (
	"context"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// KeepFilesOpen opens each copy of a disk, and from now on keeps its files open while they are idle,
// up to MaxOpenFiles. The kernel cannot evict the inode of an open file, so playback needs no seek
// for it (journal/cold-opens.md). A repeated call reloads the inodes of the other files, and closes
// the files that another program has removed.
func (s *Store) KeepFilesOpen(ctx context.Context, diskIndex int) error {
	disk := s.disks[diskIndex]
	disk.keepsIdleFiles.Store(true)
	return runInTimeSlices(ctx, disk, false, slices.Values(s.listIndexedCopies(disk)), s.openIdleFile)
}

func (s *Store) openIdleFile(key video.CopyKey) {
	if s.findCurrentIdleHandle(key) != nil {
		return
	}
	opened, err := s.openCopy(key, false)
	if err != nil {
		return // openCopy has recorded any damage.
	}
	if !opened.hasHeader && !key.IsReplica() {
		opened.locator = readManifestLocator(opened.file)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packed := packKey(key)
	if s.isIndexed(opened) && s.handles[packed] == nil && s.idleHandles[packed] == nil && s.countOpenFiles() < s.config.MaxOpenFiles {
		s.idleHandles[packed] = opened
	} else {
		opened.Release()
	}
}

// findCurrentIdleHandle returns nil if key has no idle handle, or if another program has changed
// its file, which it then closes. The result is valid only while idleHandles contains it.
func (s *Store) findCurrentIdleHandle(key video.CopyKey) *handle {
	idle := s.retainHandle(s.idleHandles, key)
	if idle == nil {
		return nil
	}
	defer idle.Release()
	if idle.file.IsCurrent(idle.entry.getSize()) {
		return idle
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictHandle(packKey(key))
	return nil
}

// activateHandle lets reads use the idle handle of key, if it has a current one.
func (s *Store) activateHandle(key video.CopyKey) {
	idle := s.findCurrentIdleHandle(key)
	if idle == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if packed := packKey(key); s.idleHandles[packed] == idle {
		delete(s.idleHandles, packed)
		s.handles[packed] = idle
	}
}

// deactivateHandle makes the next read of key check or reopen its file.
func (s *Store) deactivateHandle(key packedKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := s.handles[key]
	if active == nil {
		return
	}
	if delete(s.handles, key); s.disks[active.entry.diskIndex].keepsIdleFiles.Load() {
		s.idleHandles[key] = active
	} else {
		active.Release()
	}
}
