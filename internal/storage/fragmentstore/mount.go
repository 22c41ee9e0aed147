package fragmentstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// ListDirectories returns the result of Config.LoadKnownDirectories for the next start. It performs no I/O.
func (s *Store) ListDirectories() map[string]cluster.DataDirectory {
	byPath := map[string]cluster.DataDirectory{}
	for _, disk := range s.disks {
		directory := *disk.known.Load()
		directory.NodeID = s.GetNodeID()
		byPath[disk.root] = directory
	}
	return byPath
}

// loadKnownDirectories prefers a mount that only states know, since a rebuilt or restored catalog may lack it.
func (s *Store) loadKnownDirectories(ctx context.Context, states []nodeState) (err error) {
	var known map[string]cluster.DataDirectory
	hasNodeID := func(disk *disk) bool {
		identity, err := runOnDisk(ctx, disk, disk.readIdentity)
		return err == nil && identity.NodeID != 0
	}
	if s.config.LoadKnownDirectories != nil {
		known, err = s.config.LoadKnownDirectories(func() bool { return slices.ContainsFunc(s.disks, hasNodeID) })
	}
	for _, disk := range s.disks {
		directory := known[disk.root]
		for _, state := range states {
			if mounted, found := state.MountedDirectories[disk.root]; found && isOnParentFileSystem(directory, mounted) {
				directory = mounted
			}
		}
		disk.known.Store(&directory)
	}
	return err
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
// mounted, unless the directory itself has been moved from that disk. The path may then show a directory that
// Config.AutoFormat would accept, or one that was formatted before the mount, or the original of a copy.
func (d *disk) checkMounted(known cluster.DataDirectory) (actual cluster.DataDirectory, err error) {
	actual.ID = known.ID
	if actual.MountPoint, err = d.findMountPoint(); err != nil {
		return actual, err
	} else if actual.MountPoint != "" {
		if actual.BindRoot, err = d.store.config.FileSystem.GetBindRoot(actual.MountPoint); err != nil {
			return actual, err
		}
	}
	identity, err := d.readIdentity()
	// A backup may describe a node that has since been removed, and installed again under its name.
	isOutdated := known.NodeID != 0 && identity.NodeID > known.NodeID
	if isOnParentFileSystem(actual, known) && !isOutdated && (err != nil || known.ID == "" || identity.DirectoryID != known.ID) {
		location := known.MountPoint
		if actual.MountPoint == location {
			location = fmt.Sprintf("the source %s of the bind mount %s", actual.BindRoot, location)
		}
		return actual, fmt.Errorf("no file system is mounted at %s, which held the data directory %s: mount the disk or its replacement, or use another path as --data-dir",
			location, d.root)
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
