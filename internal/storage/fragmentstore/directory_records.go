package fragmentstore

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/sovira/vodstore/internal/model/cluster"
)

const (
	recordsDirectoryName = "directories"
	maxRecordBytes       = 4 << 20
)

func (d *disk) getRecordPath(nodeName string) string {
	return filepath.Join(d.root, recordsDirectoryName, fmt.Sprintf("%016x", xxh3.HashString(nodeName)))
}

func encodeDirectoryRecord(record cluster.DirectoryRecord) []byte {
	encoded, _ := json.Marshal(record) // Strings and integers cannot fail.
	return fmt.Appendf(nil, "%s\n%016x\n", encoded, xxh3.Hash(encoded))
}

// readDirectoryRecord returns nil if the file is absent or damaged.
func (d *disk) readDirectoryRecord(nodeName string) (map[string]cluster.DataDirectory, error) {
	file, err := d.store.config.FileSystem.Open(d.getRecordPath(nodeName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, maxRecordBytes))
	encoded, checksum, _ := bytes.Cut(content, []byte{'\n'})
	var record cluster.DirectoryRecord
	if err != nil || string(checksum) != fmt.Sprintf("%016x\n", xxh3.Hash(encoded)) || json.Unmarshal(encoded, &record) != nil || record.NodeName != nodeName {
		return nil, err
	}
	return record.ByPath, nil
}

func (d *disk) writeDirectoryRecord(record cluster.DirectoryRecord) error {
	session := d.session.Load()
	session.recordMutex.Lock()
	defer session.recordMutex.Unlock()
	if stored, _ := d.readDirectoryRecord(record.NodeName); maps.Equal(stored, record.ByPath) { // An unreadable file is replaced.
		return nil
	}
	if err := d.checkOwner(); err != nil { // The disk may have been unmounted since the last probe.
		return err
	}
	fileSystem, path := d.store.config.FileSystem, d.getRecordPath(record.NodeName)
	if err := makeDurableDirectory(fileSystem, filepath.Dir(path)); err != nil {
		return err
	}
	if err := writeSyncedFile(fileSystem, path+temporarySuffix, encodeDirectoryRecord(record)); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+temporarySuffix, path); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// WriteDirectoryRecord stores record, of this node or another one, on every available disk. It fails unless one has it.
func (s *Store) WriteDirectoryRecord(ctx context.Context, record cluster.DirectoryRecord) error {
	failures := make([]error, len(s.disks))
	var writes sync.WaitGroup
	for diskIndex, disk := range s.disks {
		writes.Go(func() { failures[diskIndex] = disk.run(ctx, func() error { return disk.writeDirectoryRecord(record) }) })
	}
	if writes.Wait(); slices.Contains(failures, nil) {
		return nil
	}
	return errors.Join(failures...)
}

// ReadDirectoryRecord merges the records of nodeName on all disks. It fails if it finds none and a disk is unreadable.
func (s *Store) ReadDirectoryRecord(ctx context.Context, nodeName string) (map[string]cluster.DataDirectory, error) {
	merged := map[string]cluster.DataDirectory{}
	var failure error
	for _, disk := range s.disks {
		byPath, err := runOnDisk(ctx, disk, func() (map[string]cluster.DataDirectory, error) { return disk.readDirectoryRecord(nodeName) })
		MergeDirectories(merged, byPath)
		failure = errors.Join(failure, err)
	}
	if len(merged) == 0 {
		return nil, failure
	}
	return merged, nil
}

// MergeDirectories adds source to target. Either may be outdated, so of one node's entries for a path it keeps the deeper mount.
func MergeDirectories(target, source map[string]cluster.DataDirectory) {
	for path, directory := range source {
		previous, exists := target[path]
		if !exists || directory.NodeID > previous.NodeID || directory.NodeID == previous.NodeID && isOnParentFileSystem(previous, directory) {
			target[path] = directory
		}
	}
}

// loadKnownDirectories merges Config.KnownDirectories, which may be from a backup, with the records on the disks or from Config.RecoverDirectories. It writes nothing.
func (s *Store) loadKnownDirectories(ctx context.Context) (err error) {
	var known, recovered map[string]cluster.DataDirectory
	hasNodeID := func(disk *disk) bool {
		identity, err := runOnDisk(ctx, disk, func() (identityFile, error) {
			return readIdentity(s.config.FileSystem, filepath.Join(disk.root, identityFileName))
		})
		return err == nil && identity.NodeID != 0
	}
	isAccepted := func(disk *disk) bool {
		directory := known[disk.root]
		_, err := runOnDisk(ctx, disk, func() (cluster.DataDirectory, error) { return disk.checkMounted(directory) })
		return err == nil
	}
	mayLackMount := func(disk *disk) bool {
		isEmpty, err := runOnDisk(ctx, disk, disk.isInEmptyDirectory)
		return isEmpty || err != nil
	}
	needsRecovery := func() bool {
		stored, _ := s.ReadDirectoryRecord(ctx, s.config.Owner.NodeName) // The claim reports an unreadable disk.
		known = map[string]cluster.DataDirectory{}
		MergeDirectories(known, s.config.KnownDirectories)
		MergeDirectories(known, stored)
		return len(stored) == 0 && !slices.ContainsFunc(s.disks, hasNodeID) && slices.ContainsFunc(s.disks, isAccepted)
	}
	if needsRecovery() && s.config.RecoverDirectories != nil {
		recovered, err = s.config.RecoverDirectories(needsRecovery, slices.ContainsFunc(s.disks, mayLackMount))
	}
	MergeDirectories(known, recovered)
	for _, disk := range s.disks {
		disk.known.Store(new(known[disk.root]))
	}
	return err
}
