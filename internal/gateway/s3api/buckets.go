package s3api

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

// copyString is needed for every string that outlives its request, because the HTTP server reuses their memory.
func copyString(value *string) string { return strings.Clone(aws.ToString(value)) }

// GetBucketAcl precedes every call about a bucket. The empty result leaves the decision to the scopes.
func (s *server) GetBucketAcl(request context.Context, _ *s3.GetBucketAclInput) ([]byte, error) {
	_, err := s.checkScopes(request, listScopes)
	if err == nil {
		err = s.checkFormExpiry(request)
	}
	return nil, s.translateError(err)
}

func (*server) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (*server) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (*server) GetBucketCors(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchCORSConfiguration)
}

// GetBucketVersioning reports that versioning has never been enabled.
func (*server) GetBucketVersioning(context.Context, string) (s3response.GetBucketVersioningOutput, error) {
	return s3response.GetBucketVersioningOutput{}, nil
}

func (s *server) HeadBucket(request context.Context, input *s3.HeadBucketInput) (*s3.HeadBucketOutput, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (*s3.HeadBucketOutput, error) {
		_, err := s.Store.GetBucket(ctx, *input.Bucket)
		return &s3.HeadBucketOutput{}, err
	})
}

func (s *server) ListBuckets(request context.Context, input s3response.ListBucketsInput) (s3response.ListAllMyBucketsResult, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (result s3response.ListAllMyBucketsResult, _ error) {
		buckets, err := s.Store.ListBuckets(ctx)
		result.Owner.ID, result.Prefix = input.Owner, input.Prefix
		for _, bucket := range buckets {
			if listed := result.Buckets.Bucket; bucket.Name <= input.ContinuationToken || !strings.HasPrefix(bucket.Name, input.Prefix) {
				continue
			} else if len(listed) > 0 && len(listed) == int(input.MaxBuckets) {
				result.ContinuationToken = listed[len(listed)-1].Name
				break
			}
			result.Buckets.Bucket = append(result.Buckets.Bucket, s3response.ListAllMyBucketsEntry{Name: bucket.Name, BucketRegion: region, CreationDate: bucket.CreatedAt})
		}
		return result, err
	})
}

func (s *server) CreateBucket(request context.Context, input *s3.CreateBucketInput, _ []byte) error {
	return runVoidWrite(s, request, writeScopes, createBucketOptions, func(ctx context.Context, _ options) error {
		if aws.ToBool(input.ObjectLockEnabledForBucket) || len(input.CreateBucketConfiguration.Tags) > 0 {
			return newNotImplemented("object locks and tags")
		}
		_, err := s.Store.GetBucket(ctx, *input.Bucket)
		if errors.Is(err, staging.ErrNoBucket) { // As in the region us-east-1, an existing bucket is no error.
			_, err = s.Store.PutBucket(ctx, copyString(input.Bucket), api.BucketSettings{})
		}
		return err
	})
}

func (s *server) DeleteBucket(request context.Context, bucket string) error {
	return runVoidWrite(s, request, deleteScopes, nil, func(ctx context.Context, _ options) error { return s.Store.DeleteBucket(ctx, strings.Clone(bucket)) })
}

// listing is a staging.Page in the types of S3.
type listing struct {
	objects     []s3response.Object
	prefixes    []types.CommonPrefix
	isTruncated bool
	next        *string
}

func (l *listing) addOwners() {
	for index := range l.objects {
		l.objects[index].Owner = &types.Owner{ID: new(ownerName), DisplayName: new(ownerName)}
	}
}

func (s *server) listPage(request context.Context, bucket, prefix, delimiter *string, after string, limit *int32) (listing, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (listing, error) {
		page, err := s.Store.ListObjects(ctx, *bucket, staging.Query{Prefix: copyString(prefix), Delimiter: copyString(delimiter), After: strings.Clone(after), Limit: int(aws.ToInt32(limit))})
		result := listing{isTruncated: page.IsTruncated}
		for _, object := range page.Objects {
			result.objects = append(result.objects, s3response.Object{
				Key: new(object.Key), ETag: new(object.ETag), Size: new(object.Size), LastModified: new(object.ModifiedAt.UTC()), StorageClass: types.ObjectStorageClassStandard,
			})
		}
		for _, common := range page.CommonPrefixes {
			result.prefixes = append(result.prefixes, types.CommonPrefix{Prefix: &common})
		}
		if page.IsTruncated {
			result.next = &page.Last
		}
		return result, err
	})
}

