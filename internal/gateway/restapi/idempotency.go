package restapi

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/httpio"
	"github.com/sovira/vodstore/internal/gateway/service"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	maxIdempotencyKeyBytes = 255
	// MinRequestPause is the shortest pause of the process that counts toward the age of requests.
	MinRequestPause = 3 * time.Second
)

// parseAttempt returns nil for a request without an idempotency key. The response repeats the key.
func (s *Server) parseAttempt(writer http.ResponseWriter, header http.Header) (*catalog.Attempt, error) {
	key, age := header.Get(api.IdempotencyKeyHeader), header.Get(api.IdempotencyAgeHeader)
	if len(header[api.IdempotencyKeyHeader]) == 0 && age == "" {
		return nil, nil
	} else if key == "" || len(key) > maxIdempotencyKeyBytes {
		return nil, api.NewProblem(http.StatusBadRequest, "%s has %d bytes, expected 1 to %d", api.IdempotencyKeyHeader, len(key), maxIdempotencyKeyBytes)
	}
	now, inputDelay := s.Catalog.Now(), s.Pauses.GetMaxInputDelay()
	arrivedAt := now.Add(-inputDelay)
	var attempt *catalog.Attempt
	if writer.Header().Set(api.IdempotencyKeyHeader, key); age == "" {
		attempt = catalog.NewAttempt(key, time.Time{})
		attempt.SetArrivalTime(arrivedAt)
	} else if seconds, err := strconv.ParseUint(age, 10, 30); err != nil {
		return nil, api.NewProblem(http.StatusBadRequest, "%s is %.40q, expected a whole number of seconds", api.IdempotencyAgeHeader, age)
	} else {
		attempt = catalog.NewAttempt(key, arrivedAt.Add(-time.Duration(seconds)*time.Second))
	}
	if inputDelay > 0 {
		attempt.MarkAgeUncertain()
	}
	attempt.RequireChallenge(header.Get(api.IdempotencyChallengeHeader))
	return attempt, nil
}

// writeVideoOnce makes the handler of a write of the path's video honour idempotency keys. status is that of its success.
func (s *Server) writeVideoOnce(status int, handler httpio.HandlerFunc) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return s.serveOnce(writer, request, request.PathValue("id"), status, handler)
	}
}

// writeSettingOnce is writeVideoOnce for a write of nodes or of a premiere.
func (s *Server) writeSettingOnce(status int, handler httpio.HandlerFunc) httpio.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return s.serveOnce(writer, request, catalog.SettingsID, status, handler)
	}
}

func (s *Server) serveOnce(writer http.ResponseWriter, request *http.Request, id string, status int, handler httpio.HandlerFunc) error {
	header := request.Header
	attempt, err := s.parseAttempt(writer, header)
	if err != nil {
		return err
	} else if attempt == nil {
		return handler(writer, request)
	}
	if header.Get("If-Unmodified-Since") == header.Get(api.IdempotencyKeyHeader) { // A client of v0.7.0 sends it.
		header.Del("If-Unmodified-Since")
	}
	attempt = attempt.DeriveAttempt(fmt.Sprintf("%s %s %q %q", request.Method, request.URL.RequestURI(), header["If-Match"], header["If-None-Match"]))
	ctx := catalog.WithAttempt(request.Context(), attempt)
	request = request.WithContext(ctx)
	isUpload := status == http.StatusCreated
	if !isUpload { // The record of an upload has the digest of its body.
		request.Body = newDigestingBody(request, attempt)
	}
	earlier, err := s.Videos.RunOnce(ctx, id, func() error { return handler(writer, request) })
	if err != nil && service.ToProblem(err).Status == http.StatusServiceUnavailable && !attempt.MayHaveCommitted() {
		writer.Header().Set(api.IdempotencyOutcomeHeader, api.OutcomeNotApplied)
	}
	if refusal, found := errors.AsType[*catalog.ChallengeError](err); found {
		writer.Header().Set(api.IdempotencyChallengeHeader, refusal.Challenge)
	}
	if err != nil || earlier == nil {
		return err
	}
	if isUpload && attempt.GetBodyDigest() == nil { // The handler has not read the body.
		request.Body = newDigestingBody(request, attempt)
	}
	// A proxy may fail a request whose body is not read.
	_, err = io.Copy(io.Discard, httpio.IdleTimeoutReader{Writer: writer, Body: http.MaxBytesReader(writer, request.Body, max(int64(s.Videos.MaxUploadBytes), maxPatternsBodyBytes))})
	if err != nil {
		return s.describeSpoolError(err)
	}
	httpio.ClearReadDeadline(writer)
	if err := earlier.CheckSameBody(id, isUpload, attempt.GetBodyDigest()); err != nil {
		return err
	}
	return s.writeEarlierResult(writer, request, id, status, earlier)
}

// bindKeyToBody refuses a key that has had another body. It is for a request whose body selects the location of its receipt.
func (s *Server) bindKeyToBody(request *http.Request, body []byte) error {
	key := request.Header.Get(api.IdempotencyKeyHeader)
	if key == "" {
		return nil
	}
	attempt := catalog.NewAttempt(key, time.Time{}).DeriveAttempt("body of " + request.URL.RequestURI())
	attempt.SetBodyDigest(sha256.Sum256(body))
	ctx := catalog.WithAttempt(request.Context(), attempt)
	earlier, err := s.Videos.RunOnce(ctx, catalog.SettingsID, func() error { return s.Catalog.RecordResponse(ctx, catalog.SettingsID) })
	if earlier == nil {
		return err
	}
	return earlier.CheckSameBody(catalog.SettingsID, false, attempt.GetBodyDigest())
}

func (s *Server) writeEarlierResult(writer http.ResponseWriter, request *http.Request, id string, status int, earlier *service.EarlierResult) error {
	switch {
	case earlier.Body != nil:
		return httpio.WriteJSON(writer, status, earlier.Body)
	case earlier.Purge != nil:
		return writePurge(writer, id, earlier.Purge)
	case earlier.Current != nil && !video.IsStagingID(id):
		record, err := s.Videos.DescribeEarlierVideo(request.Context(), id, earlier)
		if err != nil {
			return err
		} else if status == http.StatusCreated {
			writer.Header().Set("Location", "/v1/videos/"+id)
		}
		return writeRecord(writer, status, s.getCaller(request).redactRecord(record))
	}
	writer.WriteHeader(status)
	return nil
}

// addResumableAttempt gives the requests of tus their attempt. Without an idempotency key, the upload's URL is one.
func (s *Server) addResumableAttempt(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		attempt, err := s.parseAttempt(writer, request.Header)
		if err != nil {
			s.Responder.WriteError(writer, request, err)
			return
		} else if attempt == nil && request.URL.Path != tus.BasePath {
			attempt = catalog.NewKeylessAttempt(request.URL.Path)
		}
		next.ServeHTTP(writer, request.WithContext(catalog.WithAttempt(request.Context(), attempt)))
	})
}
