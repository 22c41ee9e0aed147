package s3api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/staging"
)

func checkKeyLength(key *string) error {
	if len(*key) > maxKeyBytes {
		return s3err.APIError{Code: "KeyTooLongError", HTTPStatusCode: http.StatusBadRequest, Description: fmt.Sprintf("the key has %d bytes, expected at most %d", len(*key), maxKeyBytes)}
	}
	return nil
}

func (s *server) PutObject(request context.Context, input s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	return runWrite(s, request, writeScopes, bodyOptions, func(ctx context.Context, values options) (output s3response.PutObjectOutput, _ error) {
		if err := checkKeyLength(input.Key); err != nil {
			return output, err
		}
		body, err := s.openBody(ctx, request, values, input.Body)
		if err != nil {
			return output, err
		}
		object, err := s.Store.PutObject(ctx, copyString(input.Bucket), copyString(input.Key), values.listStoredHeaders(), body)
		if err != nil {
			return output, err
		}
		body.writeChecksums(request)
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
	return runWrite(s, request, writeScopes, copyObjectOptions, func(ctx context.Context, values options) (output s3response.CopyObjectOutput, _ error) {
		source, err := s.getCopySource(ctx, request, input.CopySource, backend.PreConditions{
			IfMatch: input.CopySourceIfMatch, IfNoneMatch: input.CopySourceIfNoneMatch, IfModSince: input.CopySourceIfModifiedSince, IfUnmodeSince: input.CopySourceIfUnmodifiedSince,
		})
		if err := cmp.Or(checkKeyLength(input.Key), err); err != nil {
			return output, err
		}
		headers := source.Headers
		if input.MetadataDirective == types.MetadataDirectiveReplace {
			headers = values.listStoredHeaders()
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
func (s *server) deleteKeys(request context.Context, applied optionNames, bucket string, keys ...string) (map[string]error, error) {
	return runWrite(s, request, removeScopes, applied, func(ctx context.Context, _ options) (map[string]error, error) {
		_, scopeErr := s.checkScopes(request, deleteScopes)
		return s.Store.DeleteObjects(ctx, bucket, keys, scopeErr == nil)
	})
}

func (s *server) DeleteObject(request context.Context, input *s3.DeleteObjectInput) (*s3.DeleteObjectOutput, error) {
	if err := refuseVersion(input.VersionId); err != nil {
		return nil, err
	}
	failures, err := s.deleteKeys(request, deleteObjectOptions, copyString(input.Bucket), copyString(input.Key))
	return &s3.DeleteObjectOutput{}, cmp.Or(err, s.translateError(failures[*input.Key]))
}

func (s *server) DeleteObjects(request context.Context, input *s3.DeleteObjectsInput) (result s3response.DeleteResult, _ error) {
	var keys []string
	for _, listed := range input.Delete.Objects {
		if err := refuseVersion(listed.VersionId); err != nil {
			return result, err
		} else if listed.ETag != nil || listed.Size != nil || listed.LastModifiedTime != nil {
			return result, newNotImplemented("conditional deletes")
		} else if aws.ToString(listed.Key) == "" {
			return result, s.translateError(api.NewProblem(http.StatusBadRequest, "an object to delete has no key"))
		}
		keys = append(keys, copyString(listed.Key))
	}
	getRequest(request).SetUserValue(deletedKeysKey{}, keys)
	failures, err := s.deleteKeys(request, deleteObjectsOptions, copyString(input.Bucket), keys...)
	for _, listed := range input.Delete.Objects {
		if failure, hasFailed := errors.AsType[s3err.APIError](s.translateError(failures[*listed.Key])); hasFailed {
			result.Error = append(result.Error, types.Error{Key: listed.Key, Code: &failure.Code, Message: &failure.Description})
		} else {
			result.Deleted = append(result.Deleted, types.DeletedObject{Key: listed.Key, VersionId: listed.VersionId})
		}
	}
	return result, err
}
