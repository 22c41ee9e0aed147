package fsync

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// SyncDirectoryEntry makes the name of the file at path durable. If this user may write to its
// directory but not read it, the whole file system is synced instead.
func SyncDirectoryEntry(path string) error {
	if err := SyncDirectoryIfSupported(filepath.Dir(path)); !errors.Is(err, os.ErrPermission) {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(file.Fd()))), file.Close())
}
