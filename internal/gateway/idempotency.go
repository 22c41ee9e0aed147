package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/tus"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/digest"
)

const (
	maxIdempotencyKeyBytes = 255
	// minRequestPause is the shortest pause of the process that counts toward the age of requests.
	minRequestPause = 3 * time.Second
)

// storedResponse is catalog.Receipt.Response: what the rest of the receipt does not say about the response.
type storedResponse struct {
	Refusal        *api.Problem    `json:",omitempty"`
	ReplacedTrack  *api.TrackFile  `json:",omitempty"`
	Body           json.RawMessage `json:",omitempty"`
	MaintenanceEnd time.Time       `json:",omitzero"`
}

// setStoredResponse must precede the commit of the write in ctx.
func setStoredResponse(ctx context.Context, stored storedResponse) {
	if attempt := catalog.GetAttempt(ctx); attempt != nil {
		encoded, _ := json.Marshal(stored) // It has no value that JSON cannot represent.
		attempt.SetResponse(encoded)
	}
}

// setStoredBody is setStoredResponse for a write whose whole response is known before its commit.
func setStoredBody(ctx context.Context, body any) {
	encoded, _ := json.Marshal(body) // writeJSON reports the error.
	setStoredResponse(ctx, storedResponse{Body: encoded})
}

// earlierResult is the result of another attempt of a request.
type earlierResult struct {
	*catalog.Receipt
	storedResponse
}

// parseAttempt returns nil for a request without an idempotency key. The response repeats the key.
func (g *gateway) parseAttempt(writer http.ResponseWriter, header http.Header) (*catalog.Attempt, error) {
	key, age := header.Get(api.IdempotencyKeyHeader), header.Get(api.IdempotencyAgeHeader)
	if len(header[api.IdempotencyKeyHeader]) == 0 && age == "" {
		return nil, nil
	} else if key == "" || len(key) > maxIdempotencyKeyBytes {
		return nil, api.NewProblem(http.StatusBadRequest, "%s has %d bytes, expected 1 to %d", api.IdempotencyKeyHeader, len(key), maxIdempotencyKeyBytes)
	}
	now, inputDelay := g.catalog.Now(), g.pauses.GetMaxInputDelay()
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

// runOnce calls write, unless another attempt of the request in ctx has been completed, and then returns its
// result or its refusal. A refusal that depends on the catalog is recorded, so that a delayed attempt cannot contradict it.
func (g *gateway) runOnce(ctx context.Context, id string, write func() error) (*earlierResult, error) {
	if catalog.GetAttempt(ctx) == nil {
		return nil, write()
	}
	if earlier, err := g.resumeWrite(ctx, id); earlier != nil || err != nil {
		return earlier, err
	}
	writeErr := write()
	if writeErr == nil {
		return nil, nil
	}
	refusal := toProblem(writeErr)
	if !isRecordedRefusal(refusal) {
		return nil, writeErr
	}
	setStoredResponse(ctx, storedResponse{Refusal: refusal})
	if err := g.catalog.RecordResponse(ctx, id); err != nil && !errors.Is(err, catalog.ErrRepeated) {
		return nil, err
	}
	if earlier, err := g.resumeWrite(ctx, id); earlier != nil || err != nil {
		return earlier, err
	}
	return nil, catalog.ErrOutcomeUnknown
}

func isRecordedRefusal(refusal *api.Problem) bool {
	return refusal.Status == http.StatusNotFound || refusal.Status == http.StatusConflict || refusal.Status == http.StatusPreconditionFailed || len(refusal.Unmatched) > 0
}

// setSourceDigest lets serveOnce compare a body that the handler has consumed with that of an overlapping request.
func setSourceDigest(ctx context.Context, source io.ReaderAt, size int64) error {
	attempt := catalog.GetAttempt(ctx)
	if attempt == nil {
		return nil
	}
	sum, err := digest.Compute(ctx, source, size)
	if err == nil {
		attempt.SetBodyDigest(sum)
	}
	return err
}

// resumeWrite returns nil if the request has no receipt.
func (g *gateway) resumeWrite(ctx context.Context, id string) (*earlierResult, error) {
	receipt, err := g.catalog.ResumeWrite(ctx, id)
	if err != nil || receipt == nil {
		return nil, err
	}
	earlier := &earlierResult{Receipt: receipt}
	if receipt.Response != nil {
		if err := json.Unmarshal(receipt.Response, &earlier.storedResponse); err != nil {
			return nil, fmt.Errorf("decode the response in a receipt: %w", err)
		} else if earlier.Refusal != nil {
			return nil, earlier.Refusal
		}
	}
	return earlier, nil
}

// writeVideoOnce makes the handler of a write of the path's video honour idempotency keys. status is that of its success.
func (g *gateway) writeVideoOnce(status int, handler handlerFunc) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return g.serveOnce(writer, request, request.PathValue("id"), status, handler)
	}
}

// writeSettingOnce is writeVideoOnce for a write of nodes or of a premiere.
func (g *gateway) writeSettingOnce(status int, handler handlerFunc) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		return g.serveOnce(writer, request, catalog.SettingsID, status, handler)
	}
}

