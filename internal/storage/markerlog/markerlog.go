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
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/fsync"
	"github.com/sovira/vodstore/internal/platform/storedcbor"
)

const (
	fileName        = "markers.log"
	formatVersion   = 1
	checksumBytes   = 8
	readBufferBytes = 64 << 10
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
func appendLine(lines []byte, value any) []byte {
	encoded, _ := cbor.Marshal(value) // Integers, strings and byte slices cannot fail.
	payload := append([]byte{formatVersion}, encoded...)
	return base64.StdEncoding.AppendEncode(append(lines, '\n'), binary.LittleEndian.AppendUint64(payload, xxh3.Hash(payload)))
}

// parseLine may overwrite scratch, which may be nil.
func parseLine(line, scratch []byte, value any) (isValid bool) {
	decoded, err := base64.StdEncoding.AppendDecode(scratch[:0], line)
	end := len(decoded) - checksumBytes
	if err != nil || end < 1 || decoded[0] != formatVersion || binary.LittleEndian.Uint64(decoded[end:]) != xxh3.Hash(decoded[:end]) {
		return false
	}
	return storedcbor.Unmarshal(decoded[1:end], value) == nil
}

// Append writes markers, which survive the process at once and a power failure after Sync.
func (l *Log) Append(ctx context.Context, markers []video.Marker) error {
	var lines []byte
	for index := range markers {
		lines = appendLine(lines, &markers[index])
	}
	return l.runLocked(ctx, func() error {
		file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		_, err = file.Write(lines)
		l.isDirty.Store(true)
		return errors.Join(err, file.Close())
	})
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

// Scan visits the markers in the order of their writes. It skips damaged lines. The argument is reused.
func (l *Log) Scan(visit func(*video.Marker)) error {
	file, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return scanLines(file, visit)
}

func scanLines(input io.Reader, visit func(*video.Marker)) error {
	lines, scratch, marker := bufio.NewScanner(input), make([]byte, readBufferBytes), new(video.Marker)
	lines.Buffer(make([]byte, readBufferBytes), math.MaxInt)
	for lines.Scan() {
		if *marker = (video.Marker{}); parseLine(lines.Bytes(), scratch, marker) {
			visit(marker)
		}
	}
	return lines.Err()
}

// Compact atomically removes repeated markers, and those for which isObsolete is true. Appends wait
// only while it copies the lines that were added meanwhile. Calls must not be concurrent.
func (l *Log) Compact(ctx context.Context, isObsolete func(*video.Marker) bool) error {
	source, err := os.Open(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer source.Close()
	var info fs.FileInfo
	// No append is in progress under the lock, so the size is the end of a line.
	if err := l.runLocked(ctx, func() (err error) { info, err = source.Stat(); return err }); err != nil {
		return err
	}
	lines, err := selectLines(io.LimitReader(source, info.Size()), isObsolete)
	if err != nil || int64(len(lines)) == info.Size() {
		return err
	}
	target, err := renameio.NewPendingFile(l.path, renameio.WithTempDir(filepath.Dir(l.path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = target.Cleanup() }() // only a temporary file remains after a failure
	_, err = target.Write(lines)
	if err := errors.Join(err, target.Sync()); err != nil {
		return err
	}
	return l.runLocked(ctx, func() error {
		if _, err := io.Copy(target, source); err != nil {
			return err
		}
		defer l.isDirty.Store(true) // The directory needs a sync.
		return target.CloseAtomicallyReplace()
	})
}

// selectLines returns the latest of each set of equal markers in input, unless it is obsolete.
func selectLines(input io.Reader, isObsolete func(*video.Marker) bool) (lines []byte, err error) {
	var distinct []*video.Marker
	byContent := map[xxh3.Uint128]*video.Marker{}
	err = scanLines(input, func(marker *video.Marker) {
		content := *marker
		content.WrittenAt = 0
		if hash := xxh3.Hash128(appendLine(nil, &content)); byContent[hash] != nil {
			byContent[hash].WrittenAt = max(byContent[hash].WrittenAt, marker.WrittenAt)
		} else {
			content.WrittenAt = marker.WrittenAt
			distinct, byContent[hash] = append(distinct, &content), &content
		}
	})
	for _, marker := range slices.DeleteFunc(distinct, isObsolete) {
		lines = appendLine(lines, marker)
	}
	return lines, err
}

func (l *Log) runLocked(ctx context.Context, task func() error) error {
	if err := l.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.writeLock.Release(1)
	return task()
}
