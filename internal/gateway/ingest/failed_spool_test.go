package ingest

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/gateway/spool"
)

func TestParserCannotBlameTheFileForAFailedRead(t *testing.T) {
	file, err := spool.Directory(t.TempDir()).CreateFile()
	require.NoError(t, err)
	require.NoError(t, file.Truncate(100))
	require.NoError(t, file.Close())
	_, _ = file.ReadAt(make([]byte, 1), 0)
	uploader := &Uploader{Memory: NewMemory(96 << 20)}
	_, err = uploader.Upload(t.Context(), Request{ID: "film"}, file, 0, func(io.ReaderAt) (*media.Asset, error) { return nil, media.ErrInvalid })
	require.ErrorIs(t, err, spool.ErrUnreadable)
}
