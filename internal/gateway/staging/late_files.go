package staging

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// No commit follows a single file, and ffmpeg neither sees nor repeats a failed write. So its file waits in the spool beyond retryTimeout.

const (
	lateFileTimeout = 6 * time.Hour
	// maxLateFileCount leaves most of maxBodyCount to other writes.
	maxLateFileCount = 128
	// pendingFileTimeout is how long the delete of an absent single file waits for writes of its key.
	pendingFileTimeout = 3 * time.Second
	// bufferedReadTimeout exceeds the time in which a gateway reads what two socket buffers hold.
	bufferedReadTimeout = 3 * time.Second
	// absenceCheckTimeout bounds the lookups that spare most deletes the call to each gateway.
	absenceCheckTimeout = 500 * time.Millisecond
)

func (s *Store) mayBeSingleFile(bucket, key string) bool {
	d, isKnown := s.findRecentDirectory(bucket + "/" + key)
	return !isKnown || d.isSingleFile()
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
		if received, err = s.receiveFile(ctx, own, content); err != nil {
			return nil, err
		}
		defer received.release()
		own.checkView = s.newTimeCheck(own)
	}
	err = repeatLateWrite(ctx, outage, func() bool { return s.arrivals.hasLaterPut(own) }, func() error {
		d, err := s.locateWrite(ctx, nil, bucket, key)
		if err != nil {
			return err
		} else if !d.isSingleFile() {
			return api.NewProblem(http.StatusConflict, "the write of %q has waited too long for the end of an outage: repeat it", key)
		}
		object = s.newObject(own, key, headers, received)
		return s.runCommit(ctx, d, func() error { return s.commitFile(ctx, d, object, received, own.checkView) })
	})
	return object, err
}

// checkLateFile refuses an object that would undo a write of its video since sentAt.
func (v *view) checkLateFile(object *Object, sentAt position) error {
	if v.GetLastOrder() < uint64(sentAt) || v.hasEarlierEncoding(object) {
		return nil
	}
	return newLateFileProblem(object)
}

func newLateFileProblem(object *Object) error {
	return api.NewProblem(http.StatusConflict, "the video of %q was written or deleted while this write waited", object.Key)
}

// hasEarlierEncoding reports whether the current version is a file that ffmpeg sent before object, and that no undelete or rollback has selected since.
func (v *view) hasEarlierEncoding(object *Object) bool {
	current := v.committed.findObject(object.Key)
	return v.isCurrent && current != nil && current.ArrivedAt < object.ArrivedAt && max(v.DeletionOrder, v.rollbackOrder) < uint64(current.ArrivedAt)
}

// viewCheck returns an error if the view forbids the commit of the object.
type viewCheck func(*view, *Object) error

// receiveFile is receiveBody for a single file of ffmpeg. It sets own.sentAt.
func (s *Store) receiveFile(ctx context.Context, own *arrival, content io.Reader) (*body, error) {
	unreadSince, startedAt := slices.MinFunc([]time.Time{own.startedAt, pause.GetInputTime(ctx)}, time.Time.Compare), time.Now()
	received, err := s.receiveBody(ctx, content)
	own.sentAt = pause.GetInputTime(ctx)
	if startedAt.Sub(unreadSince) > maxClockError && time.Since(startedAt) < bufferedReadTimeout { // ffmpeg may have exited with the rest in its socket.
		own.sentAt = unreadSince
	}
	return received, err
}

// newWriteCheck returns the check that no write or delete of the video has followed own.sentAt. It compares
// times only if it cannot read the state of that moment, because clocks differ and a change of availability raises the order too.
func (s *Store) newWriteCheck(ctx context.Context, own *arrival, d directory) viewCheck {
	sent, err := s.lookUpVideo(ctx, d)
	if err != nil || time.Since(own.sentAt) > maxClockError {
		return s.newTimeCheck(own)
	}
	return func(v *view, object *Object) error { return v.checkUnwritten(object, sent) }
}

// checkUnwritten refuses an object that would undo a write of its video since the lookup sent.
func (v *view) checkUnwritten(object *Object, sent catalog.VideoLookup) error {
	if v.DeletionOrder <= sent.DeletionOrder && isSameCommit(v.Current, sent.Current) || v.hasEarlierEncoding(object) {
		return nil
	}
	return newLateFileProblem(object)
}

func (s *Store) newTimeCheck(own *arrival) viewCheck {
	return func(v *view, object *Object) error {
		return v.checkLateFile(object, s.convertToClusterTime(own.sentAt))
	}
}

// isSameCommit reports whether no upload or rollback lies between x and y, which may be nil.
func isSameCommit(x, y *video.Placement) bool {
	if x == nil || y == nil {
		return x == y
	}
	return x.GetPublicVersion() == y.GetPublicVersion() && x.RollbackOrder == y.RollbackOrder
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
	ownErr := cmp.Or(s.WaitForRequests(waitContext, path), s.arrivals.waitForPrefix(waitContext, path))
	if cmp.Or(ownErr, s.SettlePeerWrites(waitContext, path), waitContext.Err()) == nil {
		return nil
	} else if lookup.Trashed != nil { // The record would end the remaining keys of another directory.
		return api.NewProblem(http.StatusServiceUnavailable, "a write of %q may be in progress: repeat the delete", d.root)
	}
	return s.Videos.Catalog.RecordAbsentDelete(ctx, d.videoID)
}

// HasPendingFile reports whether ffmpeg may be writing a single file of videoID through this gateway.
func (s *Store) HasPendingFile(videoID string) bool {
	return s.plainWrites.hasPending(func(write *arrival) bool {
		if !write.isPutOfFFmpeg || !strings.Contains(write.path, videoID) {
			return false
		}
		d, isKnown := s.findRecentDirectory(write.path)
		return !isKnown || d.isSingleFile() && d.videoID == videoID
	})
}

// MayAwaitFirstFile reports whether videoID is absent while ffmpeg's file of it may wait in a gateway. Only a recorded delete stops that.
func (s *Store) MayAwaitFirstFile(ctx context.Context, videoID string) bool {
	lookupContext, cancel := context.WithTimeout(ctx, absenceCheckTimeout)
	defer cancel()
	if lookup, err := s.Videos.Catalog.LookUpVideo(lookupContext, videoID); err == nil && lookup.Current != nil {
		return false
	} else if _, err := s.Videos.Catalog.GetVideo(lookupContext, GetBucketLogID()); errors.Is(err, kv.ErrNotFound) || err != nil && !s.ServesS3 {
		return false
	}
	return s.HasPendingFile(videoID) || s.HasPeerPendingFile(ctx, videoID)
}
