package staging

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/sovira/vodstore/api"
)

// bucketDirectory has one empty object for each bucket, with its description in the header bucketHeader.
var bucketDirectory = directory{}

const bucketHeader = "bucket"

func decodeBucket(object *Object) (bucket *api.Bucket, err error) {
	err = json.Unmarshal([]byte(object.Headers[bucketHeader]), &bucket)
	return bucket, err
}

// GetBucket returns ErrNoBucket for an absent name.
func (s *Store) GetBucket(ctx context.Context, name string) (*api.Bucket, error) {
	if err := s.CheckReady(ctx); err != nil {
		return nil, err
	}
	object, err := readView(ctx, s, bucketDirectory, func(v *view) *Object { return v.findObject(name) })
	if err != nil {
		return nil, err
	} else if object == nil {
		return nil, fmt.Errorf("%.80q: %w", name, ErrNoBucket)
	}
	return decodeBucket(object)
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
	} else if err := s.CheckReady(ctx); err != nil {
		return nil, err
	}
	requested := api.Bucket{Name: name, BucketSettings: settings, CreatedAt: s.getTime()}
	requested.MaxStagedBytes = cmp.Or(settings.MaxStagedBytes, api.DefaultMaxStagedBytes)
	if err := s.logBucket(putObjectIfAbsent, &requested); err != nil {
		return nil, err
	}
	bucket, err := s.GetBucket(ctx, name)
	if err != nil {
		return nil, err
	} else if !slices.Equal(bucket.Rules, settings.Rules) {
		return nil, api.NewProblem(http.StatusConflict, "bucket %q exists with the rules %q, which cannot be changed", name, bucket.Rules)
	} else if settings.MaxStagedBytes == 0 || settings.MaxStagedBytes == bucket.MaxStagedBytes {
		return bucket, nil
	}
	bucket.MaxStagedBytes = settings.MaxStagedBytes
	return bucket, s.logBucket(putObject, bucket)
}

func (s *Store) logBucket(kind operationKind, bucket *api.Bucket) error {
	encoded, err := json.Marshal(bucket)
	if err != nil {
		return err
	}
	defer s.scheduleCompaction(bucketDirectory)
	defer s.recentBuckets.Delete(bucket.Name)
	return s.appendToLog(bucketDirectory, nil, operation{Kind: kind, Object: &Object{Key: bucket.Name, Headers: map[string]string{bucketHeader: string(encoded)}}})
}

// DeleteBucket also aborts the multipart uploads. It returns ErrBucketNotEmpty while there is an object.
func (s *Store) DeleteBucket(ctx context.Context, name string) error {
	bucket, err := s.GetBucket(ctx, name)
	if err != nil {
		return err
	} else if page, err := s.ListObjects(ctx, name, Query{Limit: 1}); err != nil {
		return err
	} else if len(page.Objects) > 0 {
		return fmt.Errorf("%w: it has the key %q", ErrBucketNotEmpty, page.Objects[0].Key)
	}
	for page, query := (Page{IsTruncated: true}), (Query{Limit: directoryPageSize}); page.IsTruncated; {
		if page, err = s.ListUploads(ctx, name, query, ""); err != nil {
			return err
		}
		for _, upload := range page.Objects {
			if err := s.AbortUpload(ctx, name, upload.Key, upload.UploadID); err != nil {
				return err
			}
		}
	}
	return s.logBucket(forgetObject, bucket)
}

func (s *Store) getDirectory(ctx context.Context, bucketName, key string) (directory, error) {
	bucket, err := s.GetBucket(ctx, bucketName)
	if err != nil {
		return directory{}, err
	}
	return findDirectory(bucket, key), nil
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
