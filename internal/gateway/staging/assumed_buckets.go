package staging

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/sovira/vodstore/api"
)

// A PUT assumes the bucket that the gateway has just read, and each pack confirms its bucket with one read for all (journal/s3-write-speed.md).

const maxAssumptionAge = time.Second

var (
	errRulesChanged       = api.NewProblem(http.StatusServiceUnavailable, "the bucket has just been created again with other rules: repeat the request")
	errBucketBeingDeleted = api.NewProblem(http.StatusServiceUnavailable, "the bucket was being deleted: repeat the request")
)

type recentBucket struct {
	*api.Bucket
	readAt time.Time
}

// refreshBucket is readBucket that updates the result of assumeBucket.
func (s *Store) refreshBucket(ctx context.Context, name string) (*storedBucket, error) {
	readAt := time.Now()
	bucket, err := s.readBucket(ctx, name)
	if errors.Is(err, ErrNoBucket) {
		s.recentBuckets.Delete(name)
	} else if err == nil {
		s.recentBuckets.Store(bucket.Name, recentBucket{bucket.Bucket, readAt})
	}
	return bucket, err
}

// findRecentDirectory applies the last rules that the gateway has read to writePath, which has the form bucket/key.
func (s *Store) findRecentDirectory(writePath string) (d directory, isKnown bool) {
	bucket, key, _ := strings.Cut(writePath, "/")
	value, isKnown := s.recentBuckets.Load(bucket)
	if isKnown {
		d = findDirectory(value.(recentBucket).Bucket, key)
	}
	return d, isKnown
}

// MaySharePrefix reports whether two paths of the form bucket/key may be below the prefix of one video.
func (s *Store) MaySharePrefix(x, y string) bool {
	d, isKnown := s.findRecentDirectory(x)
	return !isKnown || !d.isSingleFile() && strings.HasPrefix(y, d.bucket+"/"+d.root)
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

// confirmBucket precedes the commit of a pack whose intent is registered. A deletion of the bucket that begins later aborts
// that intent or finds the pack, and one that has begun must be cancelled first.
func (s *Store) confirmBucket(ctx context.Context, d directory, operations []operation) error {
	bucket, err := s.refreshBucket(ctx, d.bucket)
	if err != nil {
		return err
	}
	for _, operation := range operations {
		key := d.root
		if operation.Object != nil && operation.Object.Key != "" {
			key = operation.Object.Key
		}
		if actual, err := findWritableDirectory(bucket.Bucket, key); err != nil && key != "" || actual != d {
			return errRulesChanged
		}
	}
	if bucket.isBeingDeleted {
		return errBucketBeingDeleted
	}
	return nil
}

// cancelBucketDeletion returns errBucketBeingDeleted, so that the pack is stored again.
func (s *Store) cancelBucketDeletion(ctx context.Context, name string) error {
	bucket, err := s.readBucket(ctx, name)
	if err == nil && bucket.isBeingDeleted {
		err = s.replaceBucket(ctx, bucket, formatBucketWrite(bucket.Bucket, false))
	}
	return cmp.Or[error](err, errBucketBeingDeleted)
}
