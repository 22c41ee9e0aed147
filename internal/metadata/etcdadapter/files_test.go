package etcdadapter

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestFailedCopyLeavesNoFiles(t *testing.T) {
	dataDirectory := t.TempDir()
	files := &Files{Directory: filepath.Join(dataDirectory, "shard-000")}
	truncated := io.MultiReader(bytes.NewReader(make([]byte, syncIntervalBytes)), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.ErrorIs(t, files.Install(truncated, 0, nil), io.ErrUnexpectedEOF)
	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestWriteFileSpansSyncIntervals(t *testing.T) {
	for _, size := range []int{0, syncIntervalBytes, 2*syncIntervalBytes + 1} {
		path, expected := filepath.Join(t.TempDir(), "db"), bytes.Repeat([]byte{7}, size)
		require.NoError(t, writeFile(path, bytes.NewReader(expected)))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), "%d bytes, expected %d", len(content), size)
	}
}
