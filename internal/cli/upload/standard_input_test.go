package upload

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// captureStandardInputPatterns uploads the file at path from standard input, and returns the patterns of the request.
func captureStandardInputPatterns(t *testing.T, path string, public ...string) []string {
	input, err := os.Open(path)
	require.NoError(t, err)
	defer input.Close()
	defer func(original *os.File) { os.Stdin = original }(os.Stdin)
	os.Stdin = input
	body, patterns, err := captureUpload(t, &Command{Path: "-", Public: public})
	require.NoError(t, err)
	expectedBody, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expectedBody, body)
	return patterns
}

func TestUploadFromStandardInputPublishesBracketedName(t *testing.T) {
	archivePath := writeArchive(t, map[string]string{"index.m3u8": oneSegmentPlaylist, "0.ts": "film", "still[1].jpg": "public", "still1.jpg": "hidden", "7.jpg": "public"})
	filePath, temporaryDirectory := filepath.Join(writeDirectory(t, map[string]string{"film.mp4": "film"}), "film.mp4"), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	require.Equal(t, []string{formatLiteralPattern("still[1].jpg"), "[0-9].jpg"}, captureStandardInputPatterns(t, archivePath, "still[1].jpg", "[0-9].jpg"))
	require.NoError(t, os.Remove(temporaryDirectory), "the directory must be empty")
	// Other uploads need no temporary file.
	require.Equal(t, []string{"*.jpg"}, captureStandardInputPatterns(t, archivePath, "*.jpg"))
	require.Equal(t, []string{"still[1].jpg"}, captureStandardInputPatterns(t, filePath, "still[1].jpg"))
}

func TestCancellationEndsTheWaitForStandardInput(t *testing.T) {
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := openStream(ctx, reader, []string{"still[1].jpg"})
	require.ErrorIs(t, err, context.Canceled)
}
