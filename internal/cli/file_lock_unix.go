//go:build unix

package cli

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// tryLockFile takes an exclusive lock, which lasts until file is closed.
func tryLockFile(file *os.File) (isLocked bool, _ error) {
	err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false, nil
	}
	return err == nil, err
}

// allowRemoval keeps the lock, because an open file can be renamed and removed.
func allowRemoval(*os.File) error { return nil }
