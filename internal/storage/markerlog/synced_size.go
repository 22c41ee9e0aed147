package markerlog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"

	"github.com/sovira/vodstore/internal/platform/fsync"
)

// sizeFileName stores a syncedPrefix. A log that does not begin with it has lost synced markers.
const sizeFileName = "markers.size"

// syncedPrefix describes bytes at the start of the log that are durable.
type syncedPrefix struct {
	size int64
	// checksum is the CRC-32 of the last checkedBytes. v0.7.0 stored neither.
	checkedBytes int64
	checksum     uint32
}

// lostPrefix stands for a size file that has been lost. No log is as long.
var lostPrefix = syncedPrefix{size: math.MaxInt64}

func (l *Log) readSizeFile() (prefix syncedPrefix, isValid bool) {
	l.sizeMutex.Lock()
	defer l.sizeMutex.Unlock()
	var fields [20]byte
	line, err := os.ReadFile(l.sizePath)
	isValid = err == nil && parseLine(line, nil, &fields)
	return syncedPrefix{int64(binary.LittleEndian.Uint64(fields[:])), int64(binary.LittleEndian.Uint64(fields[8:])), binary.LittleEndian.Uint32(fields[16:])}, isValid
}

// readSyncedPrefix returns the zero value if the disk has never had a size file.
func (l *Log) readSyncedPrefix() syncedPrefix {
	prefix, isValid := l.readSizeFile()
	if !isValid && l.ReadRoster().HasSizeFile {
		return lostPrefix
	}
	return prefix
}

// writeSizeFile overwrites the file in place, with a constant length.
func (l *Log) writeSizeFile(prefix syncedPrefix) error {
	l.sizeMutex.Lock()
	defer l.sizeMutex.Unlock()
	fields := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(prefix.size)), uint64(prefix.checkedBytes))
	file, err := os.OpenFile(l.sizePath, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	line := appendLine(nil, binary.LittleEndian.AppendUint32(fields, prefix.checksum))
	_, err = file.Write(line)
	if info, statErr := file.Stat(); err == nil && statErr == nil && info.Size() > int64(len(line)) {
		err = file.Truncate(int64(len(line)))
	}
	return errors.Join(err, file.Close())
}

// extendToSize returns the prefix of file that ends at size, which is at least p.size.
func (p syncedPrefix) extendToSize(file io.ReaderAt, size int64) (syncedPrefix, error) {
	chunk := make([]byte, min(size-p.size, readBufferBytes))
	for p.size < size {
		count, err := file.ReadAt(chunk[:min(size-p.size, readBufferBytes)], p.size)
		if err != nil {
			return p, err
		}
		p = syncedPrefix{p.size + int64(count), p.checkedBytes + int64(count), crc32.Update(p.checksum, crc32.IEEETable, chunk[:count])}
	}
	return p, nil
}

// isPrefixOf detects damage that looks like a torn append, such as zero bytes up to the end of a line.
func (p syncedPrefix) isPrefixOf(file io.ReaderAt, size int64) (bool, error) {
	if size < p.size {
		return false, nil
	}
	actual, err := syncedPrefix{size: p.size - p.checkedBytes}.extendToSize(file, p.size)
	return actual == p, err
}

// syncFile makes the log durable, and then records that prefix. The caller holds syncLock.
func (l *Log) syncFile() error {
	isLossRecorded, size := l.isLossRecorded.Swap(false), l.writtenSize.Load()
	file, err := os.Open(l.path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Sync(); err == nil && !l.isEntrySynced.Swap(true) {
		err = l.syncDirectory()
	}
	if err != nil {
		l.isEntrySynced.Store(false)
		return err
	}
	prefix := l.readSyncedPrefix()
	if isLossRecorded {
		prefix = syncedPrefix{}
	} else if prefix.size > size {
		return nil
	}
	// The previous prefix remains valid, so this needs no fsync, and may fail.
	if prefix, err = prefix.extendToSize(file, size); err == nil {
		_ = l.writeSizeFile(prefix)
	}
	return nil
}

// resetSyncedPrefix durably allows the log to be replaced.
func (l *Log) resetSyncedPrefix() error {
	if err := l.writeSizeFile(syncedPrefix{}); err != nil {
		return err
	}
	return fsync.SyncPaths(l.sizePath, filepath.Dir(l.path))
}

// createSizeFile makes a size file durable, so that its absence proves a loss from then on.
func (l *Log) createSizeFile() error {
	if _, isValid := l.readSizeFile(); !isValid {
		return l.resetSyncedPrefix()
	}
	return fsync.SyncPaths(l.sizePath, filepath.Dir(l.path))
}
