package s3bucket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/minio/minio-go/v7"
)

const (
	// minAttemptCount is also the limit for failures that more time does not cure.
	minAttemptCount = 4
	idleTimeout     = time.Minute
	// minUploadBytesPerSecond bounds the duration of an attempt to store an object.
	minUploadBytesPerSecond = 32 << 10
)

var (
	errCorrupt  = errors.New("the download is corrupt")
	errIdle     = fmt.Errorf("no data for %s", idleTimeout)
	regionCodes = []string{minio.AuthorizationHeaderMalformed, minio.InvalidRegion, minio.AccessDenied}
	// transientCodes have a status below 500.
	transientCodes = []string{"RequestTimeout", "ExpiredToken", "SlowDown", "Throttling", "ThrottlingException", "RequestLimitExceeded", "RequestThrottled"}
)

// retryRequest repeats send until retryTimeout has passed since its first failure.
func retryRequest[T any](ctx context.Context, b *Bucket, description string, send func() (T, error)) (T, error) {
	var deadline time.Time
	attemptCount := 0
	delays := &backoff.ExponentialBackOff{InitialInterval: 100 * time.Millisecond, RandomizationFactor: 0.5, Multiplier: 2, MaxInterval: 5 * time.Second}
	result, err := backoff.Retry(ctx, func() (T, error) {
		result, err := send()
		response := minio.ToErrorResponse(err)
		if err == nil || response.StatusCode != 0 {
			b.hasResponded.Store(true)
		}
		if attemptCount++; attemptCount == 1 {
			deadline = time.Now().Add(b.retryTimeout)
		}
		switch isExhausted := !b.hasResponded.Load() || errors.Is(err, errCorrupt) || time.Now().After(deadline); {
		case err == nil || ctx.Err() != nil || errors.As(err, new(*backoff.PermanentError)):
		case attemptCount == 1 && response.Region != "" && slices.Contains(regionCodes, response.Code): // The library has stored that region.
		case response.StatusCode == http.StatusForbidden && b.isAnonymous:
			err = backoff.Permanent(fmt.Errorf("%w (the request had no credentials: set AWS_ACCESS_KEY_ID or AWS_PROFILE, or pass --instance-role)", err))
		case !isTransient(response) || errors.As(err, new(*fs.PathError)) || isExhausted && attemptCount >= minAttemptCount:
			err = backoff.Permanent(err)
		case attemptCount == 1 && b.OnRetry != nil:
			b.OnRetry(fmt.Errorf("%s: %w", description, err))
		}
		return result, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0))
	if err != nil {
		err = fmt.Errorf("%s: %w", description, err)
	}
	return result, err
}

// retryWithTimeout is retryRequest for a request that stores byteCount bytes, and has a short response.
func retryWithTimeout[T any](ctx context.Context, b *Bucket, description string, byteCount int64, send func(context.Context) (T, error)) (T, error) {
	return retryRequest(ctx, b, description, func() (T, error) {
		ctx, cancel := context.WithTimeout(ctx, idleTimeout+time.Duration(byteCount/minUploadBytesPerSecond)*time.Second)
		defer cancel()
		return send(ctx)
	})
}

// isTransient takes the zero response for a network error or a damaged body.
func isTransient(response minio.ErrorResponse) bool {
	status := response.StatusCode
	return status == 0 || status == http.StatusRequestTimeout || status == http.StatusTooManyRequests ||
		status >= http.StatusInternalServerError && status != http.StatusNotImplemented || slices.Contains(transientCodes, response.Code)
}
