package fragmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListDirectories returns the value of Config.KnownDirectories for the next start. It performs no I/O.
func (s *Store) ListDirectories() map[string]cluster.DataDirectory {
	byPath := map[string]cluster.DataDirectory{}
	for _, disk := range s.disks {
		directory := *disk.known.Load()
		directory.NodeID = s.GetNodeID()
		byPath[disk.root] = directory
	}
	return byPath
}

// resolveRoot returns the data directory without symbolic links, whose own ancestors may be on another file system.
func (d *disk) resolveRoot() string {
	if resolved, err := resolveSymlinks(d.root); err == nil {
		return resolved
	}
	return d.root // The next access reports the error.
}

// findMountPoint returns the result of resolveRoot or its nearest ancestor that is a mount point, or "" if none below "/" is.
func (d *disk) findMountPoint() (string, error) {
	defer d.calls.end(d.calls.begin(d.root, 0, hungReadTimeout)) // monitoredFileSystem covers only its own calls below d.root.
	for path := d.resolveRoot(); path != filepath.Dir(path); path = filepath.Dir(path) {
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

// checkMounted returns known with the present mount. It fails if the disk that held the data directory is not
// mounted, unless the directory itself has been moved from that disk.
func (d *disk) checkMounted(known cluster.DataDirectory) (actual cluster.DataDirectory, err error) {
	actual.ID = known.ID
	if actual.MountPoint, err = d.findMountPoint(); err != nil {
		return actual, err
	} else if actual.MountPoint != "" {
		mount, err := d.store.config.FileSystem.DescribeMount(actual.MountPoint)
		if err != nil {
			return actual, err
		}
		actual.BindRoot = mount.BindRoot
	}
	identity, err := readIdentity(d.store.config.FileSystem, filepath.Join(d.root, identityFileName))
	// A backup may describe a node that has since been removed, and installed again under its name.
	isOutdated := known.NodeID != 0 && identity.NodeID > known.NodeID
	if isOnParentFileSystem(actual, known) && !isOutdated && (err != nil || known.ID == "" || identity.DirectoryID != known.ID) {
		location := known.MountPoint
		if actual.MountPoint == location {
			location = fmt.Sprintf("the source %s of the bind mount %s", actual.BindRoot, location)
		}
		return actual, fmt.Errorf("no file system is mounted at %s, which held the data directory %s: mount the disk or its replacement, or use another path as --data-dir",
			location, d.root)
	} else if errors.Is(err, fs.ErrNotExist) {
		return actual, d.checkConfiguredMounts(actual.MountPoint)
	}
	return actual, nil
}

// isOnParentFileSystem reports whether directory is what its path shows once the disk of mounted is unmounted.
// A bind mount then shows the bare mount point, so the path of that precedes its BindRoot.
func isOnParentFileSystem(directory, mounted cluster.DataDirectory) bool {
	if directory.MountPoint != mounted.MountPoint {
		return directory.MountPoint == "" || strings.HasPrefix(mounted.MountPoint, directory.MountPoint+"/")
	}
	return directory.BindRoot != mounted.BindRoot && strings.HasSuffix(directory.BindRoot, mounted.BindRoot)
}

// checkConfiguredMounts fails if a configured mount between mountPoint and the data directory is missing.
func (d *disk) checkConfiguredMounts(mountPoint string) error {
	defer d.calls.end(d.calls.begin(d.root, 0, hungReadTimeout))
	for path := d.resolveRoot(); path != mountPoint && path != filepath.Dir(path); path = filepath.Dir(path) {
		if mount, err := d.store.config.FileSystem.DescribeMount(path); mount.MissingSource != "" {
			return fmt.Errorf("no file system is mounted at %s, although %s configures one for the new data directory %s: mount the disk, or remove that entry",
				path, mount.MissingSource, d.root)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// isInEmptyDirectory reports whether the data directory, or its nearest existing ancestor, has no entries.
func (d *disk) isInEmptyDirectory() (bool, error) {
	for path := d.root; ; path = filepath.Dir(path) {
		isEmpty := true
		err := d.store.config.FileSystem.ListDirectory(path, func(string) { isEmpty = false })
		if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
			return isEmpty, err
		}
	}
}

// checkNotExchanged returns an error unless the directory at the disk's path is the one that was indexed.
func (d *disk) checkNotExchanged(directoryID string) error {
	mountPoint, err := d.findMountPoint()
	if known := d.known.Load(); err == nil && (directoryID != known.ID || mountPoint != known.MountPoint || d.isExchanged.Load()) {
		return fmt.Errorf("another directory has appeared at %s, with directory_id %q and mount point %q", d.root, directoryID, mountPoint)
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
