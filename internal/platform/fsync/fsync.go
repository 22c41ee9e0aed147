// Package fsync makes files and directories durable by their paths.
package fsync

import (
	"errors"
	"os"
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
