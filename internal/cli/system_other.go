//go:build !linux

package cli

import (
	"os"
	"runtime"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

func startWriteback(*os.File) {}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // It cannot flush a directory that is open for reading.
		return nil
	}
	return fsync.SyncPaths(path)
}