func (g *gateway) serveOnce(writer http.ResponseWriter, request *http.Request, id string, status int, handler handlerFunc) error {
	header := request.Header
	attempt, err := g.parseAttempt(writer, header)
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
	earlier, err := g.runOnce(ctx, id, func() error { return handler(writer, request) })
	if err != nil && toProblem(err).Status == http.StatusServiceUnavailable && !attempt.MayHaveCommitted() {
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
	_, err = io.Copy(io.Discard, idleTimeoutReader{writer, http.MaxBytesReader(writer, request.Body, max(int64(g.config.MaxUploadBytes), maxPatternsBodyBytes))})
	if err != nil {
		return g.describeSpoolError(err)
	}
	clearReadDeadline(writer)
	if err := earlier.checkSameBody(id, isUpload, attempt.GetBodyDigest()); err != nil {
		return err
	}
	return g.writeEarlierResult(ctx, writer, id, status, earlier)
}

func (g *gateway) writeEarlierResult(ctx context.Context, writer http.ResponseWriter, id string, status int, earlier *earlierResult) error {
	switch {
	case earlier.Body != nil:
		return writeJSON(writer, status, earlier.Body)
	case earlier.Purge != nil:
		return writePurge(writer, id, earlier.Purge)
	case earlier.Current != nil:
		record, err := g.describeEarlierVideo(ctx, id, earlier)
		if err != nil {
			return err
		} else if status == http.StatusCreated {
			writer.Header().Set("Location", "/v1/videos/"+id)
		}
		return writeRecord(writer, status, record)
	}
	writer.WriteHeader(status)
	return nil
}

// describeEarlierVideo describes the video as the write left it.
func (g *gateway) describeEarlierVideo(ctx context.Context, id string, earlier *earlierResult) (*api.Video, error) {
	current, replaced, err := earlier.DecodeRecords(id)
	if err != nil {
		return nil, err
	}
	record := g.describeVideo(&video.Placement{Record: *current})
	record.Replaced, record.ReplacedTrack = describeVersion(replaced), earlier.ReplacedTrack
	if placement, err := g.catalog.GetVersion(ctx, current.Reference()); err == nil {
		g.readManifestFields(ctx, placement, record)
	} else if !errors.Is(err, kv.ErrNotFound) {
		return nil, err
	}
	return record, nil
}

// addResumableAttempt gives the requests of tus their attempt. Without an idempotency key, the upload's URL is one.
func (g *gateway) addResumableAttempt(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		attempt, err := g.parseAttempt(writer, request.Header)
		if err != nil {
			g.writeError(writer, request, err)
			return
		} else if attempt == nil && request.URL.Path != tus.BasePath {
			attempt = catalog.NewKeylessAttempt(request.URL.Path)
		}
		next.ServeHTTP(writer, request.WithContext(catalog.WithAttempt(request.Context(), attempt)))
	})
}

// checkResumablePrecondition accepts an upload that repeats a committed one, so that its client gets the record.
func (g *gateway) checkResumablePrecondition(ctx context.Context, id string, precondition video.Precondition) *api.Problem {
	_, err := g.runOnce(ctx, id, func() error {
		if problem := g.checkPrecondition(ctx, id, precondition); problem != nil {
			return problem
		}
		return nil
	})
	if err != nil {
		return toProblem(err)
	}
	return nil
}

func (g *gateway) ingestResumable(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64) (record *api.Video, err error) {
	if err := g.waitForRegistry(ctx); err != nil {
		return nil, err
	}
	earlier, err := g.runOnce(ctx, upload.ID, func() (err error) {
		record, err = g.ingest(ctx, upload, source, size)
		return err
	})
	if earlier != nil {
		actual, readErr := digest.Compute(ctx, source, size)
		if err = cmp.Or(readErr, earlier.checkSameBody(upload.ID, true, &actual)); err == nil {
			record, err = g.describeEarlierVideo(ctx, upload.ID, earlier)
		}
	} else if errors.Is(err, catalog.ErrOutcomeUnknown) && catalog.GetAttempt(ctx).IsKeyless() {
		record, err = g.describeCommittedUpload(ctx, upload.ID, source, size)
	}
	if err != nil {
		return nil, toProblem(err)
	}
	return record, nil
}

// describeCommittedUpload answers a tus client that resumes an upload after the expiry or loss of its receipt.
func (g *gateway) describeCommittedUpload(ctx context.Context, id string, source io.ReaderAt, size int64) (*api.Video, error) {
	sourceDigest, err := digest.Compute(ctx, source, size)
	if err != nil {
		return nil, err
	}
	receipt, err := g.catalog.ResumeCommittedUpload(ctx, id, sourceDigest)
	if err != nil {
		return nil, err
	}
	return g.describeEarlierVideo(ctx, id, &earlierResult{Receipt: receipt})
}

// waitForLastByte returns when all of a source that is still arriving has been received.
func waitForLastByte(source io.ReaderAt, size int64) error {
	_, err := io.Copy(io.Discard, io.NewSectionReader(source, max(size-1, 0), min(size, 1)))
	return err
}
