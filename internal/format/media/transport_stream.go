package media

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// A transport stream of minDeferredScanBytes is emitted while it is scanned, and so while it arrives.
// A smaller one gains little, and is refused before anything is stored.
const minDeferredScanBytes = 16 << 20

func openTransportStream(source io.ReaderAt, size int64, framing mpegts.Framing) (layout, error) {
	if size >= minDeferredScanBytes {
		return layout{deferredFraming: &framing}, nil
	}
	scanned, err := layOutTransportStream(source, size, framing, func(mpegts.Segment) error { return nil })
	return remuxIfNeeded(source, size, framing, scanned, err)
}

// remuxIfNeeded takes the results of layOutTransportStream. It serves an irregular stream as fragmented MP4, whose tracks
// can be padded. A stream that only needs a repair stays as it was scanned if the remux refuses it.
func remuxIfNeeded(source io.ReaderAt, size int64, framing mpegts.Framing, scanned layout, scanErr error) (layout, error) {
	if needsRemux := errors.Is(scanErr, mpegts.ErrIrregular) || scanErr == nil && scanned.needsRepair; !needsRemux {
		return scanned, scanErr
	}
	remuxed, err := layOutMovie(source, size, manifest.FormatMP4, func(*track.Reader) (*track.Movie, error) { return mpegts.Demux(source, size, framing) })
	if scanned.needsRepair && (errors.Is(err, ErrUnsupported) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrTooLarge)) {
		return scanned, nil
	}
	return remuxed, err
}

// scanAndEmit emits the segments in the first Emit of a deferred scan, and completes the layout.
func (a *Asset) scanAndEmit(ctx context.Context, output *emitter) error {
	var scanned layout
	segments := make(chan mpegts.Segment, 16)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(segments)
		scanned, err = layOutTransportStream(a.source, a.size, *a.deferredFraming, func(segment mpegts.Segment) error {
			select {
			case segments <- segment:
			case <-ctx.Done():
			}
			return ctx.Err()
		})
		return err
	})
	group.Go(func() error {
		var object []byte
		for segment := range segments {
			if err := a.reserveMemory(segment.Size); err != nil {
				return err
			}
			object = slices.Grow(object[:0], segment.Size)[:segment.Size]
			if err := segment.Fill(object); err != nil {
				return err
			}
			if err := output.emitObject(ctx, object); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	if scanned, err = remuxIfNeeded(a.source, a.size, *a.deferredFraming, scanned, err); err != nil {
		return err
	}
	a.layout, a.Warnings = scanned, scanned.template.Warnings
	if scanned.remuxer != nil && len(output.objects) > 0 {
		return ErrLayoutChanged
	}
	return nil
}

// layOutTransportStream stores each segment as one object. A source that is not their
// concatenation gets recipes (journal/transport-streams.md).
func layOutTransportStream(source io.ReaderAt, size int64, framing mpegts.Framing, onSegment func(mpegts.Segment) error) (layout, error) {
	index, err := mpegts.Scan(source, size, framing, onSegment)
	if err != nil {
		return layout{}, err
	}
	rendition := manifest.Rendition{IsAudioOnly: index.Video == nil, Prefix: index.Tables, FrameRateMilli: int(math.Round(1000 * index.FrameRate))}
	var codecs []string
	if index.Video != nil {
		codecs, rendition.Width, rendition.Height = append(codecs, index.Video.CodecString), index.Video.Width, index.Video.Height
		rendition.Video = describeVideo(index.Video)
	}
	if index.Audio != nil {
		codecs = append(codecs, index.Audio.CodecString)
	}
	rendition.Codecs = strings.Join(codecs, ",")
	result := layout{needsRepair: index.NeedsRepair, fillObject: func(i int, object []byte) error { return index.Segments[i].Fill(object) }}
	var verbatimBytes int64
	for i, segment := range index.Segments {
		result.objectSizes = append(result.objectSizes, uint32(segment.Size))
		rendition.Segments = append(rendition.Segments, manifest.Segment{Object: uint32(i), Length: uint32(segment.Size), EndMillis: uint32(math.Round(1000 * segment.EndSeconds))})
		if segment.IsVerbatim() {
			verbatimBytes += int64(segment.Size)
		}
	}
	setBitrates(&rendition)
	result.template = manifest.Manifest{
		Format: manifest.FormatMPEGTS, Renditions: []manifest.Rendition{rendition},
		HasDependentSegments: index.HasDependentSegments, Warnings: index.Warnings,
	}
	if verbatimBytes != size {
		result.visitExtents = func(visit func(extent) error) error { return visitSegmentExtents(index.Segments, visit) }
	}
	return result, nil
}

func visitSegmentExtents(segments []mpegts.Segment, visit func(extent) error) error {
	for object, segment := range segments {
		if err := segment.VisitExtents(func(sourceOffset int64, offset, length int) error {
			return visit(extent{sourceOffset: sourceOffset, Slice: manifest.Slice{Object: object, Offset: offset, Length: length}})
		}); err != nil {
			return err
		}
	}
	return nil
}
