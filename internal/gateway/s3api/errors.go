package s3api

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/staging"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

var codeByError = map[error]s3err.ErrorCode{
	staging.ErrNoBucket:       s3err.ErrNoSuchBucket,
	staging.ErrBucketNotEmpty: s3err.ErrBucketNotEmpty,
	staging.ErrNoObject:       s3err.ErrNoSuchKey,
	staging.ErrNoUpload:       s3err.ErrNoSuchUpload,
	staging.ErrInvalidPart:    s3err.ErrInvalidPart,
	staging.ErrPartOrder:      s3err.ErrInvalidPartOrder,
	staging.ErrPartTooSmall:   s3err.ErrEntityTooSmall,
}

// errorByStatus has the S3 form of a problem. Any other status below 500 becomes InvalidRequest.
var errorByStatus = map[int]s3err.APIError{
	http.StatusForbidden:             {Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden},
	http.StatusNotFound:              {Code: "NoSuchKey", HTTPStatusCode: http.StatusNotFound},
	http.StatusConflict:              {Code: "OperationAborted", HTTPStatusCode: http.StatusConflict},
	http.StatusRequestEntityTooLarge: {Code: "EntityTooLarge", HTTPStatusCode: http.StatusBadRequest},
	http.StatusInternalServerError:   {Code: "InternalError", HTTPStatusCode: http.StatusInternalServerError},
	http.StatusServiceUnavailable:    {Code: "ServiceUnavailable", HTTPStatusCode: http.StatusServiceUnavailable},
	http.StatusInsufficientStorage:   {Code: "QuotaExceeded", HTTPStatusCode: http.StatusForbidden},
}

func (s *server) translateError(err error) error {
	if err == nil {
		return nil
	} else if protocolErr, found := errors.AsType[s3err.S3Error](err); found {
		return protocolErr
	}
	for target, code := range codeByError {
		if errors.Is(err, target) {
			return s3err.GetAPIError(code)
		}
	}
	problem := service.ToProblem(err)
	if errors.Is(err, catalog.ErrVersionNotFound) { // Bytes have moved, which does not show that the key is absent.
		problem.Status = http.StatusServiceUnavailable
	}
	if problem.Status >= http.StatusInternalServerError {
		s.Logger.Warn("S3 request failed", "status", problem.Status, "error", err)
	}
	translated, found := errorByStatus[problem.Status]
	if !found {
		translated = s3err.APIError{Code: "InvalidRequest", HTTPStatusCode: http.StatusBadRequest}
	}
	translated.Description = problem.Detail
	return translated
}

func describeBodyError(err error) error {
	if _, found := errors.AsType[s3err.S3Error](err); found {
		return err
	}
	return s3err.APIError{Code: "IncompleteBody", HTTPStatusCode: http.StatusBadRequest, Description: "the request body is incomplete: " + err.Error()}
}

// refuseOptions returns NotImplemented if a request has set one of options, which the endpoint would otherwise ignore.
func refuseOptions(name string, options ...*string) error {
	for _, option := range options {
		if option != nil && *option != "" {
			return newNotImplemented(name)
		}
	}
	return nil
}

func newNotImplemented(name string) error {
	return s3err.APIError{Code: "NotImplemented", HTTPStatusCode: http.StatusNotImplemented, Description: fmt.Sprintf("vodstore does not support %.200s", name)}
}

// writeError responds in a middleware, and returns the description of err.
func (s *server) writeError(request fiber.Ctx, err error) (description string) {
	failure, _ := errors.AsType[s3err.S3Error](s.translateError(err))
	requestID, hostID := utils.EnsureRequestIDs(request)
	writeFailure(request.RequestCtx(), failure, requestID, hostID)
	return failure.BaseError().Description
}

func writeFailure(request *fasthttp.RequestCtx, failure s3err.S3Error, requestID, hostID string) {
	request.SetContentType(fiber.MIMEApplicationXML)
	request.SetStatusCode(failure.StatusCode())
	request.SetBody(failure.XMLBody(requestID, hostID))
}
