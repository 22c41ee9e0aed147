package fragmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListDirectories returns the value of Config.KnownDirectories for the next start. It performs no I/O.
func (s *Store) ListDirectories() map[string]cluster.DataDirectory {
	byPath := map[string]cluster.DataDirectory{}
	for _, disk := range s.disks {
		byPath[disk.root] = *disk.known.Load()
	}
	return byPath
}

// findMountPoint returns the data directory or its nearest ancestor that is a mount point, or "" if none below "/" is.
func (d *disk) findMountPoint() (string, error) {
	for path := d.root; path != filepath.Dir(path); path = filepath.Dir(path) {
		isMountPoint, err := d.store.config.FileSystem.IsMountPoint(path)
		if isMountPoint {
			return path, nil
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
	}
	return "", nil
}

// checkMounted returns the present mount point. It fails if the disk that held the data directory is not
// mounted, unless the directory itself has been moved from that disk.
func (d *disk) checkMounted(known cluster.DataDirectory) (string, error) {
	mountPoint, err := d.findMountPoint()
	if err != nil || len(mountPoint) >= len(known.MountPoint) {
		return mountPoint, err
	}
	identity, err := readIdentity(d.store.config.FileSystem, filepath.Join(d.root, identityFileName))
	if err != nil || known.ID == "" || identity.DirectoryID != known.ID {
		return "", fmt.Errorf("no file system is mounted at %s, which held the data directory %s: mount the disk or its replacement, or use another path as --data-dir",
			known.MountPoint, d.root)
	}
	return mountPoint, nil
}

// checkNotExchanged returns an error unless the directory at the disk's path is the one that was indexed.
func (d *disk) checkNotExchanged(directoryID string) error {
	mountPoint, err := d.findMountPoint()
	if actual := (cluster.DataDirectory{ID: directoryID, MountPoint: mountPoint}); err == nil && (actual != *d.known.Load() || d.isExchanged.Load()) {
		return fmt.Errorf("another directory has appeared at %s, with directory_id %q and mount point %q", d.root, actual.ID, actual.MountPoint)
	}
	return err
}

// cancelDeletions keeps the files of a directory that has replaced another one. They were deleted in
// favour of copies that may have vanished with that one, so the audit has to decide again.
func (d *disk) cancelDeletions() error {
	if !d.isExchanged.Load() {
		return nil
	}
	err := d.store.config.FileSystem.ListDirectory(d.directory, func(name string) {
		if key, _, isValid := parseFileName(name); isValid {
			d.store.mutex.Lock()
			defer d.store.mutex.Unlock()
			d.store.tombstones.remove(key)
		}
	})
	d.isExchanged.Store(err != nil)
	return err
}
