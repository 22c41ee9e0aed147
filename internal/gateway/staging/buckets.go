package staging

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// bucketDirectory has one empty object for each bucket, with its description in the header bucketHeader.
var bucketDirectory = directory{}

const (
	bucketHeader = "bucket"
	// deletionHeader is present from the start of a deletion until the next write of the bucket.
	deletionHeader = "deletion"
)

var errBucketChanged = api.NewProblem(http.StatusServiceUnavailable, "another request has changed the bucket: repeat the request")

// GetBucketLogID returns the ID under which the writes of buckets store their receipts.
func GetBucketLogID() string { return bucketDirectory.getLogID() }

// storedBucket is a bucket as the pack at position has left it.
type storedBucket struct {
	*api.Bucket
	position       position
	isBeingDeleted bool
}

func decodeBucket(object *Object) (bucket *api.Bucket, err error) {
	err = json.Unmarshal([]byte(object.Headers[bucketHeader]), &bucket)
	return bucket, err
}

func formatBucketWrite(bucket *api.Bucket, isBeingDeleted bool) operation {
	encoded, _ := json.Marshal(bucket) // It has no value that JSON cannot represent.
	headers := map[string]string{bucketHeader: string(encoded)}
	if isBeingDeleted {
		headers[deletionHeader] = "begun"
	}
	return operation{Kind: putObject, Object: &Object{Key: bucket.Name, Headers: headers}}
}

// GetBucket returns ErrNoBucket for an absent name.
func (s *Store) GetBucket(ctx context.Context, name string) (*api.Bucket, error) {
	stored, err := s.readBucket(ctx, name)
	if err != nil {
		return nil, err
	}
	return stored.Bucket, nil
}

func (s *Store) readBucket(ctx context.Context, name string) (*storedBucket, error) {
	if err := s.CheckReady(ctx); err != nil {
		return nil, err
	}
	object, err := readView(ctx, s, bucketDirectory, func(v *view) *Object { return v.findObject(name) })
	if err != nil {
		return nil, err
	} else if object == nil {
		return nil, fmt.Errorf("%.80q: %w", name, ErrNoBucket)
	}
	bucket, err := decodeBucket(object)
	return &storedBucket{bucket, object.Position, object.Headers[deletionHeader] != ""}, err
}

// ListBuckets sorts by name.
func (s *Store) ListBuckets(ctx context.Context) ([]api.Bucket, error) {
	if err := s.CheckReady(ctx); err != nil {
		return nil, err
	}
	objects, err := readView(ctx, s, bucketDirectory, (*view).listObjects)
	buckets := make([]api.Bucket, len(objects))
	for index, object := range objects {
		bucket, err := decodeBucket(object)
		if err != nil {
			return nil, err
		}
		buckets[index] = *bucket
	}
	return buckets, err
}

// PutBucket creates a bucket, or changes the quota of one that has the same rules.
func (s *Store) PutBucket(ctx context.Context, name string, settings api.BucketSettings) (*api.Bucket, error) {
	if !bucketNamePattern.MatchString(name) {
		return nil, api.NewProblem(http.StatusBadRequest, "bucket name %.80q is invalid, expected 3 to 63 characters of a-z 0-9 . - starting and ending with a letter or digit", name)
	} else if settings.MaxStagedBytes < 0 {
		return nil, api.NewProblem(http.StatusBadRequest, "max_staged_bytes is %d, expected a positive number", settings.MaxStagedBytes)
	} else if err := validateRules(settings.Rules); err != nil {
		return nil, err
	}
	var bucket api.Bucket
	err := repeatAfterBucketChange(func() error {
		bucket = api.Bucket{Name: name, BucketSettings: api.BucketSettings{Rules: settings.Rules, MaxStagedBytes: api.DefaultMaxStagedBytes}, CreatedAt: s.getTime()}
		stored, err := s.readBucket(ctx, name)
		if err == nil {
			bucket = *stored.Bucket
		} else if !errors.Is(err, ErrNoBucket) {
			return err
		}
		if !slices.Equal(bucket.Rules, settings.Rules) {
			return api.NewProblem(http.StatusConflict, "bucket %q exists with the rules %q, which cannot be changed", name, bucket.Rules)
		}
		bucket.MaxStagedBytes = cmp.Or(settings.MaxStagedBytes, bucket.MaxStagedBytes)
		service.SetStoredBody(ctx, bucket)
		return s.replaceBucket(ctx, stored, formatBucketWrite(&bucket, false))
	})
	return &bucket, err
}

func repeatAfterBucketChange(attempt func() error) (err error) {
	for range maxConflictCount {
		if err = attempt(); !errors.Is(err, errBucketChanged) {
			break
		}
	}
	return err
}

