package staging

import (
	"context"
	"slices"
	"strings"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

// view is a directory at one time: the snapshot of one version of the video, overlaid by the later changes.
type view struct {
	*state
	catalog.VideoLookup
	// committed is that of the current version, or else that of Trashed. It is empty if neither came from this directory.
	committed *snapshot
	isCurrent bool
	// deletedKey is the key of committed whose deletion has moved the video to the trash.
	deletedKey string
	// undoneOrder is that of the last delete that an undelete of committed has undone, together with the deletions of keys up to it.
	undoneOrder uint64
	// rollbackOrder is that of the record of committed.
	rollbackOrder uint64
	// servedPlaylists has, by version, the keys of the playlists in the manifests that a deletion has read.
	servedPlaylists map[video.Version][]string
}

func newView(current *state, lookup catalog.VideoLookup) *view {
	v := &view{state: current, VideoLookup: lookup, committed: &snapshot{}}
	record, previousOrder := lookup.Trashed, lookup.DeletionOrder
	if v.isCurrent = lookup.Current != nil && current.findSnapshot(lookup.Current.Version) >= 0; v.isCurrent {
		record = &lookup.Current.Record
	} else if record == nil || current.findSnapshot(record.Version) < 0 || current.OrderLimit > lookup.DeletionOrder { // A later commit has taken its keys.
		return v
	} else {
		v.deletedKey, previousOrder = record.Deletion.Actor.ObjectDelete.Key, record.Deletion.Actor.ObjectDelete.PreviousOrder
	}
	v.rollbackOrder = record.RollbackOrder
	if v.committed = current.Snapshots[current.findSnapshot(record.Version)]; schema.EncodeTime(record.CreatedAt) <= previousOrder {
		v.undoneOrder = previousOrder
	}
	return v
}

func (v *view) isTrashed() bool { return v.deletedKey != "" }

// hasForeignVideo reports whether the current version has no keys in this directory.
func (v *view) hasForeignVideo() bool { return v.Current != nil && !v.isCurrent }

func (v *view) findCommitted(key string) *Object {
	if key == v.deletedKey {
		return nil
	}
	return v.committed.findObject(key)
}

// findChange returns the staged object or deletion that overlays the snapshot, or nil.
func (v *view) findChange(key string) *Object {
	if staged := v.Staged[key]; staged != nil && staged.Position > v.committed.Position && !v.isUndone(staged) {
		return staged
	}
	return nil
}

// isUndone reports whether change is a deletion that an undelete or a rollback has followed.
func (v *view) isUndone(change *Object) bool {
	precedesCommit := change.VideoOrder <= v.committed.OrderLimit || v.committed.OrderLimit == 0
	isRolledBack := change.RollbackOrder < v.rollbackOrder && (change.VideoVersion == v.committed.Version || v.committed.OrderLimit == 0)
	return change.VideoOrder > 0 && (change.VideoOrder <= v.undoneOrder || isRolledBack || change.VideoVersion != v.committed.Version && !precedesCommit)
}

// findObject returns nil for an absent key.
func (v *view) findObject(key string) *Object {
	if change := v.findChange(key); change == nil {
		return v.findCommitted(key)
	} else if !change.IsDeleted {
		return change
	}
	return nil
}

// listChanges returns the staged objects, and the deletions that the next commit would apply to the current version.
func (v *view) listChanges() (changes []*Object) {
	for key := range v.Staged {
		if change := v.findChange(key); change != nil && (!change.IsDeleted || v.isCurrent && v.findCommitted(key) != nil) {
			changes = append(changes, change)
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

// hasObject reports whether an existing object matches, apart from those of the excluded keys.
func (v *view) hasObject(matches func(*Object) bool, isExcluded map[string]bool) bool {
	isMatch := func(object *Object) bool {
		return !isExcluded[object.Key] && v.findObject(object.Key) == object && matches(object)
	}
	return slices.ContainsFunc(v.committed.Objects, isMatch) || slices.ContainsFunc(v.listChanges(), isMatch)
}

func (v *view) isEmpty() bool { return !v.hasObject(func(*Object) bool { return true }, nil) }

// lacksContent reports whether no object that could replace the video of candidate exists without the excluded keys.
func (v *view) lacksContent(candidate *snapshot, isExcluded map[string]bool) bool {
	if len(candidate.EntryKeys) == 0 { // The subtitles and pictures of a title are no video.
		return !v.hasObject((*Object).isMediaOrPlaylist, isExcluded)
	}
	return !v.hasObject((*Object).isFile, isExcluded)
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
	if v.Current == nil {
		return video.Precondition{IfNoneMatch: "*", IfOrderBelow: v.DeletionOrder + 1}
	}
	return video.Precondition{IfMatch: v.Current.GetPublicVersion().FormatEntityTag(), IfOrderBelow: max(v.DeletionOrder, v.Current.GetMaxPlacementOrder()) + 1}
}

// listLaterSnapshots returns those after committed that are released, or those that are not, whose commits may have succeeded.
func (v *view) listLaterSnapshots(isReleased bool) []*snapshot {
	later := slices.Clone(v.Snapshots[slices.Index(v.Snapshots, v.committed)+1:])
	return slices.DeleteFunc(later, func(candidate *snapshot) bool { return candidate.IsReleased != isReleased })
}

func (s *Store) lookUpVideo(ctx context.Context, d directory) (catalog.VideoLookup, error) {
	if d.videoID == "" {
		return catalog.VideoLookup{}, nil
	}
	return s.Videos.Catalog.LookUpVideo(ctx, d.videoID)
}

// isSameLookup reports whether the video has had no commit or delete between x and y.
func isSameLookup(x, y catalog.VideoLookup) bool {
	return x.DeletionOrder == y.DeletionOrder && (x.Current == nil) == (y.Current == nil) && (x.Trashed == nil) == (y.Trashed == nil) &&
		(x.Current == nil || x.Current.Version == y.Current.Version) && !video.IsLaterCommit(y.GetLastOrder(), x.GetLastOrder())
}

// findLastCommit returns the last of snapshots that has been committed, or nil.
func (s *Store) findLastCommit(ctx context.Context, d directory, snapshots []*snapshot) (*snapshot, error) {
	for _, candidate := range slices.Backward(snapshots) {
		if wasCommitted, err := s.Videos.Catalog.WasCommitted(ctx, video.Reference{ID: d.videoID, Version: candidate.Version}, candidate.OrderLimit); wasCommitted || err != nil {
			return candidate, err
		}
	}
	return nil, nil
}

// readView returns the result of read for a view that includes every acknowledged write. read may run repeatedly, and must not retain the state.
func readView[T any](ctx context.Context, s *Store, d directory, read func(*view) T) (result T, err error) {
	err = versions.RepeatAfterRemoval(func() error { return s.visitView(ctx, d, func(v *view) { result = read(v) }) })
	return result, err
}

// visitView reads the video and the log separately, so a log that shows another commit than the video needs a second lookup.
func (s *Store) visitView(ctx context.Context, d directory, visit func(*view)) error {
	lookup, err := s.lookUpVideo(ctx, d)
	for err == nil {
		var showsOtherCommit bool
		var unresolved []*snapshot
		var lastCommit *snapshot
		if err = s.readLog(ctx, d.getLogID(), func(current *state) error {
			if err := s.loadArchive(ctx, d, current, newView(current, lookup).committed); err != nil {
				return err
			}
			v := newView(current, lookup)
			visit(v)
			showsOtherCommit, unresolved = !v.isCurrent && len(v.Snapshots) > 0 || len(v.listLaterSnapshots(true)) > 0, v.listLaterSnapshots(false)
			return nil
		}); err == nil {
			lastCommit, err = s.findLastCommit(ctx, d, unresolved)
		}
		previous := lookup
		if err != nil || !showsOtherCommit && lastCommit == nil {
			break
		} else if lookup, err = s.lookUpVideo(ctx, d); err != nil || !isSameLookup(previous, lookup) {
			continue
		} else if lastCommit == nil {
			break
		}
		// The version was deleted or replaced before its release, which must not show its objects as staged again.
		err = s.appendRemoval(s.ctx, d, operation{Kind: releaseSnapshot, Version: lastCommit.Version})
		s.scheduleCompaction(d)
	}
	return err
}
