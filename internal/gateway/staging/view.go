package staging

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// view is a directory at one time: the snapshot of the video's current version, overlaid by the later changes.
type view struct {
	*state
	video *video.Placement // nil without a current version
	// committed is empty unless the current version came from this directory.
	committed *snapshot
}

func newView(current *state, placement *video.Placement) *view {
	v := &view{state: current, video: placement, committed: &snapshot{}}
	if placement != nil {
		if index := current.findSnapshot(placement.Version); index >= 0 {
			v.committed = current.Snapshots[index]
		}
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

// getPrecondition requires that the video is as in the view.
func (v *view) getPrecondition() video.Precondition {
	if v.video == nil {
		return video.Precondition{IfNoneMatch: "*"}
	}
	return video.Precondition{IfMatch: v.video.GetPublicVersion().FormatEntityTag()}
}

// findCurrentVersion returns nil for an absent or empty ID.
func (s *Store) findCurrentVersion(ctx context.Context, id string) (*video.Placement, error) {
	if id == "" {
		return nil, nil
	}
	placement, err := s.Videos.Catalog.GetVideo(ctx, id)
	if errors.Is(err, kv.ErrNotFound) {
		return nil, nil
	}
	return placement, err
}

// readView returns the result of read for a view that includes every acknowledged write. read may run repeatedly, and must not retain the state.
func readView[T any](ctx context.Context, s *Store, d directory, read func(*view) T) (result T, err error) {
	placement, err := s.findCurrentVersion(ctx, d.videoID)
	for err == nil {
		lacksSnapshot := false
		err = s.readLog(ctx, d.getLogID(), func(current *state) {
			v := newView(current, placement)
			result, lacksSnapshot = read(v), placement != nil && !v.isCommitted()
		})
		if err != nil || !lacksSnapshot {
			break
		}
		// A later commit may have released the snapshot in between.
		previous := placement.Version
		if placement, err = s.findCurrentVersion(ctx, d.videoID); placement != nil && placement.Version == previous {
			break
		}
	}
	return result, err
}
