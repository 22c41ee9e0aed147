package staging

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

// view is a directory at one time: the snapshot of the video's current version, overlaid by the later changes.
type view struct {
	*state
	videoLookup
	// committed is empty unless the current version came from this directory.
	committed *snapshot
}

func newView(current *state, lookup videoLookup) *view {
	v := &view{state: current, videoLookup: lookup, committed: &snapshot{}}
	if index := current.findSnapshot(lookup.getVersion()); index >= 0 {
		v.committed = current.Snapshots[index]
	}
	return v
}

func (v *view) isCommitted() bool { return v.committed.Version != video.Version{} }

func (v *view) findCommitted(key string) *Object {
	if index, found := slices.BinarySearchFunc(v.committed.Objects, key, func(object *Object, key string) int { return strings.Compare(object.Key, key) }); found {
		return v.committed.Objects[index]
	}
	return nil
}

// findObject returns nil for an absent key.
func (v *view) findObject(key string) *Object {
	if staged := v.Staged[key]; staged == nil || staged.Position <= v.committed.Position {
		return v.findCommitted(key)
	} else if !staged.IsDeleted {
		return staged
	}
	return nil
}

// listChanges returns the staged objects and deletions that the next commit would apply.
func (v *view) listChanges() (changes []*Object) {
	for key, staged := range v.Staged {
		if staged.Position > v.committed.Position && (!staged.IsDeleted || v.findCommitted(key) != nil) {
			changes = append(changes, staged)
		}
	}
	return changes
}

// listObjects sorts by key.
func (v *view) listObjects() []*Object {
	objects := slices.DeleteFunc(slices.Concat(v.committed.Objects, v.listChanges()), func(object *Object) bool { return v.findObject(object.Key) != object })
	slices.SortFunc(objects, func(x, y *Object) int { return strings.Compare(x.Key, y.Key) })
	return objects
}

func (v *view) isEmpty() bool {
	isPresent := func(object *Object) bool { return v.findObject(object.Key) != nil }
	return !slices.ContainsFunc(v.committed.Objects, isPresent) && !slices.ContainsFunc(v.listChanges(), isPresent)
}

// findUpload returns nil unless the upload is in progress.
func (v *view) findUpload(key, uploadID string) *Object {
	if upload := v.Uploads[uploadID]; upload != nil && upload.Key == key && v.findCompleted(key, uploadID) == nil {
		return upload
	}
	return nil
}

func (v *view) findCompleted(key, uploadID string) *Object {
	if object := v.findObject(key); object != nil && object.UploadID == uploadID && uploadID != "" {
		return object
	}
	return nil
}

func (v *view) listUploads() (uploads []*Object) {
	for id, upload := range v.Uploads {
		if v.findUpload(upload.Key, id) != nil {
			uploads = append(uploads, upload)
		}
	}
	return uploads
}

// getPrecondition requires that the video has not been written since the view. So the commits of a directory have the order of their snapshots.
func (v *view) getPrecondition() video.Precondition {
	if v.video == nil {
		return video.Precondition{IfNoneMatch: "*", IfOrderBelow: v.deletionOrder + 1}
	}
	return video.Precondition{IfMatch: v.video.GetPublicVersion().FormatEntityTag(), IfOrderBelow: max(v.deletionOrder, v.video.GetMaxPlacementOrder()) + 1}
}

// listUnresolved returns the versions of the later snapshots, whose commits may have succeeded.
func (v *view) listUnresolved(now time.Time) (versions []video.Version) {
	for _, candidate := range v.Snapshots[slices.Index(v.Snapshots, v.committed)+1:] {
		if candidate.isUnresolved(now) {
			versions = append(versions, candidate.Version)
		}
	}
	return versions
}

// videoLookup is the state of a directory's video.
type videoLookup struct {
	video         *video.Placement // nil without a current version
	deletionOrder uint64
}

func (l videoLookup) getVersion() (version video.Version) {
	if l.video != nil {
		version = l.video.Version
	}
	return version
}

func (s *Store) lookUpVideo(ctx context.Context, d directory) (lookup videoLookup, err error) {
	if d.videoID != "" {
		lookup.video, lookup.deletionOrder, err = s.Videos.Catalog.GetVideoAndDeletion(ctx, d.videoID)
	}
	return lookup, err
}

// findLastCommit returns the last of versions that has been committed, or the zero version.
func (s *Store) findLastCommit(ctx context.Context, d directory, versions []video.Version) (video.Version, error) {
	for _, version := range slices.Backward(versions) {
		if wasCommitted, err := s.Videos.Catalog.WasCommitted(ctx, video.Reference{ID: d.videoID, Version: version}); wasCommitted || err != nil {
			return version, err
		}
	}
	return video.Version{}, nil
}

// readView returns the result of read for a view that includes every acknowledged write. read may run repeatedly, and must not retain the state.
//
// The video and the log are read separately, so a log that shows another commit than the video needs a second lookup.
func readView[T any](ctx context.Context, s *Store, d directory, read func(*view) T) (result T, err error) {
	lookup, err := s.lookUpVideo(ctx, d)
	for err == nil {
		var lacksSnapshot bool
		var unresolved []video.Version
		var lastCommit video.Version
		if err = s.readLog(ctx, d.getLogID(), func(current *state) {
			v := newView(current, lookup)
			result, lacksSnapshot, unresolved = read(v), !v.isCommitted() && len(v.Snapshots) > 0, v.listUnresolved(s.getTime())
		}); err == nil {
			lastCommit, err = s.findLastCommit(ctx, d, unresolved)
		}
		hasLaterCommit, previous := lastCommit != video.Version{}, lookup
		if err != nil || !lacksSnapshot && !hasLaterCommit {
			break
		} else if lookup, err = s.lookUpVideo(ctx, d); err != nil || lookup.getVersion() != previous.getVersion() || lookup.deletionOrder != previous.deletionOrder {
			continue
		} else if !hasLaterCommit {
			break
		}
		// The version was deleted or replaced before its release, which must not show its objects as staged again.
		err = s.appendToLog(d, nil, operation{Kind: releaseSnapshot, Version: lastCommit})
		s.scheduleCompaction(d)
	}
	return result, err
}
