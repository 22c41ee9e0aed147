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
	"github.com/sovira/vodstore/internal/format/media/mp4"
)

func (f *fixture) testConcurrentTrackEdits(t *testing.T) {
	files := map[string][]byte{"main.mp4": media.GenerateDemo(), "en.vtt": []byte("WEBVTT a"), "de.vtt": []byte("WEBVTT b"), "fr.vtt": []byte("WEBVTT c")}
	directory := writeFiles(t, files)
	f.requireSuccess(t, "upload", "edited", filepath.Join(directory, "main.mp4"))
	require.Contains(t, f.runCommand(t, nil, "tracks", "remove", "edited", "main.mp4").stderr, "the only track")
	require.Equal(t, http.StatusBadRequest, f.putTrack(t, f.cluster.Gateways[0], "a%0Ab.vtt", nil))
	var edits sync.WaitGroup
	for _, name := range []string{"en.vtt", "de.vtt", "fr.vtt"} {
		edits.Go(func() {
			result := f.runCommand(t, nil, "tracks", "add", "edited", filepath.Join(directory, name))
			assert.Zero(t, result.exitCode, result.stderr)
		})
		for _, gateway := range f.cluster.Gateways { // These requests are not retried.
			edits.Go(func() {
				assert.Equal(t, http.StatusOK, f.putTrack(t, gateway, name, bytes.NewReader(files[name])))
			})
		}
	}
	edits.Wait()
	require.Contains(t, f.requireSuccess(t, "tracks", "list", "edited"), "fr.vtt")
	other := filepath.Join(writeFiles(t, map[string][]byte{"fr.vtt": []byte("WEBVTT d")}), "fr.vtt")
	require.Contains(t, f.runCommand(t, nil, "tracks", "add", "edited", other).stderr, "with other content, which was kept")
	require.Contains(t, f.requireSuccess(t, "tracks", "add", "edited", other, "--replace"), "replaced fr.vtt")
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

	body, input := io.Pipe()
	edits.Go(func() {
		assert.Equal(t, http.StatusNotFound, f.putTrack(t, f.cluster.Gateways[0], "main.mp4", body), "an edit in progress does not undo a delete")
	})
	_, err := input.Write(files["main.mp4"])
	require.NoError(t, err)
	f.requireSuccess(t, "delete", "edited")
	require.NoError(t, input.Close())
	edits.Wait()
}

// putTrack reads body only after the gateway has asked for it, and returns the status.
// The gateway spools a source of over 32 MiB in several ranges.
func (f *fixture) testTrackEditOfSeveralRanges(t *testing.T) {
	movie := append(media.GenerateDemo(), mp4.BuildBox("free", bytes.Repeat([]byte("1234567"), 5<<20))...)
	require.Zero(t, f.runCommand(t, movie, "upload", "ranges", "-").exitCode)
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodPut, "/v1/videos/ranges/tracks/en.vtt", "WEBVTT").status)
	archive := tar.NewReader(bytes.NewReader(f.callAPI(t, http.MethodGet, "/v1/videos/ranges/source", "").body))
	_, err := archive.Next()
	require.NoError(t, err)
	stored, err := io.ReadAll(archive)
	require.NoError(t, err)
	require.True(t, bytes.Equal(movie, stored), "the first part differs from the uploaded file")
	f.requireSuccess(t, "delete", "ranges")
}

func (f *fixture) putTrack(t *testing.T, gateway, name string, body io.Reader) int {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, gateway+"/v1/videos/edited/tracks/"+name, body)
	request.Header = http.Header{"Authorization": {"Bearer " + f.cluster.Token}, "Expect": {"100-continue"}}
	response, err := (&http.Transport{ExpectContinueTimeout: waitTimeout, DisableKeepAlives: true}).RoundTrip(request)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}
