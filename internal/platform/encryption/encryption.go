// Package encryption tells whether dm-crypt encrypts the device of a directory. It encrypts nothing itself.
package encryption

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ErrUnencrypted is the refusal of --require-encryption.
var ErrUnencrypted = errors.New("--require-encryption is set")

// encryptingPrefixes begin the UUIDs that cryptsetup gives to mappings. Those of dm-verity and dm-integrity are not among them.
var encryptingPrefixes = []string{"CRYPT-LUKS1-", "CRYPT-LUKS2-", "CRYPT-PLAIN-"}

// CheckDirectory returns nil if all of the device that holds directory, or would hold it once created, is encrypted.
func CheckDirectory(directory string) error {
	var status unix.Stat_t
	err := unix.Stat(directory, &status)
	if parent := filepath.Dir(directory); errors.Is(err, fs.ErrNotExist) && parent != directory {
		return CheckDirectory(parent)
	} else if err != nil {
		return fmt.Errorf("stat %s: %w", directory, err)
	}
	if err := checkDevice(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(status.Dev), unix.Minor(status.Dev))); err != nil {
		return fmt.Errorf("%w, but %s is not on dm-crypt: %w", ErrUnencrypted, directory, err)
	}
	return nil
}

// checkDevice takes a block device's directory in sysfs. A logical volume or an array is encrypted if all its members are.
func checkDevice(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return fmt.Errorf("its file system has no block device: %w", err)
	}
	if _, err := os.Stat(filepath.Join(path, "partition")); err == nil {
		path = filepath.Dir(path)
	}
	uuid, _ := os.ReadFile(filepath.Join(path, "dm", "uuid")) // Only the device mapper has it.
	if slices.ContainsFunc(encryptingPrefixes, func(prefix string) bool { return strings.HasPrefix(string(uuid), prefix) }) {
		return nil
	}
	members, err := os.ReadDir(filepath.Join(path, "slaves"))
	if err != nil || len(members) == 0 {
		return fmt.Errorf("it reaches the device %s unencrypted", filepath.Base(path))
	}
	for _, member := range members {
		if err := checkDevice(filepath.Join(path, "slaves", member.Name())); err != nil {
			return err
		}
	}
	return nil
}
