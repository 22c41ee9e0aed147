package fragmentstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
)

const (
	probeFileName = "probe" + temporarySuffix
	probeBytes    = 64 << 10
	// probesPerTestWrite spaces the test writes of a healthy disk. They find a hang that the page
	// cache hides from reads.
	probesPerTestWrite = 15
	// probesPerArenaLoad spaces the attempts to load an arena, each of which lists the copies.
	probesPerArenaLoad = 10 * probesPerTestWrite
)

// ProbeDisk refreshes the free space and the health of one disk, and puts a disk that has recovered
// or been replaced back into service. Call it periodically, from one goroutine for each disk.
func (s *Store) ProbeDisk(diskIndex int) {
	disk, timeout := s.disks[diskIndex], hungReadTimeout
	if outage := disk.getOutage(); outage != nil {
		// Each probe that hangs holds a thread, so they become rarer: about 130 in a month.
		timeout = max(timeout, time.Since(outage.startedAt)/10)
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		disk.probe(disk.session.Load())
	}()
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

func (d *disk) probe(session *diskSession) {
	if session.ctx.Err() != nil {
		d.recordReopenFailure(session, d.reopen(session))
		return
	}
	if d.markFailed(session, errors.Join(d.checkOwner(), d.measureSpace())) != nil {
		return
	}
	d.store.recordSlowFailures()
	d.saveState(session)
	isWriteDue := d.probeCount.Add(1)%probesPerTestWrite == 0 || d.failure.Load() != nil
	if hasReadFailed := d.hasReadFailed.Swap(false); (hasReadFailed || isWriteDue) && d.markFailed(session, d.checkDeviceReadable()) != nil || !isWriteDue {
		return
	}
	if d.arena.Load().hasFailed && d.probeCount.Load()%probesPerArenaLoad == 0 {
		_ = d.markFailed(session, d.reloadArena(session)) // The next listing indexes its replicas.
	}
	if d.recordFailure(d.writeTestFile()) == nil && d.failure.Swap(nil) != nil {
		d.store.config.Logger.Info("disk accepts writes again", "directory", d.root)
	}
}

// checkOwner returns an error if the data directory was unmounted, emptied or exchanged.
func (d *disk) checkOwner() error {
	identity, err := d.readIdentity()
	if errors.Is(err, erasure.ErrCorrupt) {
		return d.checkNotExchanged(d.known.Load().ID) // The next claim rewrites the file.
	} else if err != nil {
		return err
	}
	if expected := d.store.config.Owner; identity.Owner != expected {
		return fmt.Errorf("%w: %s belongs to %+v, expected %+v", ErrForeignDirectory, d.root, identity.Owner, expected)
	}
	return d.checkNotExchanged(identity.DirectoryID)
}

// checkDeviceReadable reads past the page cache, which answers the other checks also for a dead device.
func (d *disk) checkDeviceReadable() error {
	file, err := d.store.config.FileSystem.Open(filepath.Join(d.root, identityFileName))
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readUncached(file, [][]byte{make([]byte, 1)}, 0); !errors.Is(err, io.EOF) { // The next claim rewrites an empty file.
		return err
	}
	return nil
}

func (d *disk) writeTestFile() error {
	if d.failure.Load() != nil {
		if err := errors.Join(d.claim(), d.syncDirectory()); err != nil {
			return err
		}
	}
	path := filepath.Join(d.root, probeFileName)
	return errors.Join(writeSyncedFile(d.store.config.FileSystem, path, make([]byte, probeBytes)), d.removeFile(path))
}

// reopen ends the outage of session if the same disk works again, or another one is in its place.
func (d *disk) reopen(session *diskSession) error {
	d.store.closeDiskFiles(d)
	d.repeatStuckReads()
	if d.session.Load() != session {
		return nil // A later probe has overtaken this one.
	}
	wasIndexed := d.isIndexed.Load()
	if err := d.reclaim(); err != nil {
		return errors.Join(err, d.unlock()) // The lock would keep the disk from being unmounted.
	}
	d.failure.Store(nil)
	_ = d.recordFailure(d.writeTestFile()) // A disk that is only readable is available too.
	if !wasIndexed {
		_ = d.recordFailure(d.load())
	} else if err := d.reloadArena(session); err != nil {
		return errors.Join(err, d.unlock())
	}
	_, unlisted, err := d.store.listDisk(d, d.store.config.FileSystem.ListDirectory)
	if err != nil {
		return errors.Join(err, d.unlock())
	}
	d.store.forgetCopies(unlisted)
	state, _ := d.readState() // A new disk has none.
	d.store.addSuspects(state)
	d.calls.forEachCall(func(call *pendingCall) { call.isAbandoned = call.age > watchdogInterval })
	if d.session.CompareAndSwap(session, newDiskSession()) {
		d.store.inventoryID.Add(1)
		d.store.config.Logger.Info("disk is available again", "directory", d.root, "lost_copy_count", len(unlisted))
	}
	return nil
}

// repeatStuckReads blocks if the files of the stuck calls still do. The calls themselves may never
// return from a disk that has been replaced.
func (d *disk) repeatStuckReads() {
	offsets := map[string]int64{}
	d.calls.forEachCall(func(call *pendingCall) {
		if call.age > call.timeout {
			offsets[call.path] = max(offsets[call.path], call.offset)
		}
	})
	for path, offset := range offsets {
		if file, err := d.store.config.FileSystem.Open(path); err == nil {
			_, _ = file.ReadAt(make([]byte, 1), offset) // Any result shows that the call returns.
			_ = file.Close()
		}
	}
}

// reclaim is claim for a running node. It creates no data directory.
func (d *disk) reclaim() error {
	if _, err := d.store.config.FileSystem.IsMountPoint(d.root); err != nil {
		return err
	}
	if identity, err := d.readIdentity(); d.isIndexed.Load() && !errors.Is(err, fs.ErrNotExist) && (err != nil || identity.NodeID != 0) {
		if err := d.measureSpace(); err != nil { // A directory in use has lost its copies.
			return err
		}
	}
	_ = d.unlock() // The lock may be on the previous disk, which can fail to close it.
	if err := d.claim(); err != nil {
		return err
	}
	return errors.Join(d.checkDeviceReadable(), d.cancelDeletions(), d.measureSpace())
}
