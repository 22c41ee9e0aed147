package media

import (
	"io"
	"math"
	"strings"

	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/media/mpegts"
	"github.com/sovira/vodstore/internal/media/track"
)

// layOutTransportStream cuts the source at the segment boundaries, so the objects concatenate to the source.
func layOutTransportStream(source io.ReaderAt, size int64) (layout, error) {
	index, err := mpegts.Scan(source, size)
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
