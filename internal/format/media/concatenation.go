package media

import (
	"io"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// OpenConcatenation stores opaque bytes that are not played. The first object has firstBytes, and the others up to objectBytes.
func OpenConcatenation(source io.ReaderAt, size, firstBytes, objectBytes int64) *Asset {
	objectSizes := []uint32{uint32(firstBytes)}
	for offset := firstBytes; offset < size; offset += objectBytes {
		objectSizes = append(objectSizes, uint32(min(objectBytes, size-offset)))
	}
	return &Asset{source: source, size: size, layout: layout{
		template:    manifest.Manifest{Format: manifest.FormatSynthetic, Renditions: []manifest.Rendition{{}}},
		objectSizes: objectSizes,
		fillObject: func(index int, object []byte) error {
			return track.ReadFull(source, object, min(int64(index), 1)*(firstBytes+int64(index-1)*objectBytes))
		},
	}}
}
