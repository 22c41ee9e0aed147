package media

import (
	"fmt"
	"io"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mpegts"
	"github.com/sovira/vodstore/internal/format/media/track"
	"github.com/sovira/vodstore/internal/format/video"
)

// OpenSynthetic cuts size opaque bytes into 4-second segments of segmentBytes; the last may be shorter.
func OpenSynthetic(source io.ReaderAt, size, segmentBytes int64) (*Asset, error) {
	if segmentBytes < 1 || segmentBytes > manifest.MaxObjectBytes {
		return nil, fmt.Errorf("%w: segment_bytes is %d, expected 1 to %d", ErrInvalid, segmentBytes, manifest.MaxObjectBytes)
	}
	if size <= 0 {
		return nil, errEmpty
	}
	segmentCount := (size-1)/segmentBytes + 1
	if segmentCount > manifest.MaxObjectCount {
		return nil, fmt.Errorf("%w: %d bytes with segment_bytes=%d are %d segments, expected at most %d", ErrTooLarge, size, segmentBytes, segmentCount, manifest.MaxObjectCount)
	}
	objectSizes := make([]uint32, segmentCount)
	for index := range objectSizes {
		objectSizes[index] = uint32(min(segmentBytes, size-int64(index)*segmentBytes))
	}
	rendition := manifest.Rendition{
		PeakBitrate:    int(int64(objectSizes[0]) * 8 / video.SegmentSeconds),
		AverageBitrate: int(size * 8 / (segmentCount * video.SegmentSeconds)),
	}
	return &Asset{source: source, size: size, layout: layout{
		template:    manifest.Manifest{Format: manifest.FormatSynthetic, Renditions: []manifest.Rendition{rendition}},
		objectSizes: objectSizes,
		fillObject:  func(index int, object []byte) error { return track.ReadFull(source, object, int64(index)*segmentBytes) },
	}}, nil
}

// IsCertainlySynthetic reports whether record alone shows that its video is synthetic. The only other
// source whose objects are all segments is a transport stream of whole packets.
func IsCertainlySynthetic(record *video.Record) bool {
	return record.ObjectCount == record.SegmentCount && record.Size%mpegts.PacketBytes != 0
}
