package s3api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/sovira/vodstore/internal/gateway/staging"
)

func (s *server) CreateMultipartUpload(request context.Context, input s3response.CreateMultipartUploadInput) (s3response.InitiateMultipartUploadResult, error) {
	return runWrite(s, request, writeScopes, createUploadOptions, func(ctx context.Context, values options) (result s3response.InitiateMultipartUploadResult, err error) {
		if err = checkKeyLength(input.Key); err == nil {
			result.Bucket, result.Key = copyString(input.Bucket), copyString(input.Key)
			result.UploadId, err = s.Store.BeginUpload(ctx, result.Bucket, result.Key, values.listStoredHeaders())
		}
		return result, err
	})
}

func (s *server) UploadPart(request context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	return runWrite(s, request, writeScopes, uploadPartOptions, func(ctx context.Context, values options) (*s3.UploadPartOutput, error) {
		body, err := s.openBody(ctx, request, values, input.Body)
		if err != nil {
			return nil, err
		}
		part, err := s.Store.PutPart(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId), int(*input.PartNumber), body, body.listPartHeaders)
		if err != nil {
			return nil, err
		}
		body.writeChecksums(request)
		return &s3.UploadPartOutput{ETag: &part.ETag}, nil
	})
}

func (s *server) UploadPartCopy(request context.Context, input *s3.UploadPartCopyInput) (s3response.CopyPartResult, error) {
	return runWrite(s, request, writeScopes, copyPartOptions, func(ctx context.Context, _ options) (result s3response.CopyPartResult, _ error) {
		source, err := s.getCopySource(ctx, request, input.CopySource, backend.PreConditions{
			IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch, IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
		})
		if err != nil {
			return result, err
		}
		offset, length, err := parseCopyRange(source.Size, aws.ToString(input.CopySourceRange))
		if err != nil {
			return result, err
		}
		body, err := s.openObject(ctx, source, offset, length)
		if err != nil {
			return result, err
		}
		defer body.Close()
		part, err := s.Store.PutPart(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId), int(*input.PartNumber), body, func() map[string]string { return nil })
		if err == nil {
			result.ETag, result.LastModified = &part.ETag, part.ModifiedAt
		}
		return result, err
	})
}

func parseCopyRange(size int64, text string) (offset, length int64, err error) {
	offset, length, err = backend.ParseCopySourceRange(size, text)
	if _, _, syntaxErr := backend.ParseCopySourceRange(math.MaxInt64, text); err != nil && syntaxErr == nil {
		err = s3err.APIError{Code: "InvalidRange", HTTPStatusCode: http.StatusBadRequest, Description: fmt.Sprintf("the range is %.80q, but the source has %d bytes", text, size)}
	}
	return offset, length, err
}

func (s *server) CompleteMultipartUpload(request context.Context, input *s3.CompleteMultipartUploadInput) (_ s3response.CompleteMultipartUploadResult, version string, _ error) {
	result, err := runWrite(s, request, writeScopes, completeUploadOptions, func(ctx context.Context, values options) (result s3response.CompleteMultipartUploadResult, _ error) {
		upload := multipartUpload{s.Store, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId)}
		if err := upload.checkCompletion(ctx, input.MultipartUpload.Parts, values); err != nil {
			return result, err
		}
		var parts []staging.Part
		for _, part := range input.MultipartUpload.Parts {
			parts = append(parts, staging.Part{Number: int(aws.ToInt32(part.PartNumber)), ETag: getPartETag(part)})
		}
		object, err := s.Store.CompleteUpload(ctx, upload.bucket, upload.key, upload.id, parts)
		if err == nil {
			result.Bucket, result.Key, result.ETag = input.Bucket, input.Key, new(object.ETag)
		}
		return result, err
	})
	return result, "", err
}

func (s *server) AbortMultipartUpload(request context.Context, input *s3.AbortMultipartUploadInput) error {
	return runVoidWrite(s, request, removeScopes, abortUploadOptions, func(ctx context.Context, _ options) error {
		return s.Store.AbortUpload(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId))
	})
}

func (s *server) ListParts(request context.Context, input *s3.ListPartsInput) (s3response.ListPartsResult, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (s3response.ListPartsResult, error) {
		after, parseErr := strconv.Atoi(cmp.Or(aws.ToString(input.PartNumberMarker), "0"))
		result := s3response.ListPartsResult{
			Bucket: copyString(input.Bucket), Key: copyString(input.Key), UploadID: copyString(input.UploadId),
			StorageClass: types.StorageClassStandard, PartNumberMarker: after, MaxParts: int(aws.ToInt32(input.MaxParts)),
		}
		parts, err := s.Store.ListParts(ctx, result.Bucket, result.Key, result.UploadID)
		for _, part := range parts {
			if part.PartNumber <= after {
				continue
			} else if result.IsTruncated = len(result.Parts) == result.MaxParts; result.IsTruncated {
				break
			}
			result.NextPartNumberMarker = part.PartNumber
			result.Parts = append(result.Parts, s3response.Part{PartNumber: part.PartNumber, LastModified: part.ModifiedAt.UTC(), ETag: part.ETag, Size: part.Size})
		}
		return result, cmp.Or(parseErr, err)
	})
}

func (s *server) ListMultipartUploads(request context.Context, input *s3.ListMultipartUploadsInput) (s3response.ListMultipartUploadsResult, error) {
	return runCall(s, request, listScopes, func(ctx context.Context) (s3response.ListMultipartUploadsResult, error) {
		result := s3response.ListMultipartUploadsResult{
			Bucket: copyString(input.Bucket), Prefix: copyString(input.Prefix), Delimiter: copyString(input.Delimiter),
			KeyMarker: copyString(input.KeyMarker), UploadIDMarker: copyString(input.UploadIdMarker), MaxUploads: int(aws.ToInt32(input.MaxUploads)),
		}
		page, err := s.Store.ListUploads(ctx, result.Bucket, staging.Query{Prefix: result.Prefix, Delimiter: result.Delimiter, After: result.KeyMarker, Limit: result.MaxUploads}, result.UploadIDMarker)
		for _, upload := range page.Objects {
			result.Uploads = append(result.Uploads, s3response.Upload{Key: upload.Key, UploadID: upload.UploadID, Initiated: upload.ModifiedAt.UTC(), StorageClass: types.StorageClassStandard})
			if page.IsTruncated && upload.Key == page.Last {
				result.NextUploadIDMarker = upload.UploadID
			}
		}
		for _, common := range page.CommonPrefixes {
			result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: common})
		}
		if result.IsTruncated = page.IsTruncated; page.IsTruncated {
			result.NextKeyMarker = page.Last
		}
		return result, err
	})
}
