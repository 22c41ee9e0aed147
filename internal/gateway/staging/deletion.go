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
)

// DeleteObjects returns the error of each key that is not deleted. Keys of a video's current version need mayDeleteVideos.
func (s *Store) DeleteObjects(ctx context.Context, bucketName string, keys []string, mayDeleteVideos bool) (map[string]error, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	keysByDirectory := map[directory][]string{}
	for _, key := range keys {
		d := findDirectory(bucket, key)
		keysByDirectory[d] = append(keysByDirectory[d], key)
	}
	directories := slices.Collect(maps.Keys(keysByDirectory))
	results := make([]error, len(directories))
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for index, d := range directories {
		group.Go(func() error {
			results[index] = repeatAfterConflict(func() error { return s.deleteKeys(ctx, d, keysByDirectory[d], mayDeleteVideos) })
			return nil
		})
	}
	err = group.Wait()
	failures := map[string]error{}
	for index, d := range directories {
		for _, key := range keysByDirectory[d] {
			if results[index] != nil {
				failures[key] = results[index]
			}
		}
	}
	return failures, err
}

// deletion is the effect of deleting some keys of a directory.
type deletion struct {
	operations []operation
	// pendingVersions are commits in progress that would publish a deleted entry.
	pendingVersions            []video.Version
	affectsVideo, deletesVideo bool
	precondition               video.Precondition
	// missesMirroredVideo means that the keys are absent, but may be those of the video at the site which it was copied from.
	missesMirroredVideo bool
}

func (v *view) planDeletion(d directory, keys []string, now time.Time) (planned deletion) {
	kind := stageDeletion
	if d.root == "" {
		kind = forgetObject
	}
	for _, key := range keys {
		object, committed := v.findObject(key), v.findCommitted(key)
		// The delete of the video hides its entry, and an undelete restores both.
		if object != nil && (object != committed || !slices.Contains(v.committed.EntryKeys, key)) {
			planned.operations = append(planned.operations, operation{Kind: kind, Object: &Object{Key: key, ModifiedAt: now}})
		}
		planned.affectsVideo = planned.affectsVideo || committed != nil
	}
	planned.missesMirroredVideo = len(planned.operations) == 0 && v.video != nil && v.video.Origin != (video.Version{}) && v.video.Origin.IsSibling(v.video.Version)
	for _, candidate := range v.Snapshots {
		// The last object of a video without an entry counts as one.
		losesEntry := slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(candidate.EntryKeys, key) }) || v.isEmpty()
		if candidate == v.committed {
			planned.deletesVideo, planned.precondition = losesEntry, v.getPrecondition()
		} else if losesEntry && !candidate.IsReleased && !d.isSingleFile() {
			planned.pendingVersions = append(planned.pendingVersions, candidate.Version)
		}
	}
	return planned
}

// deleteKeys plans again after each step. A commit that logs its snapshot after the deletions finds them itself.
func (s *Store) deleteKeys(ctx context.Context, d directory, keys []string, mayDeleteVideos bool) error {
	var planned deletion
	plan := func() (err error) {
		planned, err = readView(ctx, s, d, func(v *view) deletion { return v.planDeletion(d, keys, s.getTime()) })
		if err == nil && (planned.affectsVideo || planned.deletesVideo) && !mayDeleteVideos {
			return api.NewProblem(http.StatusForbidden, "deleting objects of video %q needs the scope delete", d.videoID)
		}
		return err
	}
	if err := plan(); err != nil {
		return err
	} else if planned.missesMirroredVideo {
		return api.NewProblem(http.StatusConflict, "video %q was mirrored from another site, which has its objects: delete it with `vodstore delete`", d.videoID)
	}
	if len(planned.operations) > 0 {
		defer s.scheduleCompaction(d)
		if err := cmp.Or(s.appendToLog(d, nil, planned.operations...), plan()); err != nil {
			return err
		}
	}
	if len(planned.pendingVersions) > 0 {
		if err := cmp.Or(s.abortCommits(ctx, d, planned.pendingVersions), plan()); err != nil {
			return err
		}
	}
	if planned.deletesVideo {
		return s.Videos.DeleteVideo(ctx, d.videoID, planned.precondition)
	}
	return nil
}

// abortCommits returns once each of versions has been committed or never will be.
func (s *Store) abortCommits(ctx context.Context, d directory, versions []video.Version) error {
	for _, version := range versions {
		if err := s.Videos.Catalog.AbortUpload(ctx, video.Reference{ID: d.videoID, Version: version}); err != nil && !errors.Is(err, catalog.ErrUploadCommitted) {
			return err
		}
	}
	return nil
}

// Discard destroys the uncommitted changes and the multipart uploads under a prefix of ListStaged, and ends their commits. The video is unaffected.
func (s *Store) Discard(ctx context.Context, bucket, prefix string) error {
	d, err := s.getRootDirectory(ctx, bucket, prefix)
	if err != nil {
		return err
	} else if err := s.appendToLog(d, nil, operation{Kind: discardStaged}); err != nil {
		return err
	}
	pendingVersions, err := readView(ctx, s, d, func(v *view) (versions []video.Version) {
		for _, candidate := range v.Snapshots {
			if !candidate.IsReleased {
				versions = append(versions, candidate.Version)
			}
		}
		return versions
	})
	if err := cmp.Or(err, s.abortCommits(ctx, d, pendingVersions)); err != nil {
		return err
	}
	return s.compact(ctx, d)
}

// isWithdrawn reports whether a discard or the deletion of an entry has followed the view from which prepared was taken.
func (v *view) isWithdrawn(prepared *snapshot) bool {
	isAbsent := func(key string) bool { return v.findObject(key) == nil }
	// An empty log is erased, and the next one starts later.
	return max(v.Start, v.DiscardedAt) > prepared.Position || slices.ContainsFunc(prepared.EntryKeys, isAbsent) || v.isEmpty()
}
