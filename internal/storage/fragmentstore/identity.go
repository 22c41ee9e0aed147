package fragmentstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
)

const identityFileName = "storage.json"

// Owner is the node that a data directory belongs to. It is zero from Format until the first claim.
type Owner struct {
	ClusterID string `json:"cluster_id"`
	NodeName  string `json:"node_name"`
}

type directoryIdentity struct {
	FormatVersion int `json:"format_version"`
	Owner
	NodeID video.NodeID `json:"node_id"` // 0 until the node has registered
}

// identityFile has a checksum to tell a damaged file from another node's.
type identityFile struct {
	directoryIdentity
	Checksum string `json:"checksum"`
	// DirectoryID is random. v0.6.0 ignores it, so Checksum does not cover it.
	DirectoryID string `json:"directory_id,omitempty"`
}

func (i directoryIdentity) computeChecksum() string {
	return fmt.Sprintf("%016x", xxh3.Hash(fmt.Appendf(nil, "%d %s %s %d", i.FormatVersion, i.ClusterID, i.NodeName, i.NodeID)))
}

func (f identityFile) encode() []byte {
	encoded, _ := json.Marshal(f) // Strings and integers cannot fail.
	return encoded
}

// makeDurableDirectory creates path and its missing parents, and makes them durable.
func makeDurableDirectory(fileSystem FileSystem, path string) error {
	parent := filepath.Dir(path)
	err := fileSystem.MakeDirectory(path)
	if errors.Is(err, fs.ErrNotExist) && parent != path {
		if err = makeDurableDirectory(fileSystem, parent); err == nil {
			err = fileSystem.MakeDirectory(path)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		// Its creator may not have synced it. A parent that cannot be opened is not the store's.
		_ = fileSystem.SyncDirectory(parent)
		return nil
	}
	if err != nil {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}

// claimDirectory checks the identity file of a data directory, and writes it if it is absent,
// damaged or lacks an ID. A nodeID of 0 matches any. It returns the file's content.
// Claiming a directory by mistake serves no wrong data, because copies identify themselves.
func claimDirectory(fileSystem FileSystem, directory string, owner Owner, nodeID video.NodeID, needsNewID bool) (identityFile, error) {
	path := filepath.Join(directory, identityFileName)
	actual, err := readIdentity(fileSystem, path)
	identity := directoryIdentity{FormatVersion: formatVersion, Owner: owner, NodeID: cmp.Or(nodeID, actual.NodeID)}
	expected := identityFile{identity, identity.computeChecksum(), actual.DirectoryID}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, erasure.ErrCorrupt):
	case err != nil:
		return actual, err
	case actual.directoryIdentity == directoryIdentity{FormatVersion: formatVersion}:
	case actual.directoryIdentity != identity && actual.directoryIdentity != directoryIdentity{FormatVersion: formatVersion, Owner: owner}:
		return actual, fmt.Errorf("%w: %s has %s, expected %s", ErrForeignDirectory, path, actual.encode(), expected.encode())
	}
	if needsNewID || expected.DirectoryID == "" {
		expected.DirectoryID = rand.Text()
	}
	if actual == expected {
		return actual, nil
	}
	if err = writeSyncedFile(fileSystem, path+temporarySuffix, expected.encode()); err == nil {
		err = fileSystem.Rename(path+temporarySuffix, path)
	}
	switch {
	case err == nil:
		return expected, fileSystem.SyncDirectory(directory)
	case actual.directoryIdentity == identity:
		return actual, nil // A full or read-only disk serves its copies without a new directory ID.
	}
	return actual, err
}

func readSmallFile(fileSystem FileSystem, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, 4<<10))
}

func readIdentity(fileSystem FileSystem, path string) (identity identityFile, err error) {
	content, err := readSmallFile(fileSystem, path)
	if err != nil {
		return identity, err
	}
	var parsed identityFile
	// A later format may define another checksum.
	if json.Unmarshal(content, &parsed) != nil || (parsed.FormatVersion <= formatVersion && parsed.Checksum != parsed.computeChecksum()) {
		return identity, erasure.ErrCorrupt
	}
	return parsed, nil
}

func (d *disk) readIdentity() (identityFile, error) {
	return readIdentity(d.store.config.FileSystem, filepath.Join(d.root, identityFileName))
}

// GetNodeID returns the node ID in the data directories, or 0 if they are new.
func (s *Store) GetNodeID() video.NodeID { return video.NodeID(s.nodeID.Load()) }

// SetNodeID records the ID that the catalog has assigned. It must precede the first ProbeDisk.
func (s *Store) SetNodeID(nodeID video.NodeID) {
	s.nodeID.Store(uint32(nodeID))
	for _, disk := range s.disks {
		_ = disk.recordFailure(disk.run(context.Background(), disk.claim))
	}
}

func writeSyncedFile(fileSystem FileSystem, path string, content []byte) error {
	file, err := fileSystem.Create(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(content, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
