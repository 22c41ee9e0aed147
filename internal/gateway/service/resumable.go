package service

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/platform/digest"
)

// CheckResumablePrecondition accepts an upload that repeats a committed one, so that its client gets the record.
func (s *Service) CheckResumablePrecondition(ctx context.Context, id string, precondition video.Precondition) *api.Problem {
	_, err := s.RunOnce(ctx, id, func() error {
		if problem := s.CheckPrecondition(ctx, id, precondition); problem != nil {
			return problem
		}
		return nil
	})
	if err != nil {
		return ToProblem(err)
	}
	return nil
}

func (s *Service) IngestResumable(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64) (record *api.Video, err error) {
	if err := s.Nodes.WaitUntilLoaded(ctx); err != nil {
		return nil, err
	}
	earlier, err := s.RunOnce(ctx, upload.ID, func() (err error) {
		record, err = s.Ingest(ctx, upload, source, size)
		if err != nil && ToProblem(err).Status == http.StatusConflict && strings.Contains(err.Error(), catalog.ErrStandby.Error()) {
			// The 409 would end the upload, and be the result of its key after a promotion.
			return api.NewProblem(http.StatusServiceUnavailable, "%s", catalog.ErrStandby)
		}
		return err
	})
	if earlier != nil {
		actual, readErr := digest.Compute(ctx, source, size)
		if err = cmp.Or(readErr, earlier.CheckSameBody(upload.ID, true, &actual)); err == nil {
			record, err = s.DescribeEarlierVideo(ctx, upload.ID, earlier)
		}
	} else if errors.Is(err, catalog.ErrOutcomeUnknown) && catalog.GetAttempt(ctx).IsKeyless() {
		record, err = s.describeCommittedUpload(ctx, upload.ID, source, size)
	}
	if err != nil {
		return nil, ToProblem(err)
	}
	return record, nil
}

// describeCommittedUpload answers a tus client that resumes an upload after the expiry or loss of its receipt.
func (s *Service) describeCommittedUpload(ctx context.Context, id string, source io.ReaderAt, size int64) (*api.Video, error) {
	sourceDigest, err := digest.Compute(ctx, source, size)
	if err != nil {
		return nil, err
	}
	receipt, err := s.Catalog.ResumeCommittedUpload(ctx, id, sourceDigest)
	if err != nil {
		return nil, err
	}
	return s.DescribeEarlierVideo(ctx, id, &EarlierResult{Receipt: receipt})
}
