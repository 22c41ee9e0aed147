package cli

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

// tryLockFile takes an exclusive lock, which lasts until file is closed.
func tryLockFile(file *os.File) (isLocked bool, _ error) {
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY, 0, 1, 0, &windows.Overlapped{})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return false, nil
	}
	return err == nil, err
}

// allowRemoval closes file. Windows renames and removes no open file, which also protects a download that opens it next.
func allowRemoval(file *os.File) error { return file.Close() }
