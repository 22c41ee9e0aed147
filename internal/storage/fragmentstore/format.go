package fragmentstore

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/sovira/vodstore/internal/platform/encryption"
)

// ErrUnformatted refuses a data directory without an identity file. It may be the mount point of a missing disk.
var ErrUnformatted = errors.New("the data directory is not formatted")

// Format creates directory if necessary, and prepares it for the first storage node that uses it. It deletes
// nothing: it refuses a directory with any entry but copies, so that no marker log passes to another node.
// It can be repeated until a node has used the directory.
func Format(directory string) error {
	fileSystem, path := OSFileSystem{}, filepath.Join(directory, identityFileName)
	if err := makeDurableDirectory(fileSystem, directory); err != nil {
		return err
	}
	lock, err := fileSystem.LockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if identity, err := readIdentity(fileSystem, path); err == nil && identity.Owner == (Owner{}) {
		return errors.Join(copyOwner(directory, path), fileSystem.SyncDirectory(directory))
	} else if err == nil {
		return fmt.Errorf("%s belongs to node %q of cluster %s: to discard its data, delete its content and repeat the command", directory, identity.NodeName, identity.ClusterID)
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); name != copiesDirectoryName && name != arenaDirectoryName && name != "lost+found" && name != identityFileName+temporarySuffix && name[0] != '.' {
			return fmt.Errorf("%s contains %q, expected an empty directory, or one with only the directory %q of a storage node", directory, name, copiesDirectoryName)
		}
	}
	unowned := directoryIdentity{FormatVersion: formatVersion}
	if err := writeSyncedFile(fileSystem, path+temporarySuffix, identityFile{unowned, unowned.computeChecksum(), rand.Text()}.encode()); err != nil {
		return err
	}
	if err := copyOwner(directory, path+temporarySuffix); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(directory)
}

// copyOwner lets the directory's owner, who runs the node, read a file that root has written.
func copyOwner(directory, path string) error {
	info, err := os.Stat(directory)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
		return os.Chown(path, int(owner.Uid), int(owner.Gid))
	}
	return nil
}

// checkFormatted accepts a damaged identity file, which the claim rewrites.
func (d *disk) checkFormatted() error {
	if _, err := d.readIdentity(); errors.Is(err, fs.ErrNotExist) && !d.store.config.AutoFormat {
		return fmt.Errorf("%w: mount the disk of %s, or for a new disk, run vodstore storage format %[2]s", ErrUnformatted, d.root)
	}
	return nil
}

func (d *disk) checkEncrypted() error {
	if !d.store.config.RequireEncryption {
		return nil
	}
	defer d.calls.end(d.calls.begin(d.root, 0, hungReadTimeout))
	return encryption.CheckDirectory(d.root)
}
