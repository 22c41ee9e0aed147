package client

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"

	"github.com/sovira/vodstore/api"
)

func (c *Client) callBucket(ctx context.Context, bucket string, call request, input, output any) error {
	call.path, call.slowResponse = "/v1/buckets/"+url.PathEscape(bucket)+call.path, true
	return c.callJSON(ctx, call, input, output)
}

// ListBuckets returns the buckets of the S3 endpoint.
func (c *Client) ListBuckets(ctx context.Context) ([]api.Bucket, error) {
	var list api.BucketList
	err := c.callJSON(ctx, request{method: http.MethodGet, path: "/v1/buckets"}, nil, &list)
	return list.Buckets, err
}

// PutBucket creates a bucket, or changes the quota of one that has the same rules.
func (c *Client) PutBucket(ctx context.Context, name string, settings api.BucketSettings) (bucket *api.Bucket, err error) {
	err = c.callBucket(ctx, name, request{method: http.MethodPut}, settings, &bucket)
	return bucket, err
}

// DeleteBucket deletes a bucket without objects.
func (c *Client) DeleteBucket(ctx context.Context, name string) error {
	return c.callBucket(ctx, name, request{method: http.MethodDelete}, nil, nil)
}

// ListStaged returns the prefixes of a bucket that have uncommitted changes.
func (c *Client) ListStaged(ctx context.Context, bucket string) ([]api.StagedPrefix, error) {
	var list api.StagedPrefixList
	err := c.callBucket(ctx, bucket, request{method: http.MethodGet, path: "/staged"}, nil, &list)
	return list.Prefixes, err
}

// DiscardStaged destroys the uncommitted changes under a prefix of ListStaged.
func (c *Client) DiscardStaged(ctx context.Context, bucket, prefix string) error {
	return c.callBucket(ctx, bucket, request{method: http.MethodDelete, path: "/staged?prefix=" + url.QueryEscape(prefix)}, nil, nil)
}

// CommitPrefix makes the objects under a prefix the current version of their video.
func (c *Client) CommitPrefix(ctx context.Context, bucket string, commit api.CommitRequest) (record *api.Video, err error) {
	err = c.callBucket(ctx, bucket, request{method: http.MethodPost, path: "/commit"}, commit, &record)
	return record, err
}

// GetS3Keys returns the S3 credentials of Config.Token.
func (c *Client) GetS3Keys() (accessKeyID, secretAccessKey string) {
	return api.DeriveS3Keys(fmt.Sprintf("%x", sha256.Sum256([]byte(c.config.Token))))
}
