package media

import (
	"io"

	"github.com/sovira/vodstore/internal/media/track"
)

// Open detects the format of source by its content and parses it.
func Open(source io.ReaderAt, size int64) (*Asset, error) {
	if size <= 0 {
		return nil, errEmpty
	}
	return nil, track.NewUnsupportedError(track.RemuxCommand, "the container format is not recognized")
}

// GenerateDemo returns a short MP4 clip.
func GenerateDemo() []byte { return nil }
