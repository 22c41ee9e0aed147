package operations_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) testUploadOfAmbiguousPackage(t *testing.T) {
	directory := writeFiles(t, map[string][]byte{
		"film.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": {1},
		"trailer/master.m3u8": []byte(formatMultivariantOf("index")), "trailer/index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "trailer/0.ts": {2},
	})
	requireEntry := func(id, expectedURI string) {
		record, err := f.client.GetVideo(t.Context(), id)
		require.NoError(t, err)
		require.Contains(t, string(sendRequest(t, http.MethodGet, f.cluster.Gateways[0]+record.PlaybackPath, nil, nil).body), expectedURI)
	}
	f.requireSuccess(t, "upload", "entry-directory", directory, "--entry=film.m3u8")
	requireEntry("entry-directory", "film.m3u8")
	f.requireSuccess(t, "upload", "entry-directory", directory, "--entry=trailer/master.m3u8", "--resumable-bytes=1")
	requireEntry("entry-directory", "trailer/index.m3u8")

	archive := []byte(f.requireSuccess(t, "download", "entry-directory", "-"))
	result := f.runCommand(t, archive, "upload", "entry-stream", "-")
	require.Equal(t, 1, result.exitCode)
	require.Regexp(t, `"trailer/master.m3u8".*"film.m3u8".*HTTP 422`, result.stderr)
	require.Zero(t, f.runCommand(t, archive, "upload", "entry-stream", "-", "--entry=film.m3u8").exitCode)
	requireEntry("entry-stream", "film.m3u8")
}

// formatMultivariantOf takes the names of variants without their extension.
func formatMultivariantOf(variants ...string) string {
	text := "#EXTM3U\n"
	for _, variant := range variants {
		text += "#EXT-X-STREAM-INF:BANDWIDTH=1000\n" + variant + ".m3u8\n"
	}
	return text
}
