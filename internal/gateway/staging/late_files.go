package staging

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// No commit follows a single file, and ffmpeg neither sees nor repeats a failed write. So its file waits in the spool beyond retryTimeout.

const (
	lateFileTimeout = 6 * time.Hour
	// maxLateFileCount leaves most of maxBodyCount to other writes.
	maxLateFileCount = 128
	// pendingFileTimeout is how long the delete of an absent single file waits for writes of its key.
	pendingFileTimeout = 3 * time.Second
)

// mayBeSingleFile goes by the last rules that the gateway has read, if there are any.
func (s *Store) mayBeSingleFile(bucket, key string) bool {
	value, found := s.recentBuckets.Load(bucket)
	return !found || findDirectory(value.(recentBucket).Bucket, key).isSingleFile()
}

// repeatLateWrite calls attempt until outage, the result of the first one, has ended or isSuperseded.
func repeatLateWrite(ctx context.Context, outage error, isSuperseded func() bool, attempt func() error) error {
	err, deadline := outage, time.Now().Add(lateFileTimeout)
	for isRepeatable(err) && !isSuperseded() && time.Now().Before(deadline) && wait.Sleep(ctx, time.Second) {
		err = attempt()
	}
	return err
}

// commitLateFile continues the write of ffmpeg that has failed with outage. It reads content if received is nil.
func (s *Store) commitLateFile(ctx context.Context, own *arrival, bucket, key string, headers map[string]string, content io.Reader, received *body, outage error) (object *Object, err error) {
	if !isRepeatable(outage) || IsCommitName(key) || !s.mayBeSingleFile(bucket, key) || !s.lateFileSlots.TryAcquire(1) {
		return nil, outage
	}
	defer s.lateFileSlots.Release(1)
	if received == nil {
		if received, err = s.receiveBody(ctx, content); err != nil {
			return nil, err
		}
		defer received.release()
	}
	err = repeatLateWrite(ctx, outage, func() bool { return s.arrivals.hasLaterPut(own) }, func() error {
		d, err := s.locateWrite(ctx, nil, bucket, key)
		if err != nil {
			return err
		} else if !d.isSingleFile() {
			return api.NewProblem(http.StatusConflict, "the write of %q has waited too long for the end of an outage: repeat it", key)
		}
		object = s.newObject(own, key, true, headers, received)
		return s.runCommit(ctx, d, func() error { return s.commitFile(ctx, d, object, received, (*view).checkLateFile) })
	})
	return object, err
}

// checkLateFile refuses an object that would undo a write of its video since its arrival.
func (v *view) checkLateFile(object *Object) error {
	if v.GetLastOrder() < uint64(object.ArrivedAt) || v.hasEarlierEncoding(object) {
		return nil
	}
	return api.NewProblem(http.StatusConflict, "the video of %q was written while this write waited for the end of an outage", object.Key)
}

// hasEarlierEncoding reports whether the current version is a file that ffmpeg sent before object, and that no undelete or rollback has selected since.
func (v *view) hasEarlierEncoding(object *Object) bool {
	current := v.committed.findObject(object.Key)
	return v.isCurrent && current != nil && current.ArrivedAt < object.ArrivedAt && max(v.DeletionOrder, v.rollbackOrder) < uint64(current.ArrivedAt)
}

// viewCheck returns an error if the view forbids the commit of the object.
type viewCheck func(*view, *Object) error

// startDeleteCheck returns the check that no delete has followed the receipt of ffmpeg's file, or nil for that of another client.
func (s *Store) startDeleteCheck(ctx context.Context, d directory, object *Object) viewCheck {
	if object.ArrivedAt == 0 {
		return nil
	}
	maxDeletionOrder := uint64(object.ArrivedAt)
	if lookup, err := s.lookUpVideo(ctx, d); err == nil {
		maxDeletionOrder = lookup.DeletionOrder
	}
	return func(v *view, object *Object) error {
		if v.DeletionOrder <= maxDeletionOrder {
			return nil
		}
		return api.NewProblem(http.StatusConflict, "the video of %q was deleted while this write waited", object.Key)
	}
}

// stopPendingFile keeps a write of d's key that is in progress from following its delete, which leaves no record if the video is absent.
// It waits for such writes until deadline, and then records the delete.
func (s *Store) stopPendingFile(ctx context.Context, d directory, deadline time.Time) error {
	lookup, err := s.lookUpVideo(ctx, d)
	if err != nil || lookup.Current != nil {
		return err
	}
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	path := d.bucket + "/" + d.root
	if cmp.Or(s.arrivals.waitForPrefix(waitContext, path), s.SettlePeerWrites(waitContext, path), waitContext.Err()) == nil {
		return nil
	} else if lookup.Trashed != nil { // The record would end the remaining keys of another directory.
		return api.NewProblem(http.StatusServiceUnavailable, "a write of %q may be in progress: repeat the delete", d.root)
	}
	return s.Videos.Catalog.RecordAbsentDelete(ctx, d.videoID)
}
