package service

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/platform/digest"
)

// CheckSameBody refuses a request that reuses the key of one with another body. A nil digest is unknown.
func (r *EarlierResult) CheckSameBody(id string, isUpload bool, actual *[sha256.Size]byte) error {
	expected := r.BodyDigest
	if current, _, err := r.DecodeRecords(id); err != nil {
		return err
	} else if isUpload && current != nil {
		expected = &current.SHA256
	}
	if actual == nil || expected == nil || *actual == *expected {
		return nil
	}
	return api.NewProblem(http.StatusUnprocessableEntity, "the %s belongs to a request whose body has the SHA-256 %x, not %x; nothing was changed: use a new key for a new write",
		api.IdempotencyKeyHeader, *expected, *actual)
}

// StoredResponse is catalog.Receipt.Response: what the rest of the receipt does not say about the response.
type StoredResponse struct {
	Refusal        *api.Problem    `json:",omitempty"`
	ReplacedTrack  *api.TrackFile  `json:",omitempty"`
	Body           json.RawMessage `json:",omitempty"`
	MaintenanceEnd time.Time       `json:",omitzero"`
}

// SetStoredResponse must precede the commit of the write in ctx.
func SetStoredResponse(ctx context.Context, stored StoredResponse) {
	if attempt := catalog.GetAttempt(ctx); attempt != nil {
		encoded, _ := json.Marshal(stored) // It has no value that JSON cannot represent.
		attempt.SetResponse(encoded)
	}
}

// SetStoredBody is SetStoredResponse for a write whose whole response is known before its commit.
func SetStoredBody(ctx context.Context, body any) {
	encoded, _ := json.Marshal(body) // WriteJSON reports the error.
	SetStoredResponse(ctx, StoredResponse{Body: encoded})
}

// EarlierResult is the result of another attempt of a request.
type EarlierResult struct {
	*catalog.Receipt
	StoredResponse
}

// RunOnce calls write, unless another attempt of the request in ctx has been completed, and then returns its
// result or its refusal. A refusal that depends on the catalog is recorded, so that a delayed attempt cannot contradict it.
func (s *Service) RunOnce(ctx context.Context, id string, write func() error) (*EarlierResult, error) {
	if catalog.GetAttempt(ctx) == nil {
		return nil, write()
	}
	if earlier, err := s.resumeWrite(ctx, id); earlier != nil || err != nil {
		return earlier, err
	}
	writeErr := write()
	if writeErr == nil {
		return nil, nil
	}
	refusal := ToProblem(writeErr)
	if !IsRecordedRefusal(refusal) {
		return nil, writeErr
	}
	SetStoredResponse(ctx, StoredResponse{Refusal: refusal})
	if err := s.Catalog.RecordResponse(ctx, id); err != nil && !errors.Is(err, catalog.ErrRepeated) {
		return nil, err
	}
	if earlier, err := s.resumeWrite(ctx, id); earlier != nil || err != nil {
		return earlier, err
	}
	return nil, catalog.ErrOutcomeUnknown
}

func IsRecordedRefusal(refusal *api.Problem) bool {
	return refusal.Status == http.StatusNotFound || refusal.Status == http.StatusConflict || refusal.Status == http.StatusPreconditionFailed || len(refusal.Unmatched) > 0
}

// SetSourceDigest lets serveOnce compare a body that the handler has consumed with that of an overlapping request.
func SetSourceDigest(ctx context.Context, source io.ReaderAt, size int64) error {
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
func (s *Service) resumeWrite(ctx context.Context, id string) (*EarlierResult, error) {
	receipt, err := s.Catalog.ResumeWrite(ctx, id)
	if err != nil || receipt == nil {
		return nil, err
	}
	earlier := &EarlierResult{Receipt: receipt}
	if receipt.Response != nil {
		if err := json.Unmarshal(receipt.Response, &earlier.StoredResponse); err != nil {
			return nil, fmt.Errorf("decode the response in a receipt: %w", err)
		} else if earlier.Refusal != nil {
			return nil, earlier.Refusal
		}
	}
	return earlier, nil
}

// DescribeEarlierVideo describes the video as the write left it.
func (s *Service) DescribeEarlierVideo(ctx context.Context, id string, earlier *EarlierResult) (*api.Video, error) {
	current, replaced, err := earlier.DecodeRecords(id)
	if err != nil {
		return nil, err
	}
	record := s.DescribeVideo(&video.Placement{Record: *current})
	record.Replaced, record.ReplacedTrack = DescribeVersion(replaced), earlier.ReplacedTrack
	if placement, err := s.Catalog.GetVersion(ctx, current.Reference()); err == nil {
		s.ReadManifestFields(ctx, placement, record)
		s.updateFileWarnings(ctx, record)
	} else if !errors.Is(err, kv.ErrNotFound) {
		return nil, err
	}
	return record, nil
}
