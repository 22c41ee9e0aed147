package fragmentstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/sovira/vodstore/internal/format/erasure"
)

// Commit makes the copy durable and readable. It replaces an existing file of the same key and
// size, so a repeated write is idempotent. manifest is empty for a partial copy.
func (w *Writer) Commit(manifest []byte) error {
	header := &w.header
	header.manifestBytes = uint32(len(manifest))
	header.manifestChecksum = erasure.ChecksumManifest(header.Key.Version, manifest)
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	if written := w.writtenBytes.Load(); written != header.blockBytes || (!header.Range.IsWhole() && header.blockCount != header.Range.Count) {
		return fmt.Errorf("copy %s is incomplete: %d of %d bytes written, block_count=%d range_count=%d",
			header.Key, written, header.blockBytes, header.blockCount, header.Range.Count)
	}
	if len(manifest) > maxPayloadBytes || header.getFileSize() > maxFileBytes {
		return fmt.Errorf("copy %s is too large: manifest_bytes=%d file_bytes=%d", header.Key, len(manifest), header.getFileSize())
	}
	if err := w.writeRange(manifest, header.getManifestOffset()); err != nil {
		return err
	}
	if err := w.writeRange(header.encode(), 0); err != nil {
		return err
	}
	if err := w.callDisk(w.syncFile); err != nil {
		return err
	}
	w.evictPagesBefore(header.getFileSize())
	if err := w.beginCommit(); err != nil {
		return err
	}
	defer w.endCommit()
	return w.publishFile()
}

// beginCommit excludes other commits of the key, and makes a later Delete wait for this one.
func (w *Writer) beginCommit() error {
	store, key := w.store, w.header.Key
	for {
		store.mutex.Lock()
		other := store.commits[key]
		if existing, found := store.index.get(key); found && existing.getSize() != w.header.getFileSize() {
			w.cancel(fmt.Errorf("%w: %s has %d bytes, not %d", ErrConflict, key, existing.getSize(), w.header.getFileSize()))
		}
		if w.session != w.disk.session.Load() && w.disk.drain.Load() != nil { // The drain does not wait for this writer.
			w.cancel(fmt.Errorf("%w: %s is draining, and had an outage during the write of %s", ErrDiskFailed, w.disk.root, key))
		}
		err := context.Cause(w.ctx)
		if err == nil && other == nil {
			store.commits[key] = make(chan struct{})
		}
		store.mutex.Unlock()
		if err != nil || other == nil {
			return err
		}
		select {
		case <-other:
		case <-w.ctx.Done():
		}
	}
}

func (w *Writer) endCommit() {
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	close(w.store.commits[w.header.Key])
	delete(w.store.commits, w.header.Key)
}

func (w *Writer) publishFile() error {
	store, key, size := w.store, w.header.Key, w.header.getFileSize()
	if err := w.checkExtent(size); err != nil {
		return err
	}
	previousPath, path := w.disk.getPath(key, size), w.disk.formatPath(key, size, w.allocation)
	if err := w.callDisk(func() error { return store.config.FileSystem.Rename(w.temporaryPath, path) }); err != nil {
		return err
	}
	w.temporaryPath = ""
	// The previous extent is not reused until its entry is durably removed.
	previousAllocation := w.disk.arena.Load().retainAllocation(key)
	defer previousAllocation.Release()
	w.disk.arena.Load().setAllocation(key, w.allocation)
	err := w.callDisk(w.disk.syncDirectory)

	store.mutex.Lock()
	previous, replaced := store.index.get(key)
	// A file that failed to sync is indexed too, so that Delete finds it, but never in place of a
	// durable one.
	if err == nil || !replaced {
		store.index.put(key, w.disk.index, size)
		store.forgetFile(key)
	}
	deleted := store.tombstones.contains(key)
	store.mutex.Unlock()
	if duplicate := store.disks[previous.diskIndex]; replaced && duplicate != w.disk {
		if err != nil {
			duplicate = w.disk
		}
		_ = duplicate.recordFailure(errors.Join(duplicate.removeFile(duplicate.getPath(key, size)), duplicate.syncDirectory()))
	} else if replaced && previousPath != path {
		_ = w.disk.recordFailure(errors.Join(w.disk.removeFile(previousPath), w.disk.syncDirectory()))
	}
	if deleted {
		return fmt.Errorf("%w: %s", ErrDeleted, key)
	}
	if err == nil && w.disk.keepsIdleFiles.Load() {
		store.openIdleFile(key)
	}
	return err
}
