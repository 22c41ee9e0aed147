package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/arena"
)

const (
	// writebackBytes is the interval at which a large file is sent to the disk, which keeps its
	// final sync short.
	writebackBytes = 2 << 20
	// evictionLagBytes gives a range the time to reach the disk before it is evicted.
	evictionLagBytes = 2 * writebackBytes
)

// Writer creates one copy. ReserveBlock, Commit and Close are called from one goroutine, and the
// last two only after every WriteBlock has returned.
type Writer struct {
	// EvictsPages keeps all but the start of the copy out of the page cache. Set it before the first write.
	EvictsPages bool

	store   *Store
	disk    *disk
	session *diskSession // that counts the writer
	ctx     context.Context
	cancel  context.CancelCauseFunc
	header  header
	file    File
	// allocation is the extent of arena that file covers, or nil for an ordinary file.
	arena          *diskArena
	allocation     *arena.Allocation
	temporaryName  string // never changes
	temporaryPath  string // empty once the file is renamed or removed
	expectedBytes  int64
	mayUseReserve  bool
	modifiedAt     time.Time // of the file, unless it is zero
	allocatedBytes atomic.Int64
	writtenBytes   atomic.Int64
	// pendingCalls counts file system calls in progress, and progressAt is when the count last
	// left zero or one of them returned.
	pendingCalls atomic.Int32
	progressAt   atomic.Pointer[time.Time]
}

// Slot is the position of one block in a copy.
type Slot struct {
	objectIndex int
	fileOffset  int64
	length      int
}

type reserveContextKey struct{}

// WithReserve returns a context in which Create accepts a copy on a full disk, because it records a removal that frees space.
func WithReserve(ctx context.Context) context.Context {
	return context.WithValue(ctx, reserveContextKey{}, true)
}

// Create starts a copy on a writable disk with room for expectedBytes: the one whose path is
// preferredDisk, if possible. The caller must close it. A read replica must not exceed expectedBytes, unless that is 0.
func (s *Store) Create(ctx context.Context, identity Identity, expectedBytes int64, preferredDisk string) (*Writer, error) {
	writer, err := s.createWriter(ctx, identity, expectedBytes, preferredDisk)
	if err == nil {
		writer.placeInArena(0)
	}
	return writer, err
}

func (s *Store) createWriter(ctx context.Context, identity Identity, expectedBytes int64, preferredDisk string) (*Writer, error) {
	if err := video.ValidateStoredID(identity.VideoID); err != nil {
		return nil, err
	}
	writer := &Writer{store: s, header: header{Identity: identity}, expectedBytes: expectedBytes, mayUseReserve: ctx.Value(reserveContextKey{}) != nil}
	writer.temporaryName = fmt.Sprintf("%s.%016x%s", identity.Key, rand.Uint64(), temporarySuffix)
	writer.ctx, writer.cancel = context.WithCancelCause(ctx)
	s.mutex.Lock()
	deleted := s.tombstones.contains(identity.Key)
	s.writers[writer] = struct{}{}
	s.mutex.Unlock()
	err := fmt.Errorf("%w: %s", ErrDeleted, identity.Key)
	if !deleted {
		err = writer.createFile(expectedBytes, preferredDisk)
	}
	if err != nil {
		writer.Close()
		return nil, err
	}
	return writer, nil
}

// createFile tries disks until one works; each failure excludes a disk from the next selection.
func (w *Writer) createFile(expectedBytes int64, preferredDisk string) (err error) {
	for range w.store.disks {
		if w.disk, err = w.store.selectDisk(w.header.Key, expectedBytes, preferredDisk); err != nil {
			for _, disk := range w.store.disks { // ext4 shows the space of a deleted file only after a delay.
				_ = disk.run(w.ctx, disk.measureSpace) // The next probe reports an error.
			}
			w.disk, err = w.store.selectDisk(w.header.Key, expectedBytes, preferredDisk)
		}
		if err != nil && w.mayUseReserve {
			w.disk = w.store.findDiskWithReserve(expectedBytes)
		}
		if w.disk == nil {
			return err
		}
		path := filepath.Join(w.disk.directory, w.temporaryName)
		if w.file, err = w.disk.createFile(path); w.disk.recordFailure(err) == nil {
			w.temporaryPath, w.session = path, w.disk.session.Load()
			w.session.writerCount.Add(1)
			return nil
		}
	}
	return err
}

