package credentials

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

// writeFile replaces path atomically and durably, so that the processes which could read it still can.
func writeFile(path string, content []byte) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o600), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // Only a temporary file remains after a failure.
	if err := keepOwner(file.File, path); err != nil {
		return fmt.Errorf("keep the owner of %s: %w", path, err)
	}
	if _, err := file.Write(content); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return fsync.SyncDirectoryIfSupported(filepath.Dir(path))
}

// keepOwner gives file the owner of path or, if that does not exist, of its directory.
func keepOwner(file *os.File, path string) error {
	const unchanged, groupReadable, worldReadable = -1, 0o040, 0o004
	userID, groupID := unchanged, unchanged
	info, err := os.Stat(path)
	if err != nil {
		if info, err = os.Stat(filepath.Dir(path)); err != nil {
			return err
		}
	} else if info.Mode()&groupReadable != 0 {
		groupID = int(info.Sys().(*syscall.Stat_t).Gid)
	}
	if owner := info.Sys().(*syscall.Stat_t); os.Geteuid() == 0 && owner.Uid != 0 {
		userID, groupID = int(owner.Uid), int(owner.Gid)
	}
	// An owner cannot set a group of which it is no member. Only with worldReadable does another group leave the readers unchanged.
	err = file.Chown(userID, groupID)
	if os.IsPermission(err) && userID == unchanged && info.Mode()&worldReadable != 0 {
		return nil
	}
	return err
}

// lockDirectory serializes the commands that read, edit and replace a file. The caller closes the lock.
func (c *Credentials) lockDirectory() (*flock.Flock, error) {
	lock := flock.New(c.Directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", c.Directory, err)
	}
	return lock, nil
}