// replaceBucket logs change, or returns errBucketChanged unless its bucket is still expected, which is nil for an absent one.
func (s *Store) replaceBucket(ctx context.Context, expected *storedBucket, change operation) error {
	name := change.Object.Key
	if err := s.bucketWriteSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.bucketWriteSlot.Release(1)
	defer s.scheduleCompaction(bucketDirectory)
	defer s.recentBuckets.Delete(name)
	for { // A failed precondition means that another gateway's pack has succeeded.
		request := packRequest{queueKey: queueKey{directory: bucketDirectory, isRemoval: expected != nil}, precondition: video.Precondition{IfNoneMatch: "*"}}
		if head, err := s.Videos.Catalog.GetVideo(ctx, GetBucketLogID()); err == nil {
			request.precondition = video.Precondition{IfMatch: head.Version.FormatEntityTag()}
		} else if !errors.Is(err, kv.ErrNotFound) {
			return err
		}
		if actual, err := s.readBucket(ctx, name); err != nil && !errors.Is(err, ErrNoBucket) {
			return err
		} else if (actual == nil) != (expected == nil) || actual != nil && actual.position != expected.position {
			return errBucketChanged
		} else if err := s.appendOnce(ctx, request, change); !errors.Is(err, video.ErrPreconditionFailed) {
			return err
		}
	}
}

// DeleteBucket also aborts the multipart uploads. It returns ErrBucketNotEmpty while there is an object.
//
// It first marks the bucket, so that each write either cancels the deletion or is found by it: see confirmBucket.
func (s *Store) DeleteBucket(ctx context.Context, name string) error {
	return repeatAfterBucketChange(func() error {
		bucket, err := s.readBucket(ctx, name)
		if err := cmp.Or(err, s.checkEmptyBucket(ctx, name)); err != nil {
			return err
		} else if !bucket.isBeingDeleted {
			if err := s.replaceBucket(catalog.WithAttempt(ctx, nil), bucket, formatBucketWrite(bucket.Bucket, true)); err != nil {
				return err
			} else if bucket, err = s.readBucket(ctx, name); err != nil {
				return err
			} else if !bucket.isBeingDeleted {
				return errBucketChanged
			}
		}
		if err := s.abortBucketWrites(ctx, bucket.Bucket); err != nil {
			return err
		} else if err := s.checkEmptyBucket(ctx, name); err != nil {
			return err
		} else if err := s.abortBucketUploads(ctx, name); err != nil {
			return err
		}
		return s.replaceBucket(ctx, bucket, operation{Kind: forgetObject, Object: &Object{Key: name}})
	})
}

func (s *Store) checkEmptyBucket(ctx context.Context, name string) error {
	page, err := s.ListObjects(ctx, name, Query{Limit: 1})
	if err == nil && len(page.Objects) > 0 {
		return fmt.Errorf("%w: it has the key %q", ErrBucketNotEmpty, page.Objects[0].Key)
	}
	return err
}

// abortBucketWrites returns once each pack and commit that has confirmed the bucket has been committed or never will be.
func (s *Store) abortBucketWrites(ctx context.Context, bucket *api.Bucket) error {
	packs, err := s.Videos.Catalog.ListPendingUploads(ctx, formatLogID(bucket.Name, ""))
	if err := cmp.Or(err, s.abortUploads(ctx, packs)); err != nil {
		return err
	}
	for after, isComplete := "", false; !isComplete; {
		var directories []directory
		if directories, after, isComplete, err = s.listDirectories(ctx, bucket, "", after); err != nil {
			return err
		}
		for _, d := range directories {
			if err := s.abortCommits(ctx, d); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) abortBucketUploads(ctx context.Context, name string) (err error) {
	for page, query := (Page{IsTruncated: true}), (Query{Limit: directoryPageSize}); page.IsTruncated; {
		if page, err = s.ListUploads(ctx, name, query, ""); err != nil {
			return err
		}
		for _, upload := range page.Objects {
			if err := s.AbortUpload(ctx, name, upload.Key, upload.UploadID); err != nil && !errors.Is(err, ErrNoUpload) {
				return err
			}
		}
	}
	return nil
}

func (s *Store) getDirectory(ctx context.Context, bucketName, key string) (directory, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return directory{}, err
	}
	return findDirectory(bucket, key), nil
}

// LocatePrefix returns the IDs under which a commit and a discard of prefix store their receipts. videoID is empty for a prefix without a video.
func (s *Store) LocatePrefix(ctx context.Context, bucket, prefix string) (videoID, logID string, err error) {
	d, err := s.getRootDirectory(ctx, bucket, prefix)
	return d.videoID, d.getLogID(), err
}

// getRootDirectory accepts a root without its final slash, and "" for the keys that match no rule.
func (s *Store) getRootDirectory(ctx context.Context, bucketName, prefix string) (directory, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return directory{}, err
	}
	for _, root := range []string{prefix, strings.TrimSuffix(prefix, "/") + "/"} {
		if d := findDirectory(bucket, root); d.root == root {
			return d, nil
		}
	}
	return directory{}, api.NewProblem(http.StatusBadRequest, "prefix %.200q is not that of one video under the rules %q of bucket %q", prefix, bucket.GetRules(), bucketName)
}
