package staging

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/takedown"
	"github.com/sovira/vodstore/internal/metadata/catalog"
)

const (
	// One read covers the extents of a version that are at most maxGapBytes apart, up to about maxRunBytes.
	maxGapBytes = packObjectBytes
	maxRunBytes = 64 << 20
	// trashCheckInterval bounds how long a read outlasts the erasure or undelete of a version in the trash.
	trashCheckInterval = time.Second
)

// copyRange writes a range of the source of source.Version, until that is taken down.
func (s *Store) copyRange(ctx context.Context, d directory, writer io.Writer, source extent) error {
	reference, startedAt := video.Reference{ID: d.getLogID(), Version: source.Version}, time.Now()
	if source.IsOfVideo {
		reference.ID = d.videoID
	}
	placement, err := s.Videos.Catalog.GetVersion(ctx, reference)
	if source.IsOfVideo && errors.Is(err, catalog.ErrVersionNotFound) {
		return s.copyTrashedRange(ctx, d, writer, source)
	} else if err != nil {
		return err
	}
	version, err := s.Videos.Versions.OpenForDownload(ctx, placement)
	if err != nil {
		return err
	}
	if lease := takedown.NewLease(&placement.Record, startedAt); source.IsOfVideo {
		writer = guardWriter(writer, func() error { return s.Videos.Versions.Takedowns.RenewLease(ctx, &lease) })
	}
	return s.Videos.Downloads.Copy(ctx, writer, version.NewDownloadSource(), source.Offset, source.Length)
}

// copyTrashedRange is copyRange for the version of catalog.VideoLookup.Trashed.
func (s *Store) copyTrashedRange(ctx context.Context, d directory, writer io.Writer, source extent) error {
	var checkedAt time.Time
	checkTrash := func() error {
		if time.Since(checkedAt) < trashCheckInterval {
			return nil
		}
		checkedAt = time.Now()
		lookup, err := s.lookUpVideo(ctx, d)
		if err == nil && (lookup.Trashed == nil || lookup.Trashed.Version != source.Version) {
			return fmt.Errorf("version %s of video %q: %w", source.Version, d.videoID, catalog.ErrVersionNotFound)
		}
		return err
	}
	if err := checkTrash(); err != nil {
		return err
	}
	placement, err := s.Videos.Catalog.GetStoredVersion(ctx, video.Reference{ID: d.videoID, Version: source.Version})
	if err != nil {
		return err
	}
	version, err := s.Videos.Versions.OpenUnshared(ctx, placement)
	if err != nil {
		return err
	}
	return s.Videos.Downloads.Copy(ctx, guardWriter(writer, checkTrash), version.NewDownloadSource(), source.Offset, source.Length)
}

// guardWriter calls check before each write.
func guardWriter(writer io.Writer, check func() error) io.Writer {
	return writerFunc(func(data []byte) (int, error) {
		if err := check(); err != nil {
			return 0, err
		}
		return writer.Write(data)
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

// placedExtent is an extent with its offset in a destination.
type placedExtent struct {
	extent
	destination int64
}

func placeExtents(placed []placedExtent, extents []extent, destination int64) []placedExtent {
	for _, next := range extents {
		placed, destination = append(placed, placedExtent{next, destination}), destination+next.Length
	}
	return placed
}

// gatherExtents reads in the order of the stored bytes, so that each pack is read once.
func (s *Store) gatherExtents(ctx context.Context, d directory, output io.WriterAt, placed []placedExtent) error {
	slices.SortFunc(placed, func(x, y placedExtent) int {
		return cmp.Or(bytes.Compare(x.Version[:], y.Version[:]), cmp.Compare(x.Offset, y.Offset))
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentReads)
	for len(placed) > 0 {
		covered, count := placed[0].extent, 1
		for ; count < len(placed) && covered.Length < maxRunBytes; count++ {
			next := placed[count]
			if next.Version != covered.Version || next.Offset-(covered.Offset+covered.Length) > maxGapBytes {
				break
			}
			covered.Length = next.Offset + next.Length - covered.Offset
		}
		scatter := &scatterWriter{output: output, offset: covered.Offset, remaining: placed[:count]}
		placed = placed[count:]
		group.Go(func() error { return s.copyRange(ctx, d, scatter, covered) })
	}
	return group.Wait()
}

// scatterWriter receives a source from offset, and writes the bytes of its sorted, disjoint extents.
type scatterWriter struct {
	output    io.WriterAt
	offset    int64
	remaining []placedExtent
}

func (w *scatterWriter) Write(data []byte) (int, error) {
	end := w.offset + int64(len(data))
	for ; len(w.remaining) > 0 && w.remaining[0].Offset < end; w.remaining = w.remaining[1:] {
		next := w.remaining[0]
		first, last := max(w.offset, next.Offset), min(end, next.Offset+next.Length)
		if _, err := w.output.WriteAt(data[first-w.offset:last-w.offset], next.destination+first-next.Offset); err != nil {
			return 0, err
		} else if last < next.Offset+next.Length {
			break
		}
	}
	w.offset = end
	return len(data), nil
}
