package staging

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// DeleteObjects returns the error of each key that is not deleted. Keys of a video's current version need mayDeleteVideos.
func (s *Store) DeleteObjects(ctx context.Context, bucketName string, keys []string, mayDeleteVideos bool) (map[string]error, error) {
	if err := s.CheckWritable(ctx); err != nil {
		failures := map[string]error{}
		for _, key := range keys {
			failures[key] = err
		}
		return failures, nil
	}
	var bucket *api.Bucket
	err := retryWhileUnavailable(ctx, func() (err error) {
		bucket, err = s.GetBucket(ctx, bucketName)
		return err
	})
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[directory][]string{}
	for _, key := range keys {
		d := findDirectory(bucket, key)
		keysByDirectory[d] = append(keysByDirectory[d], key)
	}
	directories := slices.Collect(maps.Keys(keysByDirectory))
	results := make([]map[string]error, len(directories))
	pendingFileDeadline := time.Now().Add(pendingFileTimeout)
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, d := range directories {
		group.Go(func() error {
			if d.isSingleFile() && mayDeleteVideos {
				if err := s.stopPendingFile(ctx, d, pendingFileDeadline); err != nil {
					results[index] = map[string]error{d.root: err}
					return nil
				}
			}
			results[index] = s.deleteDirectoryKeys(ctx, d, keysByDirectory[d], mayDeleteVideos)
			return nil
		})
	}
	err = group.Wait()
	failures := map[string]error{}
	for _, result := range results {
		maps.Copy(failures, result)
	}
	return failures, err
}

// deleteDirectoryKeys returns the error of each key that is not deleted.
func (s *Store) deleteDirectoryKeys(ctx context.Context, d directory, keys []string, mayDeleteVideos bool) map[string]error {
	var first *deletion
	isRecorded := mayDeleteVideos && s.mayReplayPacks()
	err := repeatAfterConflict(func() error {
		return s.deleteKeys(ctx, d, func() (deletion, error) {
			planned, err := s.readDeletion(ctx, d, func(v *view) deletion {
				planned := v.planDeletion(d, keys, isRecorded, s.getTime())
				if isRecorded && s.mayLackSingleFile(d, v) {
					planned.deletesVideo, planned.precondition = true, v.getPrecondition()
				}
				return planned
			})
			if err == nil && (planned.affectsVideo || planned.deletesVideo) && !mayDeleteVideos {
				err = api.NewProblem(http.StatusForbidden, "deleting objects of video %q needs the scope delete", d.videoID)
			}
			first = cmp.Or(first, &planned)
			return planned, err
		})
	})
	if err == nil && len(first.missedKeys) > 0 {
		keys, err = first.missedKeys, s.refuseMissedDelete(ctx, d, first.foreignVersion)
	}
	failures := map[string]error{}
	for _, key := range keys {
		if err != nil {
			failures[key] = err
		}
	}
	return failures
}

// readDeletion calls plan again with the served playlists of each version whose entry it has guessed.
func (s *Store) readDeletion(ctx context.Context, d directory, plan func(*view) deletion) (planned deletion, err error) {
	servedPlaylists := map[video.Version][]string{}
	for {
		planned, err = readView(ctx, s, d, func(v *view) deletion {
			v.servedPlaylists = servedPlaylists
			return plan(v)
		})
		if err != nil || planned.guessedVersion == nil {
			return planned, err
		}
		version, err := s.Videos.Versions.OpenForDownload(ctx, planned.guessedVersion)
		if err != nil { // The playlist may be the entry, and a takedown must not need the video's fragments.
			return planned, ctx.Err()
		}
		keys := version.Layout.Manifest.ListPackagedPlaylists()
		for index, path := range keys {
			keys[index] = d.root + path
		}
		servedPlaylists[planned.guessedVersion.Version] = keys
	}
}

// refuseMissedDelete returns nil if another directory has the keys of version. Otherwise an absent key may be one that the video has had.
func (s *Store) refuseMissedDelete(ctx context.Context, d directory, version video.Version) error {
	if owner, err := s.findOwner(ctx, d, version); owner != nil || err != nil {
		return err
	}
	return api.NewProblem(http.StatusConflict, "video %q exists without S3 keys, because its version was uploaded, edited or mirrored through /v1/: delete it with `vodstore delete`", d.videoID)
}

