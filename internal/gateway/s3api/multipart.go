package s3api

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/sovira/vodstore/internal/gateway/staging"
)

func (s *server) CreateMultipartUpload(request context.Context, input s3response.CreateMultipartUploadInput) (s3response.InitiateMultipartUploadResult, error) {
	return runCall(s, request, writeScopes, func(ctx context.Context) (result s3response.InitiateMultipartUploadResult, err error) {
		if err = refuseWriteOptions(nil, nil, input.Tagging, input.SSECustomerAlgorithm); err == nil {
			headers := representation{input.ContentType, input.ContentEncoding, input.ContentLanguage, input.ContentDisposition, input.CacheControl, input.Expires, input.Metadata}
			result.Bucket, result.Key = copyString(input.Bucket), copyString(input.Key)
			result.UploadId, err = s.Store.BeginUpload(ctx, result.Bucket, result.Key, headers.listHeaders())
		}
		return result, err
	})
}

func (s *server) UploadPart(request context.Context, input *s3.UploadPartInput) (*s3.UploadPartOutput, error) {
	return runCall(s, request, writeScopes, func(ctx context.Context) (*s3.UploadPartOutput, error) {
		body, err := verifyChecksums(input.Body, map[utils.HashType]*string{
			utils.HashTypeCRC32: input.ChecksumCRC32, utils.HashTypeCRC32C: input.ChecksumCRC32C, utils.HashTypeCRC64NVME: input.ChecksumCRC64NVME,
			utils.HashTypeSha1: input.ChecksumSHA1, utils.HashTypeSha256: input.ChecksumSHA256, utils.HashTypeSha512: input.ChecksumSHA512, utils.HashTypeMd5: input.ChecksumMD5,
			utils.HashTypeXXHASH64: input.ChecksumXXHASH64, utils.HashTypeXXHASH3: input.ChecksumXXHASH3, utils.HashTypeXXHASH128: input.ChecksumXXHASH128,
		})
		if err != nil {
			return nil, err
		}
		part, err := s.Store.PutPart(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId), int(*input.PartNumber), s.guardBody(request, body))
		if err != nil {
			return nil, err
		}
		return &s3.UploadPartOutput{ETag: &part.ETag}, nil
	})
}

func (s *server) UploadPartCopy(request context.Context, input *s3.UploadPartCopyInput) (s3response.CopyPartResult, error) {
	return runCall(s, request, writeScopes, func(ctx context.Context) (result s3response.CopyPartResult, _ error) {
		source, err := s.getCopySource(ctx, request, input.CopySource, backend.PreConditions{
			IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch, IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
		})
		if err != nil {
			return result, err
		}
		offset, length, err := backend.ParseCopySourceRange(source.Size, aws.ToString(input.CopySourceRange))
		if err != nil {
			return result, err
		}
		body, err := s.openObject(ctx, source, offset, length)
		if err != nil {
			return result, err
		}
		defer body.Close()
		part, err := s.Store.PutPart(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId), int(*input.PartNumber), body)
		if err == nil {
			result.ETag, result.LastModified = &part.ETag, part.ModifiedAt
		}
		return result, err
	})
}

func (s *server) CompleteMultipartUpload(request context.Context, input *s3.CompleteMultipartUploadInput) (_ s3response.CompleteMultipartUploadResult, version string, _ error) {
	result, err := runCall(s, request, writeScopes, func(ctx context.Context) (result s3response.CompleteMultipartUploadResult, _ error) {
		if err := refuseWriteOptions(input.IfMatch, input.IfNoneMatch, nil, input.SSECustomerAlgorithm); err != nil {
			return result, err
		}
		var parts []staging.Part
		for _, part := range input.MultipartUpload.Parts {
			parts = append(parts, staging.Part{Number: int(aws.ToInt32(part.PartNumber)), ETag: `"` + strings.Trim(aws.ToString(part.ETag), `"`) + `"`})
		}
		object, err := s.Store.CompleteUpload(ctx, copyString(input.Bucket), copyString(input.Key), copyString(input.UploadId), parts)
		if err == nil {
			result.Bucket, result.Key, result.ETag = input.Bucket, input.Key, new(object.ETag)
		}
		return result, err
	})
	return result, "", err
}

func (s *server) AbortMultipartUpload(request context.Context, input *s3.AbortMultipartUploadInput) error {
	return runVoidCall(s, request, removeScopes, func(ctx context.Context) error {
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
