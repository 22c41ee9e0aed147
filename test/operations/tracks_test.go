package operations_test

import (
	"archive/tar"
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
)

func (f *fixture) testConcurrentTrackEdits(t *testing.T) {
	files := map[string][]byte{"main.mp4": media.GenerateDemo(), "en.vtt": []byte("WEBVTT a"), "de.vtt": []byte("WEBVTT b"), "fr.vtt": []byte("WEBVTT c")}
	directory := writeFiles(t, files)
	f.requireSuccess(t, "upload", "edited", filepath.Join(directory, "main.mp4"))
	var edits sync.WaitGroup
	for _, name := range []string{"en.vtt", "de.vtt", "fr.vtt"} {
		edits.Go(func() {
			result := f.runCommand(t, nil, "tracks", "add", "edited", filepath.Join(directory, name))
			assert.Zero(t, result.exitCode, result.stderr)
		})
	}
	edits.Wait()
	require.Contains(t, f.requireSuccess(t, "tracks", "list", "edited"), "fr.vtt")
	f.requireSuccess(t, "tracks", "remove", "edited", "fr.vtt")
	require.Contains(t, f.runCommand(t, nil, "tracks", "remove", "edited", "fr.vtt").stderr, `has no track "fr.vtt"`)
	require.Contains(t, f.runCommand(t, nil, "tracks", "remove", "edited", "main.mp4").stderr, "no video or audio file")
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodDelete, "/v1/videos/edited/versions", "").status)

	stored, archive := map[string][]byte{}, tar.NewReader(bytes.NewReader(f.callAPI(t, http.MethodGet, "/v1/videos/edited/source", "").body))
	for header, err := archive.Next(); err == nil; header, err = archive.Next() {
		stored[header.Name], _ = io.ReadAll(archive)
	}
	delete(files, "fr.vtt")
	require.True(t, assert.ObjectsAreEqual(files, stored), "the source has %d files, expected exactly the remaining parts", len(stored))
}
