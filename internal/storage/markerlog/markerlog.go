// Package markerlog stores the markers of one disk in an append-only file (internal/storage/FORMAT.md).
package markerlog

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/fsync"
)

const (
	fileName = "markers.log"
	// minDoubledBytes is the size below which a log does not count as doubled.
	minDoubledBytes = 1 << 20
)

// Log is safe for concurrent use. It keeps no file open, so its disk can be replaced at any time.
type Log struct {
	path, sizePath string
	// The locks are semaphores, so that callers stop waiting for a hung disk. syncLock guards each SyncGroup.
	writeLock, syncLock *semaphore.Weighted
	sizeMutex           sync.Mutex // keeps a read of the size file from overlapping a write
	unsynced            atomic.Pointer[SyncGroup]
	// writtenSize is the size of the file after the last append or compaction.
	writtenSize atomic.Int64
	// baseSize is the size of the file after the last attempt to compact it, or else after the first append.
	baseSize atomic.Int64
	// isLossRecorded means that an append since the last sync has written a damage marker, which replaces the size file's evidence.
	isLossRecorded atomic.Bool
	// isEntrySynced means that the file has been neither created nor replaced since the last fsync of its directory.
	isEntrySynced atomic.Bool
	syncDirectory func() error
}

// New returns the log of a data directory.
func New(directory string) *Log {
	log := &Log{
		path: filepath.Join(directory, fileName), sizePath: filepath.Join(directory, sizeFileName),
		writeLock: semaphore.NewWeighted(1), syncLock: semaphore.NewWeighted(1),
		syncDirectory: func() error { return fsync.SyncPaths(directory) },
	}
	log.unsynced.Store(&SyncGroup{})
	return log
}

// Append writes markers, which survive the process at once and a power failure after Sync.
func (l *Log) Append(ctx context.Context, markers []video.Marker) (group *SyncGroup, err error) {
	var lines []byte
	var writtenAt int64
	for index := range markers {
		lines, writtenAt = appendLine(lines, &markers[index]), max(writtenAt, markers[index].WrittenAt)
	}
	err = l.runLocked(ctx, func() error {
		file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
		if err != nil {
			return err
		}
		err = l.writeLines(file, lines, writtenAt)
		reserveSpace(file)
		group = l.unsynced.Load()
		return errors.Join(err, file.Close())
	})
	return group, err
}

// writeLines first appends a damage marker with writtenAt if file was truncated, because its size will no longer show that.
func (l *Log) writeLines(file *os.File, lines []byte, writtenAt int64) error {
	info, err := file.Stat()
	if err != nil {
		return err
	} else if info.Size() == 0 {
		l.isEntrySynced.Store(false)
	}
	isTruncated := info.Size() < l.readSyncedPrefix().size
	if isTruncated {
		lines = append(appendLine(nil, &video.Marker{WrittenAt: writtenAt}), lines...)
	}
	if _, err = file.Write(lines); err == nil {
		l.writtenSize.Store(info.Size() + int64(len(lines)))
		l.baseSize.CompareAndSwap(0, l.writtenSize.Load())
		l.isLossRecorded.CompareAndSwap(false, isTruncated)
	}
	return err
}

// SyncGroup is the appends that share one fsync, and so its result: Linux reports a failed writeback only once.
type SyncGroup struct {
	isDone bool
	err    error
}

// Sync makes the appends of group durable. Unless another call has done so, it passes the fsync to
// schedule, which must either run it or return an error.
func (l *Log) Sync(ctx context.Context, group *SyncGroup, schedule func(sync func()) error) error {
	if err := l.syncLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.syncLock.Release(1)
	if group.isDone {
		return group.err
	}
	err := schedule(func() {
		l.unsynced.Store(&SyncGroup{})
		group.isDone, group.err = true, l.syncFile()
	})
	return cmp.Or(err, group.err)
}