// deletion is the effect of deleting some keys of a directory.
type deletion struct {
	operations []operation
	// pendingCommits would publish a deleted entry.
	pendingCommits             []video.Reference
	affectsVideo, deletesVideo bool
	precondition               video.Precondition
	objectDelete               video.ObjectDelete
	// leavesObjects means that the deleted video has objects of other keys.
	leavesObjects bool
	// dueErasureOrder is the result of getDueErasureOrder.
	dueErasureOrder uint64
	// missedKeys are absent, while the video plays foreignVersion.
	missedKeys     []string
	foreignVersion video.Version
	// guessedVersion is the current one if only its manifest can tell whether the deleted playlist is an entry.
	guessedVersion *video.Placement
}

// newDeletion returns the object of a deletion at the time of the view.
func (v *view) newDeletion(key string, now time.Time) *Object {
	return &Object{Key: key, ModifiedAt: now, VideoOrder: max(1, v.GetLastOrder()), VideoVersion: v.committed.Version, RollbackOrder: v.rollbackOrder}
}

// planDeletion with isRecorded also records the deletions that a replay of lost packs must respect.
func (v *view) planDeletion(d directory, keys []string, isRecorded bool, now time.Time) (planned deletion) {
	kind, isListed := stageDeletion, map[string]bool{}
	if d.root == "" {
		kind = forgetObject
	}
	for _, key := range keys {
		exists := v.findObject(key) != nil
		if isListed[key] = true; !d.isSingleFile() && (exists || v.findLostWrite(key) != nil) {
			planned.operations = append(planned.operations, operation{Kind: kind, Object: v.newDeletion(key, now)})
		}
		if !exists && v.hasForeignVideo() {
			planned.missedKeys, planned.foreignVersion = append(planned.missedKeys, key), v.Current.Version
		} else if isRecorded {
			planned.operations = append(planned.operations, operation{Kind: recordDeletion, Object: &Object{Key: key, ModifiedAt: now}})
		}
		planned.affectsVideo = planned.affectsVideo || v.findCommitted(key) != nil
	}
	for _, candidate := range v.Snapshots {
		served, isKnown := v.servedPlaylists[candidate.Version]
		entryIndex := slices.IndexFunc(keys, func(key string) bool { return candidate.isEntry(key) && (!isKnown || slices.Contains(served, key)) })
		isVisible := candidate == v.committed && v.isCurrent
		if !isVisible && candidate.IsReleased || entryIndex < 0 && !v.lacksContent(candidate, isListed) {
			continue
		} else if isVisible {
			planned.addVideoDelete(v, keys[max(0, entryIndex)], isListed)
			if !isKnown && entryIndex >= 0 && !slices.Contains(candidate.EntryKeys, keys[entryIndex]) {
				planned.guessedVersion = v.Current
			}
		} else if !d.isSingleFile() {
			planned.pendingCommits = append(planned.pendingCommits, video.Reference{ID: d.videoID, Version: candidate.Version})
		}
	}
	planned.dueErasureOrder = v.getDueErasureOrder()
	return planned
}

// hasCommittedObject reports whether an object of the visible snapshot exists, apart from those of the excluded keys.
func (v *view) hasCommittedObject(isExcluded map[string]bool) bool {
	return v.hasObject(func(object *Object) bool { return v.findCommitted(object.Key) == object }, isExcluded)
}

// getDueErasureOrder returns the order of the last delete if its version awaits its erasure and has no key left, and otherwise 0.
func (v *view) getDueErasureOrder() uint64 {
	if v.Trashed == nil || !v.Trashed.Deletion.Actor.ObjectDelete.AwaitsErasure || v.findSnapshot(v.Trashed.Version) < 0 {
		return 0
	} else if v.isTrashed() && v.hasCommittedObject(nil) {
		return 0
	}
	return v.DeletionOrder
}

// completeErasure takes the result of getDueErasureOrder.
func (s *Store) completeErasure(ctx context.Context, d directory, order uint64) error {
	if order == 0 {
		return nil
	} else if err := s.Videos.Catalog.CompleteErasure(ctx, d.videoID, order); !errors.Is(err, catalog.ErrStandby) {
		return err
	}
	return nil
}

func (d *deletion) addVideoDelete(v *view, key string, isDeleted map[string]bool) {
	d.deletesVideo, d.precondition, d.leavesObjects = true, v.getPrecondition(), v.hasCommittedObject(isDeleted)
	d.objectDelete = video.ObjectDelete{Key: key, PreviousOrder: v.DeletionOrder, LogPosition: int64(v.Position)}
}