// createFile gives up when an outage begins, and no sooner, so that callers bound the threads that are stuck.
func (d *disk) createFile(path string) (File, error) {
	session := d.session.Load()
	return runOnDisk(context.Background(), d, func() (File, error) {
		file, err := d.store.config.FileSystem.Create(path)
		if err == nil && session.ctx.Err() != nil {
			return nil, errors.Join(context.Cause(session.ctx), file.Close())
		}
		return file, err
	})
}

// isAbandonedFile reports whether name is a temporary file without a Writer, which a failing disk
// did not remove. A Writer is registered before it creates its file.
func (s *Store) isAbandonedFile(name string) bool {
	if !strings.HasSuffix(name, temporarySuffix) {
		return false
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for writer := range s.writers {
		if writer.temporaryName == name {
			return false
		}
	}
	return true
}

// selectDisk returns the preferred disk, or draws one in proportion to its space for key.
func (s *Store) selectDisk(key video.CopyKey, expectedBytes int64, preferredDisk string) (selected *disk, err error) {
	var totalFreeBytes int64
	for _, disk := range s.disks {
		status := disk.getStatus()
		if key.IsReplica() {
			status.FreeBytes -= status.ReplicaBytes + disk.getHeadroomBytes()
		}
		if status.Error != nil || status.FreeBytes < max(expectedBytes, 1) {
			err = cmp.Or(status.Error, err)
		} else if disk.root == preferredDisk {
			return disk, nil
		} else if totalFreeBytes += status.FreeBytes; rand.Int64N(totalFreeBytes) < status.FreeBytes {
			selected = disk
		}
	}
	if selected == nil {
		return nil, errors.Join(fmt.Errorf("%w: no writable disk has room for %d bytes", ErrNoSpace, expectedBytes), err)
	}
	return selected, nil
}

// findDiskWithReserve returns a working disk with expectedBytes left of its removalBytes, or nil.
func (s *Store) findDiskWithReserve(expectedBytes int64) *disk {
	for _, disk := range s.disks {
		state := disk.getStatus().State
		if (state == api.DiskHealthy || state == api.DiskFull) && disk.failure.Load() == nil && disk.freeBytes.Load()+disk.removalBytes.Load() > expectedBytes {
			return disk
		}
	}
	return nil
}

// Context ends when the copy is deleted, a write fails, or the context given to Create ends.
func (w *Writer) Context() context.Context { return w.ctx }

// DiskIndex returns the disk that receives the copy.
func (w *Writer) DiskIndex() int { return w.disk.index }

// GetHeaderSize returns the size of the header that Commit writes.
func (w *Writer) GetHeaderSize() int { return int(w.header.getHeaderSize()) }

// ReserveBlock assigns the position of the next object's block.
func (w *Writer) ReserveBlock(length int) Slot {
	slot := Slot{objectIndex: int(w.header.Range.First + w.header.blockCount), fileOffset: w.header.getManifestOffset(), length: length}
	w.header.blockCount++
	w.header.blockBytes += int64(length)
	return slot
}

// VerifyBlock returns erasure.ErrCorrupt unless block belongs in slot. It may be called concurrently.
func (w *Writer) VerifyBlock(slot Slot, block []byte) error {
	if len(block) != slot.length || len(block) > maxPayloadBytes {
		return fmt.Errorf("%w: block of object_index=%d has %d bytes, expected %d and at most %d",
			erasure.ErrCorrupt, slot.objectIndex, len(block), slot.length, maxPayloadBytes)
	}
	return erasure.VerifyBlock(w.header.Key.Version, w.header.Key.Fragment, slot.objectIndex, block)
}

// WriteBlock writes a verified block. It may be called concurrently. An error fails the copy.
func (w *Writer) WriteBlock(slot Slot, block []byte) error {
	w.allocateThrough(slot.fileOffset + int64(len(block)))
	if err := w.writeRange(block, slot.fileOffset); err != nil {
		return err
	}
	w.writtenBytes.Add(int64(len(block)))
	start, end := slot.fileOffset/writebackBytes*writebackBytes, (slot.fileOffset+int64(len(block)))/writebackBytes*writebackBytes
	if end == start {
		return nil
	}
	return w.callDisk(func() error {
		w.file.StartWriteback(start, end-start)
		w.evictPagesBefore(end - evictionLagBytes)
		return nil
	})
}

func (w *Writer) evictPagesBefore(end int64) {
	if w.EvictsPages && end > writebackBytes {
		w.file.Evict(writebackBytes, end-writebackBytes)
	}
}

func (w *Writer) writeRange(data []byte, fileOffset int64) error {
	if err := w.checkExtent(fileOffset + int64(len(data))); err != nil {
		return err
	}
	if fileOffset+int64(len(data)) > w.allocatedBytes.Load() { // allocateThrough has charged its own range.
		w.disk.unwrittenBytes.Add(int64(len(data)))
		defer w.disk.unwrittenBytes.Add(-int64(len(data)))
		if freeBytes := w.disk.freeBytes.Add(-int64(len(data))); freeBytes < 0 && (!w.mayUseReserve || freeBytes+w.disk.removalBytes.Load() < 0) {
			w.makeRoom()
		}
	}
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return w.callDisk(func() error {
		_, err := w.file.WriteAt(data, fileOffset)
		return err
	})
}

// makeRoom shrinks the arena and evicts replicas until the disk has its reserve again, or fails the copy.
// A replica evicts no other.
func (w *Writer) makeRoom() {
	var err error
	if !w.header.Key.IsReplica() {
		err = w.disk.evictReplicas(w.ctx, 0)
	} else if err = w.disk.shrinkArena(w.ctx, 0); err == nil && w.disk.freeBytes.Load() < 0 {
		err = errNoReplicaLeft
	}
	if err != nil {
		w.cancel(fmt.Errorf("%w: %s is down to its reserve: %w", ErrNoSpace, w.disk.root, err))
	}
}

// callDisk makes call visible to CheckProgress. An error fails the copy and the disk.
func (w *Writer) callDisk(call func() error) error {
	if w.pendingCalls.Load() == 0 {
		w.progressAt.Store(new(time.Now()))
	}
	w.pendingCalls.Add(1)
	err := call()
	w.progressAt.Store(new(time.Now()))
	w.pendingCalls.Add(-1)
	if err != nil {
		w.cancel(w.disk.recordFailure(err))
	}
	return err
}

// CheckProgress fails the copy and its disk if no pending file system call has returned within
// timeout. It returns the cause if the copy has failed, and may be called concurrently.
func (w *Writer) CheckProgress(timeout time.Duration) error {
	if w.pendingCalls.Load() > 0 && time.Since(*w.progressAt.Load()) > timeout {
		w.cancel(w.disk.recordFailure(fmt.Errorf("a write to %s has not returned within %s", w.disk.root, timeout)))
	}
	return context.Cause(w.ctx)
}

// Close discards the copy unless it is committed.
func (w *Writer) Close() {
	w.cancel(nil)
	w.store.mutex.Lock()
	delete(w.store.writers, w)
	w.store.mutex.Unlock()
	if w.file != nil {
		_ = w.file.Close() // Sync has reported the write errors of a committed file.
		w.file = nil
		w.session.writerCount.Add(-1)
	}
	if w.temporaryPath != "" {
		_ = w.disk.recordFailure(w.disk.removeFile(w.temporaryPath))
		w.temporaryPath = ""
	}
}
