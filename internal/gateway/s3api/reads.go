package s3api

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"

	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

const (
	onlyVersion    = "null"
	metadataPrefix = "x-amz-meta-"
)

func refuseVersion(version *string) error {
	if aws.ToString(version) == onlyVersion {
		return nil
	}
	return refuseOptions("version IDs", version)
}

// describeObject returns the headers of a GET, which a response with the status 304 needs too.
func (s *server) describeObject(ctx context.Context, input *s3.GetObjectInput) (output *s3.GetObjectOutput, object staging.StoredObject, offset int64, err error) {
	if err := cmp.Or(refuseVersion(input.VersionId), refuseOptions("encryption with a client's key", input.SSECustomerAlgorithm)); err != nil {
		return nil, object, 0, err
	} else if object, err = s.Store.GetObject(ctx, copyString(input.Bucket), copyString(input.Key)); err != nil {
		return nil, object, 0, err
	} else if input.PartNumber != nil && object.UploadID != "" {
		return nil, object, 0, refuseOptions("reads by part number", input.Key)
	} else if input.PartNumber != nil && *input.PartNumber != 1 {
		return nil, object, 0, staging.ErrInvalidPart
	}
	getHeader := func(name string) *string { return backend.GetPtrFromString(object.Headers[name]) }
	output = &s3.GetObjectOutput{
		ETag: new(object.ETag), LastModified: new(object.ModifiedAt.UTC()), AcceptRanges: new("bytes"), Metadata: map[string]string{},
		ContentType: new(cmp.Or(object.Headers["content-type"], "binary/octet-stream")), ContentEncoding: getHeader("content-encoding"), ContentLanguage: getHeader("content-language"),
		ContentDisposition: getHeader("content-disposition"), CacheControl: getHeader("cache-control"), ExpiresString: getHeader("expires"),
	}
	for name, value := range object.Headers {
		if name, isMetadata := strings.CutPrefix(name, metadataPrefix); isMetadata {
			output.Metadata[name] = value
		}
	}
	conditions := backend.PreConditions{IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch, IfModSince: input.IfModifiedSince, IfUnmodeSince: input.IfUnmodifiedSince}
	if err := backend.EvaluatePreconditions(object.ETag, object.ModifiedAt, conditions); err != nil {
		return output, object, 0, err
	}
	offset, length, isPartial, err := backend.ParseObjectRange(object.Size, aws.ToString(input.Range))
	if output.ContentLength = &length; isPartial {
		output.ContentRange = new(fmt.Sprintf("bytes %d-%d/%d", offset, offset+length-1, object.Size))
	}
	return output, object, offset, err
}

func (s *server) GetObject(request context.Context, input *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	return runCall(s, request, readScopes, func(ctx context.Context) (output *s3.GetObjectOutput, err error) {
		err = versions.RepeatAfterRemoval(func() (err error) {
			var object staging.StoredObject
			var offset int64
			if output, object, offset, err = s.describeObject(ctx, input); err == nil {
				output.Body, err = s.openObject(ctx, object, offset, *output.ContentLength)
			}
			return err
		})
		if err == nil {
			output.Body = &revocableBody{ReadCloser: output.Body, server: s, accessKeyID: getAccessKeyID(request)}
		}
		return output, err
	})
}

// openObject waits for the first byte, so that a failure can still become an error response.
func (s *server) openObject(ctx context.Context, object staging.StoredObject, offset, length int64) (io.ReadCloser, error) {
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(s.Store.ReadObject(ctx, writer, object, offset, length)) }()
	buffered := bufio.NewReader(reader)
	if _, err := buffered.Peek(1); err != nil && err != io.EOF {
		return nil, err
	}
	return struct {
		io.Reader
		io.Closer
	}{buffered, reader}, nil
}

func (s *server) HeadObject(request context.Context, input *s3.HeadObjectInput) (*s3.HeadObjectOutput, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (*s3.HeadObjectOutput, error) {
		output, _, _, err := s.describeObject(ctx, &s3.GetObjectInput{
			Bucket: input.Bucket, Key: input.Key, VersionId: input.VersionId, PartNumber: input.PartNumber, Range: input.Range, SSECustomerAlgorithm: input.SSECustomerAlgorithm,
			IfMatch: input.IfMatch, IfNoneMatch: input.IfNoneMatch, IfModifiedSince: input.IfModifiedSince, IfUnmodifiedSince: input.IfUnmodifiedSince,
		})
		if output == nil {
			return nil, err
		}
		return &s3.HeadObjectOutput{
			ETag: output.ETag, LastModified: output.LastModified, AcceptRanges: output.AcceptRanges, Metadata: output.Metadata, ContentLength: output.ContentLength, ContentRange: output.ContentRange,
			ContentType: output.ContentType, ContentEncoding: output.ContentEncoding, ContentLanguage: output.ContentLanguage, ContentDisposition: output.ContentDisposition,
			CacheControl: output.CacheControl, ExpiresString: output.ExpiresString,
		}, err
	})
}

// GetObjectTagging reports no tags, which the AWS command line asks for before it copies a large object.
func (s *server) GetObjectTagging(request context.Context, bucket, key, _ string) (map[string]string, error) {
	_, err := s.HeadObject(request, &s3.HeadObjectInput{Bucket: &bucket, Key: &key})
	return map[string]string{}, err
}