// Scan visits the markers in the order of their writes, and reports whether damage has destroyed any. The argument is reused.
func (l *Log) Scan(ctx context.Context, visit func(*video.Marker)) (isDamaged bool, err error) {
	hasDamageMarker := false
	err = l.readFile(ctx, func(file io.Reader, size int64, hasLostLines bool) (err error) {
		isDamaged, err = scanLines(io.LimitReader(file, size), func(marker *video.Marker) {
			if isDamageMarker(marker) {
				hasDamageMarker = true
			} else {
				visit(marker)
			}
		})
		isDamaged = isDamaged || hasLostLines
		return err
	})
	return isDamaged || hasDamageMarker, err
}

// isDamageMarker recognizes the marker that replaces damaged or lost lines.
func isDamageMarker(marker *video.Marker) bool {
	return marker.VideoID == "" && marker.Key == video.CopyKey{}
}

// readFile treats an absent file as empty. size is the end of an append, and includes all that began earlier.
func (l *Log) readFile(ctx context.Context, read func(file io.Reader, size int64, hasLostLines bool) error) error {
	var file *os.File
	var info fs.FileInfo
	var synced syncedPrefix
	err := l.runLocked(ctx, func() (err error) {
		synced = l.readSyncedPrefix()
		if file, err = os.Open(l.path); err == nil {
			info, err = file.Stat()
		}
		return err
	})
	if file != nil {
		defer file.Close()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return read(strings.NewReader(""), 0, synced.size > 0)
	} else if err != nil {
		return err
	}
	isIntact, err := synced.isPrefixOf(file, info.Size())
	if err != nil {
		return err
	}
	return read(file, info.Size(), !isIntact)
}

// HasDoubled reports whether appends have doubled the log since the last call of Compact. Each drain repeats many markers.
func (l *Log) HasDoubled() bool {
	return l.writtenSize.Load() > max(2*l.baseSize.Load(), minDoubledBytes)
}

// Compact atomically removes repeated and superseded markers, and those for which isObsolete is true. It replaces damaged lines by one
// marker that has only the time now. Appends wait only while it copies the lines that were added meanwhile. Calls must not be concurrent.
func (l *Log) Compact(ctx context.Context, now time.Time, isObsolete func(*video.Marker) bool) error {
	defer func() { l.baseSize.Store(l.writtenSize.Load()) }()
	return l.readFile(ctx, func(source io.Reader, size int64, hasLostLines bool) error {
		if size == 0 {
			return nil // If the file is absent, source would not yield concurrent appends.
		}
		lines, isDamaged, err := selectLines(io.LimitReader(source, size), isObsolete)
		if isDamaged || hasLostLines {
			lines = appendLine(lines, &video.Marker{WrittenAt: now.Unix()})
		}
		if err != nil || int64(len(lines)) == size && !hasLostLines {
			return err
		}
		return l.replaceFile(ctx, lines, source)
	})
}

// replaceFile makes lines and the unread rest of source the content of the log.
func (l *Log) replaceFile(ctx context.Context, lines []byte, source io.Reader) error {
	target, err := renameio.NewPendingFile(l.path, renameio.WithTempDir(filepath.Dir(l.path)), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = target.Cleanup() }() // only a temporary file remains after a failure
	_, err = target.Write(lines)
	allocateReserve(target.File)
	if err := errors.Join(err, target.Sync()); err != nil {
		return err
	}
	if err := l.syncLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.syncLock.Release(1)
	return l.runLocked(ctx, func() error {
		copiedBytes, err := io.Copy(target, source)
		if err != nil {
			return err
		}
		if err := l.resetSyncedPrefix(); err != nil {
			return err
		}
		l.isEntrySynced.Store(false)
		if err := target.CloseAtomicallyReplace(); err != nil {
			return err
		}
		l.writtenSize.Store(int64(len(lines)) + copiedBytes)
		return l.syncFile()
	})
}

func (l *Log) runLocked(ctx context.Context, task func() error) error {
	if err := l.writeLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.writeLock.Release(1)
	return task()
}
