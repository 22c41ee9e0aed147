package operations_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func (f *fixture) testCachingProxy(t *testing.T) {
	origin := f.cluster.StartProxy(t)
	get := func(path string, header http.Header) httpResult {
		return sendRequest(t, http.MethodGet, origin+path, header, nil)
	}
	startStream := func(playbackPath string) []client.Segment {
		presentation, err := client.LoadPresentation(t.Context(), playbackPath, func(_ context.Context, path string) ([]byte, string, error) {
			return get(path, nil).body, path, nil
		})
		require.NoError(t, err)
		return presentation.Tracks[0].Segments
	}
	record, data := f.uploadSynthetic(t, "proxied")
	firstViewer, secondViewer := startStream(record.PlaybackPath), startStream(record.PlaybackPath)
	require.NotEqual(t, firstViewer[1].Path, secondViewer[1].Path, "each start reaches the gateway")
	for index, request := range []string{firstViewer[1].Path + "?CMCD=dl%3D4000", secondViewer[1].Path + "?CMCD=su"} {
		response := get(request, nil)
		require.Equal(t, []string{"MISS", "HIT"}[index], response.header.Get("X-Cache"))
		require.Equal(t, "*", response.header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, data[segmentBytes:2*segmentBytes], response.body)
	}
	require.Equal(t, data[segmentBytes+5:segmentBytes+10], get(secondViewer[1].Path, http.Header{"Range": {"bytes=5-9"}}).body)
	require.Equal(t, data[:segmentBytes], get(secondViewer[0].Path, nil).body)

	parts := strings.Split(firstViewer[1].Path, "/") // "", "play", ID, version, token, resource...
	parts[4] = "wrong"
	require.Equal(t, http.StatusForbidden, get(strings.Join(parts, "/"), nil).status, "a cached segment needs a valid token")
	require.Equal(t, http.StatusNotFound, get("/v1/videos", nil).status)

	replacement, _ := f.uploadSynthetic(t, "proxied")
	require.Equal(t, "MISS", get(startStream(replacement.PlaybackPath)[1].Path, nil).header.Get("X-Cache"), "a new version has new keys")
}
