package arena

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// CheckSuitable returns an error unless directory, a canonical path, is all that an ext4 or XFS mount of a hard disk holds.
func CheckSuitable(directory string) (mountPoint string, err error) {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return "", fmt.Errorf("statfs %s: %w", directory, err)
	}
	// The others either copy on write, or do not report addresses.
	if fileSystem.Type != unix.EXT4_SUPER_MAGIC && fileSystem.Type != unix.XFS_SUPER_MAGIC {
		return "", fmt.Errorf("the file system has type %#x, expected ext4 or XFS", fileSystem.Type)
	}
	if mountPoint, err = findExclusiveMount(directory); err != nil {
		return "", err
	}
	path, err := FindRotationalFlag(directory)
	if err != nil {
		return "", err
	}
	if flag, err := os.ReadFile(path); err != nil || strings.TrimSpace(string(flag)) == "1" {
		return mountPoint, err
	}
	return "", fmt.Errorf("%s is 0, so the device is no hard disk", path)
}

// findExclusiveMount returns the mount point of path, or an error if anything else lies below that.
func findExclusiveMount(path string) (string, error) {
	parent := filepath.Dir(path)
	var ownStatus, parentStatus unix.Stat_t
	if err := errors.Join(unix.Stat(path, &ownStatus), unix.Stat(parent, &parentStatus)); err != nil || ownStatus.Dev != parentStatus.Dev {
		return path, err
	}
	entries, err := os.ReadDir(parent)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != filepath.Base(path) && name != "lost+found" {
			return "", fmt.Errorf("the file system also holds %s", filepath.Join(parent, name))
		}
	}
	return findExclusiveMount(parent)
}

// FindRotationalFlag returns the path of the file in sysfs that tells whether the device of directory is a hard disk.
func FindRotationalFlag(directory string) (string, error) {
	var status unix.Stat_t
	if err := unix.Stat(directory, &status); err != nil {
		return "", fmt.Errorf("stat %s: %w", directory, err)
	}
	device, err := filepath.EvalSymlinks(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev)))
	if _, partitionErr := os.Stat(filepath.Join(device, "partition")); partitionErr == nil {
		device = filepath.Dir(device)
	}
	return filepath.Join(device, "queue", "rotational"), err
}
