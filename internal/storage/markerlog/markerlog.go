// Package markerlog stores the markers of one disk in an append-only file (docs/formats.md).
package markerlog

import (
	"bufio"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

const (
	fileName      = "markers.log"
	formatVersion = 1
	checksumBytes = 8
	maxLineBytes  = 64 << 10
)

// Log is safe for concurrent use. It keeps no file open, so its disk can be replaced at any time.
type Log struct {
	path string
	// writeLock is a semaphore, so that callers stop waiting for a hung disk.
	writeLock *semaphore.Weighted
	isDirty   atomic.Bool
}

// New returns the log of a data directory.
func New(directory string) *Log {
	return &Log{path: filepath.Join(directory, fileName), writeLock: semaphore.NewWeighted(1)}
}

// appendLine starts with the separator, so that a torn line does not damage the next one.
func appendLine(lines []byte, marker *video.Marker) []byte {
	encoded, _ := cbor.Marshal(marker) // Integers, strings and byte slices cannot fail.
	payload := append([]byte{formatVersion}, encoded...)
	return base64.StdEncoding.AppendEncode(append(lines, '\n'), binary.LittleEndian.AppendUint64(payload, xxh3.Hash(payload)))
}

func parseLine(line []byte) (marker video.Marker, isValid bool) {
	decoded, err := base64.StdEncoding.AppendDecode(nil, line)
	end := len(decoded) - checksumBytes
	if err != nil || end < 1 || decoded[0] != formatVersion || binary.LittleEndian.Uint64(decoded[end:]) != xxh3.Hash(decoded[:end]) {
		return marker, false
	}
	err = cbor.Unmarshal(decoded[1:end], &marker)
	return marker, err == nil
}

// Append writes markers, which survive the process at once and a power failure after Sync.
func (l *Log) Append(ctx context.Context, markers []video.Marker) error {
	var lines []byte
	for index := range markers {
		lines = appendLine(lines, &markers[index])
	}
	if err := l.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.writeLock.Release(1)
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	l.isDirty.Store(true)
	return errors.Join(err, file.Close())
}

// IsDirty reports whether markers were appended since the last Sync.
func (l *Log) IsDirty() bool { return l.isDirty.Load() }

// Sync makes the appended markers durable. After an error the log stays dirty, unless its file is gone.
func (l *Log) Sync() error {
	l.isDirty.Store(false)
	err := fsync.SyncPaths(l.path, filepath.Dir(l.path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		l.isDirty.Store(true)
	}
	return err
}

// Scan visits the markers in the order of their writes. It skips damaged lines.
func (l *Log) Scan(visit func(*video.Marker)) error {
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for reader := bufio.NewReaderSize(file, maxLineBytes); ; {
		line, err := reader.ReadSlice('\n')
		if marker, isValid := parseLine(line); isValid {
			visit(&marker)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

// Compact atomically removes the markers for which isObsolete is true.
func (l *Log) Compact(ctx context.Context, isObsolete func(*video.Marker) bool) error {
	if err := l.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.writeLock.Release(1)
	var lines []byte
	removedCount := 0
	err := l.Scan(func(marker *video.Marker) {
		if isObsolete(marker) {
			removedCount++
		} else {
			lines = appendLine(lines, marker)
		}
	})
	if err != nil || removedCount == 0 {
		return err
	}
	return renameio.WriteFile(l.path, lines, 0o600, renameio.WithTempDir(filepath.Dir(l.path)))
}
