package s3api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

// representation has the headers that an object keeps.
type representation struct {
	contentType, encoding, language, disposition, cacheControl, expires *string
	metadata                                                            map[string]string
}

func (r representation) listHeaders() map[string]string {
	headers := map[string]string{
		"content-type": copyString(r.contentType), "content-encoding": copyString(r.encoding), "content-language": copyString(r.language),
		"content-disposition": copyString(r.disposition), "cache-control": copyString(r.cacheControl), "expires": copyString(r.expires),
	}
	maps.DeleteFunc(headers, func(_, value string) bool { return value == "" })
	for name, value := range r.metadata {
		headers[metadataPrefix+name] = strings.Clone(value)
	}
	return headers
}

func refuseWriteOptions(ifMatch, ifNoneMatch, tagging, encryption *string) error {
	return cmp.Or(refuseOptions("conditional writes", ifMatch, ifNoneMatch), refuseOptions("tags", tagging), refuseOptions("encryption with a client's key", encryption))
}

// verifyChecksums adds the checks of the checksums in headers. versitygw has added those of trailers, MD5 and signatures.
func verifyChecksums(body io.Reader, checksums map[utils.HashType]*string) (_ io.Reader, err error) {
	for algorithm, expected := range checksums {
		if aws.ToString(expected) != "" && err == nil {
			body, err = utils.NewHashReader(body, *expected, algorithm)
		}
	}
	return body, err
}

func (s *server) PutObject(request context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	return runCall(s, request, writeScopes, func(ctx context.Context) (output s3response.PutObjectOutput, _ error) {
		body, err := verifyChecksums(input.Body, map[utils.HashType]*string{
			utils.HashTypeCRC32: input.ChecksumCRC32, utils.HashTypeCRC32C: input.ChecksumCRC32C, utils.HashTypeCRC64NVME: input.ChecksumCRC64NVME,
			utils.HashTypeSha1: input.ChecksumSHA1, utils.HashTypeSha256: input.ChecksumSHA256, utils.HashTypeSha512: input.ChecksumSHA512, utils.HashTypeMd5: input.ChecksumMD5,
			utils.HashTypeXXHASH64: input.ChecksumXXHASH64, utils.HashTypeXXHASH3: input.ChecksumXXHASH3, utils.HashTypeXXHASH128: input.ChecksumXXHASH128,
		})
		if err := cmp.Or(err, refuseWriteOptions(input.IfMatch, input.IfNoneMatch, input.Tagging, input.SSECustomerAlgorithm)); err != nil {
			return output, err
		}
		headers := representation{input.ContentType, input.ContentEncoding, input.ContentLanguage, input.ContentDisposition, input.CacheControl, input.Expires, input.Metadata}
		object, err := s.Store.PutObject(ctx, copyString(input.Bucket), copyString(input.Key), headers.listHeaders(), s.guardBody(request, body))
		if err != nil {
			return output, err
		}
		return s3response.PutObjectOutput{ETag: object.ETag}, nil
	})
}

// getCopySource needs the right to read.
func (s *server) getCopySource(ctx, request context.Context, source *string, conditions backend.PreConditions) (object staging.StoredObject, err error) {
	bucket, key, version, err := backend.ParseCopySource(copyString(source))
	_, scopeErr := s.checkScopes(request, readScopes)
	if err := cmp.Or(scopeErr, err, refuseVersion(&version)); err != nil {
		return object, err
	} else if object, err = s.Store.GetObject(ctx, bucket, key); err != nil {
		return object, err
	}
	return object, backend.EvaluateCopySourcePreconditions(object.ETag, object.ModifiedAt, conditions)
}

func (s *server) CopyObject(request context.Context, input s3response.CopyObjectInput) (s3response.CopyObjectOutput, error) {
	return runCall(s, request, writeScopes, func(ctx context.Context) (output s3response.CopyObjectOutput, _ error) {
		source, err := s.getCopySource(ctx, request, input.CopySource, backend.PreConditions{
			IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch, IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
		})
		if err := cmp.Or(refuseWriteOptions(input.IfMatch, input.IfNoneMatch, input.Tagging, input.SSECustomerAlgorithm), err); err != nil {
			return output, err
		}
		headers := source.Headers
		if input.MetadataDirective == types.MetadataDirectiveReplace {
			headers = representation{input.ContentType, input.ContentEncoding, input.ContentLanguage, input.ContentDisposition, input.CacheControl, input.Expires, input.Metadata}.listHeaders()
		} else if bucket, _, _, _ := backend.ParseCopySource(*input.CopySource); bucket == *input.Bucket && source.Key == *input.Key {
			return output, s3err.GetAPIError(s3err.ErrInvalidCopyDest)
		}
		body, err := s.openObject(ctx, source, 0, source.Size)
		if err != nil {
			return output, err
		}
		defer body.Close()
		object, err := s.Store.PutObject(ctx, copyString(input.Bucket), copyString(input.Key), headers, body)
		if err == nil {
			output.CopyObjectResult = &s3response.CopyObjectResult{ETag: &object.ETag, LastModified: &object.ModifiedAt}
		}
		return output, err
	})
}

// deleteKeys returns the error of each key that is not deleted.
func (s *server) deleteKeys(request context.Context, bucket string, keys ...string) (map[string]error, error) {
	return runCall(s, request, removeScopes, func(ctx context.Context) (map[string]error, error) {
		_, scopeErr := s.checkScopes(request, deleteScopes)
		return s.Store.DeleteObjects(ctx, bucket, keys, scopeErr == nil)
	})
}

func (s *server) DeleteObject(request context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if err := cmp.Or(refuseVersion(input.VersionId), refuseConditionalDelete(input.IfMatch, input.IfMatchSize != nil || input.IfMatchLastModifiedTime != nil)); err != nil {
		return nil, err
	}
	failures, err := s.deleteKeys(request, copyString(input.Bucket), copyString(input.Key))
	return &s3.DeleteObjectOutput{}, cmp.Or(err, s.translateError(failures[*input.Key]))
}

func refuseConditionalDelete(eTag *string, hasOtherCondition bool) error {
	if hasOtherCondition {
		eTag = new("*")
	}
	return refuseOptions("conditional deletes", eTag)
}

func (s *server) DeleteObjects(request context.Context, input *s3.DeleteObjectsInput) (result s3response.DeleteResult, _ error) {
	var keys []string
	for _, listed := range input.Delete.Objects {
		if err := cmp.Or(refuseVersion(listed.VersionId), refuseConditionalDelete(listed.ETag, listed.Size != nil || listed.LastModifiedTime != nil)); err != nil {
			return result, err
		} else if aws.ToString(listed.Key) == "" {
			return result, s.translateError(api.NewProblem(http.StatusBadRequest, "an object to delete has no key"))
		}
		keys = append(keys, copyString(listed.Key))
	}
	failures, err := s.deleteKeys(request, copyString(input.Bucket), keys...)
	for _, listed := range input.Delete.Objects {
		if failure, hasFailed := errors.AsType[s3err.APIError](s.translateError(failures[*listed.Key])); hasFailed {
			result.Error = append(result.Error, types.Error{Key: listed.Key, Code: &failure.Code, Message: &failure.Description})
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: listed.Key, VersionId: listed.VersionId})
		}
	}
	return result, err
}
