package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/ingest"
	"github.com/sovira/vodstore/internal/gateway/playback"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

// CheckPrecondition spares a client the transfer of an upload whose commit would be refused.
func (s *Service) CheckPrecondition(ctx context.Context, id string, precondition video.Precondition) *api.Problem {
	if precondition == (video.Precondition{}) {
		return nil
	}
	placement, err := s.Catalog.GetVideo(ctx, id)
	if err == nil {
		err = precondition.Check(&placement.Record)
	} else if errors.Is(err, kv.ErrNotFound) {
		err = precondition.Check(nil)
	}
	if err != nil {
		return ToProblem(err)
	}
	return nil
}

const (
	maxUploadCount = 512
)

// AcquireUploadSlot must precede the receipt of a source.
func (s *Service) AcquireUploadSlot() (release func(), _ error) {
	if !s.uploadSlots.TryAcquire(1) {
		return nil, api.NewProblem(http.StatusServiceUnavailable, "this gateway is at its limit of %d concurrent uploads", maxUploadCount)
	}
	return func() { s.uploadSlots.Release(1) }, nil
}

// NewTooLargeProblem is the refusal of a source above MaxUploadBytes.
func (s *Service) NewTooLargeProblem() error {
	return api.NewProblem(http.StatusRequestEntityTooLarge, "the upload exceeds the size limit of %d bytes (--max-upload-bytes)", s.MaxUploadBytes)
}

// Ingest stores a spooled source. Its errors are problems.
func (s *Service) Ingest(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64) (*api.Video, error) {
	return s.ingestAsset(ctx, upload, source, size, func(source io.ReaderAt) (*media.Asset, error) { return openAsset(source, size, upload) })
}

func (s *Service) ingestAsset(ctx context.Context, upload ingest.Request, source io.ReaderAt, size int64, open func(io.ReaderAt) (*media.Asset, error)) (*api.Video, error) {
	if err := s.Nodes.WaitUntilLoaded(ctx); err != nil {
		return nil, err
	}
	if upload.Period != nil {
		if err := s.Catalog.CheckUpgradeComplete(ctx); err != nil {
			return nil, ToProblem(err)
		}
	}
	if err := s.recordEarlierHides(ctx, upload.ID, upload.PublicPatterns); err != nil {
		return nil, ToProblem(err)
	}
	result, err := s.Uploader.Upload(ctx, upload, source, size, func(source io.ReaderAt) (*media.Asset, error) {
		asset, err := open(source)
		if err == nil {
			err = asset.CompleteTemplate()
		}
		return asset, err
	})
	s.refusals.recordResult(ctx, size, err)
	if err != nil {
		return nil, ToProblem(err)
	}
	s.uploadCount.Inc()
	s.uploadedBytes.Add(float64(size))
	description := s.DescribeVideo(&video.Placement{Record: result.Record})
	description.Replaced = DescribeVersion(result.Replaced)
	playback.AddManifestFields(description, result.Manifest)
	if inherited := result.Availability; result.Replaced == nil && !inherited.IsZero() && !inherited.Equal(video.Availability{Period: *cmp.Or(upload.Period, &video.Period{})}) {
		description.Warnings = append(slices.Clip(description.Warnings), fmt.Sprintf(
			"the video has inherited the withdrawal or the period of an earlier one with its ID, and is %s: publish it, or set its availability, to change that", description.Availability.State))
	}
	if result.Manifest.Package != nil {
		s.updateFileWarnings(ctx, description)
	}
	return description, nil
}

func openAsset(source io.ReaderAt, size int64, upload ingest.Request) (*media.Asset, error) {
	switch {
	case upload.EntryPath != "" && upload.SegmentBytes > 0:
		return nil, api.NewProblem(http.StatusBadRequest, "entry selects a playlist of a package, so it cannot be combined with segment_bytes")
	case upload.SegmentBytes > 0:
		return media.OpenSynthetic(source, size, int64(upload.SegmentBytes))
	case upload.Period != nil && upload.Period.From.Equal(api.RestoringPeriod.From):
		return media.OpenRestored(source, size, upload.EntryPath)
	}
	return media.OpenWithEntry(source, size, upload.EntryPath)
}
