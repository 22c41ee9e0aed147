package fragmentstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	watchdogInterval = time.Second
	// A disk is hung when a call takes longer. A write may wait for the writeback of many files.
	hungReadTimeout  = 10 * time.Second
	hungWriteTimeout = 30 * time.Second
)

var (
	// ErrDiskHung means that a call on the disk has not returned. Its copies may still be intact.
	ErrDiskHung = errors.New("disk is hung")
	// ErrDiskFailed means that the data directory cannot be read.
	ErrDiskFailed = errors.New("disk has failed")
)

// diskSession is a period in which a disk is available, and the outage that follows it. An
// unavailable disk takes no writes and is not listed. Reads are still attempted.
type diskSession struct {
	// ctx ends with the start of the outage. Its cause wraps ErrDiskHung or ErrDiskFailed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// directorySync is not shared with later sessions, because a stuck call may hold its mutex.
	directorySync directorySync
	stateFile     stateFile
	// writerCount omits the writers of earlier sessions, which may be stuck on a disk that has been replaced.
	writerCount atomic.Int32
	// reopenFailure is why the last attempt to end the outage failed.
	reopenFailure atomic.Pointer[outageError]
	// listingSlot is held by the one listing that may be in progress.
	listingSlot *semaphore.Weighted
}

// outageError is the cause of a session's end.
type outageError struct {
	error
	startedAt time.Time
}

func (e *outageError) Unwrap() error { return e.error }

func newDiskSession() *diskSession {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &diskSession{ctx: ctx, cancel: cancel, listingSlot: semaphore.NewWeighted(1)}
}

// getOutage returns nil while the disk is available.
func (d *disk) getOutage() *outageError {
	session := d.session.Load()
	outage, _ := errors.AsType[*outageError](context.Cause(session.ctx))
	return cmp.Or(session.reopenFailure.Load(), outage)
}

// recordReopenFailure makes err the cause of the outage of session, unless it is nil or transient.
func (d *disk) recordReopenFailure(session *diskSession, err error) {
	previous := d.getOutage()
	if err == nil || isTransient(err) || previous == nil || d.session.Load() != session {
		return
	}
	current := &outageError{fmt.Errorf("%w: %w", ErrDiskFailed, err), previous.startedAt}
	if session.reopenFailure.Store(current); current.Error() != previous.Error() {
		d.store.config.Logger.Warn("disk is still unavailable", "directory", d.root, "error", err)
	}
}

// startOutage ends session, unless it has ended already.
func (d *disk) startOutage(session *diskSession, cause error, startedAt time.Time) {
	outage := &outageError{cause, startedAt}
	if session.cancel(outage); errors.Is(context.Cause(session.ctx), outage) {
		d.store.config.Logger.Error("disk is unavailable", "directory", d.root, "error", cause)
		d.store.inventoryID.Add(1)
	}
}

// markFailed starts an outage unless err is nil or transient. It returns err.
func (d *disk) markFailed(session *diskSession, err error) error {
	if err != nil && !isTransient(err) {
		d.startOutage(session, fmt.Errorf("%w: %w", ErrDiskFailed, err), time.Now())
	}
	return err
}

// detectHungDisks is one tick of the watchdog.
func (s *Store) detectHungDisks() {
	for _, disk := range s.disks {
		session, stuck := disk.session.Load(), pendingCall{}
		disk.calls.forEachCall(func(call *pendingCall) {
			if call.age += watchdogInterval; call.age > call.timeout {
				stuck = *call
			}
		})
		if stuck.path != "" {
			disk.startOutage(session, fmt.Errorf("%w: a call on %s has not returned within %s", ErrDiskHung, stuck.path, stuck.timeout), time.Now().Add(-stuck.timeout))
		}
	}
}

// runOnDisk returns the result of operation, or an error as soon as ctx ends or the disk is
// unavailable. operation then continues in the background.
func runOnDisk[Result any](ctx context.Context, d *disk, operation func() (Result, error)) (Result, error) {
	var result, zero Result
	var err error
	session, done := d.session.Load(), make(chan struct{})
	if session.ctx.Err() == nil {
		go func() {
			defer close(done)
			result, err = operation()
		}()
	}
	select {
	case <-done:
		return result, err
	case <-session.ctx.Done():
		return zero, context.Cause(session.ctx)
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// run is runOnDisk for an operation without a result.
func (d *disk) run(ctx context.Context, operation func() error) error {
	_, err := runOnDisk(ctx, d, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

func isOutage(err error) bool { return errors.Is(err, ErrDiskHung) || errors.Is(err, ErrDiskFailed) }

// RunOnCopy returns the result of an operation on the copy key, or an error as soon as ctx ends or
// the copy's disk is unavailable. operation then continues in the background.
func RunOnCopy[Result any](ctx context.Context, s *Store, key video.CopyKey, operation func() (Result, error)) (Result, error) {
	if diskIndex, found := s.Locate(key); found {
		return runOnDisk(ctx, s.disks[diskIndex], operation)
	}
	return operation()
}

// GetDiskContext returns a context that ends when the disk becomes unavailable.
func (s *Store) GetDiskContext(diskIndex int) context.Context {
	return s.disks[diskIndex].session.Load().ctx
}
