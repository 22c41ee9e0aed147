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
	result, err := layOutTransportStream(source, size, framing, func(mpegts.Segment) error { return nil })
	if errors.Is(err, mpegts.ErrIrregular) {
		return remuxTransportStream(source, size, framing)
	}
	return result, err
}

// remuxTransportStream serves an irregular stream as fragmented MP4, whose tracks can be padded.
func remuxTransportStream(source io.ReaderAt, size int64, framing mpegts.Framing) (layout, error) {
	return layOutMovie(source, size, manifest.FormatMP4, func(*track.Reader) (*track.Movie, error) { return mpegts.Demux(source, size, framing) })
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
	isIrregular := errors.Is(err, mpegts.ErrIrregular)
	if isIrregular {
		scanned, err = remuxTransportStream(a.source, a.size, *a.deferredFraming)
	}
	if err != nil {
		return err
	}
	a.layout, a.Warnings = scanned, scanned.template.Warnings
	if isIrregular && len(output.objects) > 0 {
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
	result := layout{fillObject: func(i int, object []byte) error { return index.Segments[i].Fill(object) }}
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
