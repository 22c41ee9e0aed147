package cli

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

func startWriteback(file *os.File) {
	_ = unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) // Sync reports write errors.
}

func syncDirectory(path string) error { return fsync.SyncPaths(path) }
