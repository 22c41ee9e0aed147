package markerlog

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

// sizeFileName stores a lower bound of the log's durable size. A shorter log has lost synced markers.
const sizeFileName = "markers.size"

// readSyncedSize returns 0 if the size file is absent or damaged.
func (l *Log) readSyncedSize() int64 {
	var size [8]byte
	if line, err := os.ReadFile(l.sizePath); err != nil || !parseLine(line, nil, &size) {
		return 0
	}
	return int64(binary.LittleEndian.Uint64(size[:]))
}

// syncFile makes the log durable, and then records its size. The caller holds syncLock.
func (l *Log) syncFile() error {
	size := binary.LittleEndian.AppendUint64(nil, uint64(l.writtenSize.Load()))
	if err := fsync.SyncPaths(l.path, filepath.Dir(l.path)); err != nil {
		return err
	}
	// The previous size remains a lower bound, so this overwrite of constant length needs no fsync, and may fail.
	if file, err := os.OpenFile(l.sizePath, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		defer file.Close()
		_, _ = file.Write(appendLine(nil, size))
	}
	return nil
}

// removeSyncedSize durably allows the log to shrink. The caller holds syncLock.
func (l *Log) removeSyncedSize() error {
	if err := os.Remove(l.sizePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return fsync.SyncPaths(filepath.Dir(l.path))
}
