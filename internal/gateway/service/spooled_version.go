package service

import (
	"context"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
)

// On hard disks a download reads one object at a time, so a version is spooled in several ranges at once.
const (
	maxSpoolRangeCount = 4
	minSpoolRangeBytes = 32 << 20
)

// spoolVersion downloads the source of version to a file, which exists until store returns.
func (s *Service) spoolVersion(ctx context.Context, version *versions.Version, store func(*spool.File) (*api.Video, error)) (*api.Video, error) {
	size := version.GetPlacement().Size
	if err := s.SpoolDir.CheckSpace(size); err != nil {
		return nil, s.ReportSpoolFailure(err)
	}
	file, err := s.SpoolDir.CreateFile()
	if err != nil {
		return nil, s.ReportSpoolFailure(err)
	}
	defer func() { go file.Close() }() // The response need not wait until the pages are freed.
	group, ctx := errgroup.WithContext(ctx)
	rangeBytes := max(size/maxSpoolRangeCount+1, minSpoolRangeBytes)
	for offset := int64(0); offset < size; offset += rangeBytes {
		group.Go(func() error {
			return s.Downloads.Copy(ctx, io.NewOffsetWriter(file, offset), version.NewDownloadSource(), offset, min(rangeBytes, size-offset))
		})
	}
	if err := group.Wait(); spool.IsFull(err) {
		return nil, s.ReportSpoolFailure(err)
	} else if err != nil {
		return nil, err
	}
	return store(file)
}
