package media

import (
	"io"

	"github.com/sovira/vodstore/internal/manifest"
	"github.com/sovira/vodstore/internal/media/demo"
	"github.com/sovira/vodstore/internal/media/mp4"
	"github.com/sovira/vodstore/internal/media/track"
)

// Open detects the format of source by its content and parses it.
func Open(source io.ReaderAt, size int64) (*Asset, error) {
	if size <= 0 {
		return nil, errEmpty
	}
	if !mp4.HasSignature(track.NewReader(source, size).Peek(0, 8)) {
		return nil, track.NewUnsupportedError(track.RemuxCommand, "the container format is not recognized")
	}
	movie, err := mp4.Demux(track.NewReader(source, size))
	if err != nil {
		return nil, err
	}
	result, err := layOutMovie(source, size, manifest.FormatMP4, movie)
	if err != nil {
		return nil, err
	}
	return &Asset{Warnings: movie.Warnings, source: source, size: size, layout: result}, nil
}

// GenerateDemo returns a 24-second H.264 clip in fragmented MP4, rendered and encoded here.
func GenerateDemo() []byte { return demo.Generate() }
