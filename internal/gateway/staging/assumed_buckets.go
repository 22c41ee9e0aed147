package staging

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/video"
)

// A PUT assumes the bucket that the gateway has just read, and its pack confirms that with one read for all (journal/s3-write-speed.md).

const maxAssumptionAge = time.Second

var errRulesChanged = api.NewProblem(http.StatusServiceUnavailable, "the bucket has just been created again with other rules: repeat the request")

type recentBucket struct {
	*api.Bucket
	readAt time.Time
}

// refreshBucket is GetBucket that updates the result of assumeBucket.
func (s *Store) refreshBucket(ctx context.Context, name string) (*api.Bucket, error) {
	readAt := time.Now()
	bucket, err := s.GetBucket(ctx, name)
	if err != nil {
		s.recentBuckets.Delete(name)
	} else {
		s.recentBuckets.Store(bucket.Name, recentBucket{bucket, readAt})
	}
	return bucket, err
}

// assumeBucket returns nil unless a recent bucket would accept the PUT of key into the log of a prefix.
func (s *Store) assumeBucket(name, key string) *api.Bucket {
	value, _ := s.recentBuckets.Load(name)
	recent, found := value.(recentBucket)
	if !found || time.Since(recent.readAt) > maxAssumptionAge || s.usage.Load().bytesByBucket[name] > recent.MaxStagedBytes {
		return nil
	} else if d := findDirectory(recent.Bucket, key); d.root == "" || d.isSingleFile() || key == d.root+commitName {
		return nil
	}
	return recent.Bucket
}

// startBucketCheck returns the ingest.Request.BeforeCommit that fails if a write of batch has assumed a wrong bucket, or nil.
func (s *Store) startBucketCheck(ctx context.Context, batch []*queuedWrite) func(context.Context, video.Version, *manifest.Manifest) error {
	index := slices.IndexFunc(batch, func(write *queuedWrite) bool { return write.assumedBucket != nil })
	if index < 0 {
		return nil
	}
	var err error
	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		var bucket *api.Bucket
		bucket, err = s.refreshBucket(ctx, batch[index].assumedBucket.Name)
		if err == nil && slices.ContainsFunc(batch, func(write *queuedWrite) bool {
			return write.assumedBucket != nil && !slices.Equal(write.assumedBucket.Rules, bucket.Rules)
		}) {
			err = errRulesChanged
		}
	}()
	return func(context.Context, video.Version, *manifest.Manifest) error {
		<-isDone
		return err
	}
}
