package ingest

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
)

func TestParsingEndsWithTheRequest(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	file := bytes.NewReader(bytes.Repeat([]byte("\x00\x00\x00\x08free"), 100_000))
	uploader := &Uploader{Memory: NewMemory(96 << 20)}
	var parseErr error
	_, err := uploader.Upload(ctx, Request{ID: "film"}, file, file.Size(), func(source io.ReaderAt) (*media.Asset, error) {
		cancel()
		_, parseErr = media.Open(source, file.Size())
		return nil, parseErr
	})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorIs(t, parseErr, context.Canceled, "the parser read the whole file")
}
