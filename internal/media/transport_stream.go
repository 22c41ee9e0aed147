package media

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/media/mpegts"
	"github.com/sovira/vodstore/internal/media/track"
)

// A transport stream of minDeferredScanBytes is emitted while it is scanned, and so while it arrives.
// A smaller one gains little, and is refused before anything is stored.
const minDeferredScanBytes = 16 << 20

func openTransportStream(source io.ReaderAt, size int64) (layout, error) {
	if size >= minDeferredScanBytes {
		return layout{isScanDeferred: true}, nil
	}
	return layOutTransportStream(source, size, func(int64) error { return nil })
}

// scanAndEmit is the first Emit of a deferred scan. It completes the layout for later ones.
func (a *Asset) scanAndEmit(ctx context.Context, consume func(object []byte) error) (*manifest.Manifest, error) {
	var scanned layout
	var objects []manifest.Object
	ends := make(chan int64, 16)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		defer close(ends)
		scanned, err = layOutTransportStream(a.source, a.size, func(end int64) error {
			select {
			case ends <- end:
				return ctx.Err()
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		return err
	})
	group.Go(func() error {
		var object []byte
		var start int64
		for end := range ends {
			object = slices.Grow(object[:0], int(end-start))[:end-start]
			if err := cmp.Or(ctx.Err(), track.ReadFull(a.source, object, start)); err != nil {
				return err
			}
			objects, start = append(objects, describeObject(object)), end
			if err := consume(object); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if !slices.EqualFunc(objects, scanned.objectSizes, func(object manifest.Object, size uint32) bool { return object.Size == size }) {
		return nil, errors.New("verify reassembly: the emitted objects do not have the sizes of the segments")
	}
	a.layout, a.Warnings = scanned, scanned.template.Warnings
	scanned.template.Objects = objects
	return &scanned.template, nil
}

// layOutTransportStream cuts the source at the segment boundaries, so the objects concatenate to the source.
func layOutTransportStream(source io.ReaderAt, size int64, onSegment func(end int64) error) (layout, error) {
	index, err := mpegts.Scan(source, size, onSegment)
	if err != nil {
		return layout{}, err
	}
	rendition := manifest.Rendition{IsAudioOnly: index.Video == nil, Prefix: index.Tables, FrameRateMilli: int(math.Round(1000 * index.FrameRate))}
	var codecs []string
	if index.Video != nil {
		codecs, rendition.Width, rendition.Height = append(codecs, index.Video.CodecString), index.Video.Width, index.Video.Height
	}
	if index.Audio != nil {
		codecs = append(codecs, index.Audio.CodecString)
	}
	rendition.Codecs = strings.Join(codecs, ",")
	var objectSizes []uint32
	for i, end := range index.Boundaries[1:] {
		length := uint32(end.Offset - index.Boundaries[i].Offset)
		objectSizes = append(objectSizes, length)
		rendition.Segments = append(rendition.Segments, manifest.Segment{Object: uint32(i), Length: length, EndMillis: uint32(math.Round(1000 * end.Seconds))})
	}
	rendition.Segments[0].Offset = uint32(index.SkippedBytes)
	rendition.Segments[0].Length -= uint32(index.SkippedBytes)
	setBitrates(&rendition)
	return layout{
		template: manifest.Manifest{
			Format: manifest.FormatMPEGTS, Renditions: []manifest.Rendition{rendition},
			HasDependentSegments: index.HasDependentSegments, Warnings: index.Warnings,
		},
		objectSizes: objectSizes,
		fillObject:  func(i int, object []byte) error { return track.ReadFull(source, object, index.Boundaries[i].Offset) },
	}, nil
}