// findInterruptedDeletion returns nil unless deletions since the video's last write have left it without content.
// Concurrent deletes each see the other's object, so the last of them deletes the video only after its pack, and may fail before that.
func (v *view) findInterruptedDeletion() *deletion {
	if !v.isCurrent || !v.lacksContent(v.committed, nil) {
		return nil
	}
	for key, staged := range v.Staged {
		if staged.IsDeleted && staged.VideoOrder >= v.GetLastOrder() {
			planned := &deletion{}
			planned.addVideoDelete(v, key, nil)
			return planned
		}
	}
	return nil
}

// completeDeletion takes the result of findInterruptedDeletion or findRewrittenEntry. It yields to any other write of the video.
func (s *Store) completeDeletion(ctx context.Context, d directory, interrupted *deletion) error {
	if interrupted == nil {
		return nil
	}
	err := s.deleteVideo(catalog.WithActor(ctx, video.Actor{}), d, interrupted)
	if errors.Is(err, video.ErrPreconditionFailed) || errors.Is(err, kv.ErrNotFound) || errors.Is(err, catalog.ErrStandby) {
		return nil
	}
	return err
}

// deleteKeys plans again after each step. The delete of the video comes first, because it needs no pack.
// A commit that logs its snapshot after the deletions finds them itself.
func (s *Store) deleteKeys(ctx context.Context, d directory, plan func() (deletion, error)) error {
	planned, err := plan()
	if err == nil && planned.deletesVideo {
		if err = s.deleteVideo(ctx, d, &planned); err != nil || d.isSingleFile() {
			return err
		}
		planned, err = plan()
	}
	if err == nil && len(planned.operations) > 0 {
		defer s.scheduleCompaction(d)
		if err = s.appendRemoval(ctx, d, planned.operations...); err == nil {
			planned, err = plan()
		}
	}
	if err == nil && len(planned.pendingCommits) > 0 {
		if err = s.abortUploads(ctx, planned.pendingCommits); err == nil {
			planned, err = plan()
		}
	}
	if err == nil && planned.deletesVideo {
		return s.deleteVideo(ctx, d, &planned)
	} else if err != nil {
		return err
	}
	return s.completeErasure(ctx, d, planned.dueErasureOrder)
}

func (s *Store) deleteVideo(ctx context.Context, d directory, planned *deletion) error {
	if s.keepsHistory() && !d.isSingleFile() {
		planned.objectDelete.AwaitsErasure = planned.leavesObjects && s.Videos.Catalog.GetTrashRetention() == 0
		ctx = catalog.WithObjectDelete(ctx, planned.objectDelete)
	}
	return s.Videos.DeleteVideo(ctx, d.videoID, planned.precondition)
}

// abortUploads returns once each of references has been committed or never will be.
func (s *Store) abortUploads(ctx context.Context, references []video.Reference) error {
	for _, reference := range references {
		if err := s.Videos.Catalog.AbortUpload(ctx, reference); err != nil && !errors.Is(err, catalog.ErrUploadCommitted) {
			return err
		}
	}
	return nil
}

// abortCommits is abortUploads for the commits of d that have logged their snapshot.
func (s *Store) abortCommits(ctx context.Context, d directory) error {
	pending, err := readView(ctx, s, d, func(v *view) []*snapshot { return v.listLaterSnapshots(false) })
	var references []video.Reference
	for _, candidate := range pending {
		references = append(references, video.Reference{ID: d.videoID, Version: candidate.Version})
	}
	return cmp.Or(err, s.abortUploads(ctx, references))
}

// Discard destroys the uncommitted changes and the multipart uploads under a prefix of ListStaged, and ends their commits.
// The video is unaffected. It honours the catalog.Attempt in ctx.
func (s *Store) Discard(ctx context.Context, bucket, prefix string) error {
	d, err := s.getRootDirectory(ctx, bucket, prefix)
	if err != nil {
		return err
	}
	discard, err := readView(ctx, s, d, func(v *view) operation {
		if v.isTrashed() {
			return operation{Kind: discardStaged, Object: v.newDeletion("", s.getTime())}
		}
		return operation{Kind: discardStaged}
	})
	if err != nil {
		return err
	} else if err := s.appendOnce(ctx, packRequest{queueKey: queueKey{directory: d, isRemoval: true}}, discard); err != nil {
		return err
	} else if err := s.abortCommits(ctx, d); err != nil {
		return err
	}
	return s.compact(ctx, d)
}
