// Package fsync makes files and directories durable by their paths.
package fsync

import (
	"errors"
	"os"
	"syscall"
)

// SyncPaths fsyncs each file or directory, in order.
func SyncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// SyncDirectoryIfSupported fsyncs the directory at path, unless its file system lacks that operation, as squashfs does.
func SyncDirectoryIfSupported(path string) error {
	if err := SyncPaths(path); !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}
