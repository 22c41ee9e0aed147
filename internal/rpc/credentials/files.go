package credentials

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

const groupReadable, worldReadable = 0o040, 0o004

// writeFile replaces path atomically and durably, so that the processes which could read it still can.
func writeFile(path string, content []byte) error {
	referencePath, permissions := path, renameio.WithPermissions(0o600)
	if _, err := os.Stat(path); err != nil && filepath.Base(path) == ScopedTokensFile {
		referencePath = filepath.Join(filepath.Dir(path), TokensFile) // A gateway must read both.
	}
	if info, err := os.Stat(referencePath); err == nil {
		permissions = renameio.WithStaticPermissions(info.Mode().Perm())
	}
	if target, err := fsync.ResolveOutputPath(path); err == nil {
		path = target // Other nodes may read a symbolic link's target.
	}
	file, err := renameio.NewPendingFile(path, permissions)
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // Only a temporary file remains after a failure.
	if err := keepOwner(file.File, referencePath); err != nil {
		return fmt.Errorf("keep the owner of %s: %w", path, err)
	}
	if err := copyACL(file.File, referencePath); err != nil {
		return fmt.Errorf("keep the ACL of %s: %w", path, err)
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
	const unchanged = -1
	userID, groupID := unchanged, unchanged
	info, err := os.Stat(path)
	if err != nil {
		if info, err = os.Stat(filepath.Dir(path)); err != nil {
			return err
		}
	} else if ownerID := int(info.Sys().(*syscall.Stat_t).Uid); os.Geteuid() != 0 && os.Geteuid() != ownerID && !canFormerOwnerRead(path, info) {
		return fmt.Errorf("user %d could no longer read the file: run the command as that user or as root", ownerID)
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

// canFormerOwnerRead reports whether the owner of a file could read one with the same mode and group, but another owner.
func canFormerOwnerRead(path string, info os.FileInfo) bool {
	status := info.Sys().(*syscall.Stat_t)
	if status.Uid == 0 || info.Mode()&worldReadable != 0 {
		return true
	}
	owner, err := user.LookupId(strconv.Itoa(int(status.Uid)))
	if err != nil || info.Mode()&groupReadable == 0 || isGroupDeniedByACL(path) {
		return false
	}
	groupIDs, _ := owner.GroupIds() // After a failure, only the primary group is known.
	return slices.Contains(append(groupIDs, owner.Gid), strconv.Itoa(int(status.Gid)))
}

// isGroupDeniedByACL is needed because the group bits in the mode of a file with an ACL are only its mask.
func isGroupDeniedByACL(path string) bool {
	const headerBytes, entryBytes, owningGroupTag = 4, 8, 0x04
	acl, err := readACL(path)
	for offset := headerBytes; offset+entryBytes <= len(acl); offset += entryBytes {
		if binary.LittleEndian.Uint16(acl[offset:]) == owningGroupTag {
			return binary.LittleEndian.Uint16(acl[offset+2:])&unix.R_OK == 0
		}
	}
	return err != nil
}

const aclAttribute = "system.posix_acl_access"

// readACL returns the POSIX access control list of path, or nil if it has none.
func readACL(path string) ([]byte, error) {
	const maxAttributeBytes = 64 << 10
	value := make([]byte, maxAttributeBytes)
	length, err := unix.Getxattr(path, aclAttribute, value)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return value[:length], nil
}

// copyACL gives file the ACL of path, if that has one.
func copyACL(file *os.File, path string) error {
	acl, err := readACL(path)
	if acl == nil {
		return err
	}
	return unix.Fsetxattr(int(file.Fd()), aclAttribute, acl, 0)
}

// lockDirectory serializes the commands that read, edit and replace a file. The caller closes the lock.
func (c *Credentials) lockDirectory() (*flock.Flock, error) {
	lock := flock.New(c.Directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", c.Directory, err)
	}
	return lock, nil
}