// omitEmpty returns nil for an empty value.
func omitEmpty(value *string) *string {
	if aws.ToString(value) == "" {
		return nil
	}
	return value
}

func (s *server) ListObjects(request context.Context, input *s3.ListObjectsInput) (s3response.ListObjectsResult, error) {
	for name, value := range readOptions(request) { // versitygw routes the reads of a bucket that it does not know here.
		if name[0] == '?' && value == "" && !(optionNames{"?prefix", "?delimiter", "?marker", "?max-keys", "?encoding-type", "?"}).contains(name) {
			return s3response.ListObjectsResult{}, newNotImplemented(name)
		}
	}
	page, err := s.listPage(request, input.Bucket, input.Prefix, input.Delimiter, aws.ToString(input.Marker), input.MaxKeys)
	page.addOwners()
	return s3response.ListObjectsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: omitEmpty(input.Delimiter), Marker: input.Marker, MaxKeys: input.MaxKeys,
		Contents: page.objects, CommonPrefixes: page.prefixes, IsTruncated: &page.isTruncated, NextMarker: page.next,
	}, err
}

func (s *server) ListObjectsV2(request context.Context, input *s3.ListObjectsV2Input) (s3response.ListObjectsV2Result, error) {
	lastKey, err := url.PathUnescape(aws.ToString(input.ContinuationToken))
	if err != nil {
		return s3response.ListObjectsV2Result{}, s.translateError(api.NewProblem(http.StatusBadRequest, "continuation-token is invalid: %s", err))
	}
	page, err := s.listPage(request, input.Bucket, input.Prefix, input.Delimiter, max(aws.ToString(input.StartAfter), lastKey), input.MaxKeys)
	if page.next != nil { // XML cannot hold every character of a key.
		page.next = new((&url.URL{Path: *page.next}).EscapedPath())
	}
	if aws.ToBool(input.FetchOwner) {
		page.addOwners()
	}
	return s3response.ListObjectsV2Result{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: omitEmpty(input.Delimiter), StartAfter: omitEmpty(input.StartAfter), MaxKeys: input.MaxKeys,
		ContinuationToken: omitEmpty(input.ContinuationToken), NextContinuationToken: page.next, KeyCount: new(int32(len(page.objects) + len(page.prefixes))),
		Contents: page.objects, CommonPrefixes: page.prefixes, IsTruncated: &page.isTruncated,
	}, err
}

// ListObjectVersions lists each object as its only version, as S3 does for a bucket without versioning.
func (s *server) ListObjectVersions(request context.Context, input *s3.ListObjectVersionsInput) (s3response.ListVersionsResult, error) {
	page, err := s.listPage(request, input.Bucket, input.Prefix, input.Delimiter, aws.ToString(input.KeyMarker), input.MaxKeys)
	result := s3response.ListVersionsResult{
		Name: input.Bucket, Prefix: input.Prefix, Delimiter: omitEmpty(input.Delimiter), KeyMarker: input.KeyMarker, MaxKeys: input.MaxKeys,
		CommonPrefixes: page.prefixes, IsTruncated: &page.isTruncated, NextKeyMarker: page.next,
	}
	if page.isTruncated {
		result.NextVersionIdMarker = new(onlyVersion)
	}
	for _, object := range page.objects {
		result.Versions = append(result.Versions, s3response.ObjectVersion{
			Key: object.Key, ETag: object.ETag, Size: object.Size, LastModified: object.LastModified, IsLatest: new(true), VersionId: new(onlyVersion),
			StorageClass: types.ObjectVersionStorageClassStandard,
		})
	}
	return result, err
}
