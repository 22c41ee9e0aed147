package staging

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
)

// listVideoDirectories returns those that can commit a video. Each rule of each bucket maps one directory to a video ID.
func (s *Store) listVideoDirectories(ctx context.Context, videoID string) (directories []directory, err error) {
	buckets, err := s.ListBuckets(ctx)
	for _, bucket := range buckets {
		for _, rule := range bucket.GetRules() {
			if d := findDirectory(&bucket, strings.Replace(rule, idPlaceholder, videoID, 1)); d.videoID == videoID {
				directories = append(directories, d)
			}
		}
	}
	return directories, err
}

// findOwner returns the directory other than d whose log has the snapshot of a version of d's video, or nil.
func (s *Store) findOwner(ctx context.Context, d directory, version video.Version) (*directory, error) {
	directories, err := s.listVideoDirectories(ctx, d.videoID)
	if err != nil {
		return nil, err
	}
	var owner atomic.Pointer[directory]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for _, other := range directories {
		if other == d {
			continue
		}
		group.Go(func() error {
			return s.readLog(ctx, other.getLogID(), func(current *state) error {
				if current.findSnapshot(version) >= 0 {
					owner.Store(&other)
				}
				return nil
			})
		})
	}
	err = group.Wait()
	return owner.Load(), err
}

// checkOwner refuses a commit of d that would remove the keys of another directory. current may be nil.
func (s *Store) checkOwner(ctx context.Context, d directory, current *video.Placement) error {
	if current == nil {
		return nil
	}
	owner, err := s.findOwner(ctx, d, current.Version)
	if err == nil && owner != nil {
		return api.NewProblem(http.StatusConflict, "video %q belongs to s3://%s/%s, so s3://%s/%s cannot replace it: use another name, or delete that video first", d.videoID, owner.bucket, owner.root, d.bucket, d.root)
	}
	return err
}
