package operations_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

// listSegments starts a stream.
func listSegments(t *testing.T, origin, playbackPath string) []client.Segment {
	presentation, err := client.LoadPresentation(t.Context(), playbackPath, func(_ context.Context, path string) ([]byte, string, error) {
		return sendRequest(t, http.MethodGet, origin+path, nil, nil).body, path, nil
	})
	require.NoError(t, err)
	return presentation.Tracks[0].Segments
}

func (f *fixture) testCachingProxy(t *testing.T) {
	origin := f.cluster.StartProxy(t)
	get := func(path string, header http.Header) httpResult {
		return sendRequest(t, http.MethodGet, origin+path, header, nil)
	}
	startStream := func(playbackPath string) []client.Segment { return listSegments(t, origin, playbackPath) }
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

func (f *fixture) testProxyRanges(t *testing.T) {
	origin := f.cluster.StartProxy(t)
	record, data := f.uploadSynthetic(t, "ranges")
	url := origin + listSegments(t, origin, record.PlaybackPath)[0].Path
	require.Equal(t, http.StatusOK, sendRequest(t, http.MethodHead, url, nil, nil).status)
	for _, step := range []struct {
		byteRange, cacheStatus string
		expected               []byte
	}{
		{"bytes=5-9", "MISS", data[5:10]}, {"bytes=5-9", "HIT", data[5:10]}, {"bytes=5-19", "MISS", data[5:20]}, {"bytes=100-", "", data[100:segmentBytes]},
		{"bytes=0-", "MISS", data[:segmentBytes]}, {"", "HIT", data[:segmentBytes]},
	} {
		response := sendRequest(t, http.MethodGet, url, http.Header{"Range": {step.byteRange}}, nil)
		require.Equal(t, step.cacheStatus, response.header.Get("X-Cache"), step.byteRange)
		require.Equal(t, step.expected, response.body, step.byteRange)
	}
	require.NoError(t, f.client.DeleteVideo(t.Context(), record.ID))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		response := sendRequest(t, http.MethodGet, url, nil, nil)
		require.Equal(t, http.StatusForbidden, response.status, "a takedown stops cached segments")
		require.Equal(t, []string{"*"}, response.header["Access-Control-Allow-Origin"])
	}, waitTimeout, pollInterval)
}

func (f *fixture) testProxyWithoutGateway(t *testing.T) {
	origin, defaultOrigin := f.cluster.StartProxyWithTokenCheck(t), f.cluster.StartProxy(t)
	record, data := f.uploadSynthetic(t, "edge")
	defaultURL := defaultOrigin + listSegments(t, defaultOrigin, record.PlaybackPath)[0].Path
	require.Equal(t, data[:segmentBytes], sendRequest(t, http.MethodGet, defaultURL, nil, nil).body)
	cachedURL, otherViewerURL := origin+listSegments(t, origin, record.PlaybackPath)[0].Path, origin+listSegments(t, origin, record.PlaybackPath)[0].Path
	require.Equal(t, data[:segmentBytes], sendRequest(t, http.MethodGet, cachedURL, nil, nil).body)
	defer f.cluster.RestartAndWait(t, "gateway-0")
	require.NoError(t, f.cluster.Signal("gateway-0", syscall.SIGSTOP))
	assert.Equal(t, data[:segmentBytes], sendRequest(t, http.MethodGet, otherViewerURL, nil, nil).body)
	f.cluster.Kill("gateway-0")
	require.Equal(t, http.StatusBadGateway, sendRequest(t, http.MethodGet, defaultURL, nil, nil).status, "no gateway can rule out a takedown")
	require.Equal(t, data[:segmentBytes], sendRequest(t, http.MethodGet, otherViewerURL+"?CMCD=su", nil, nil).body)
	preflight := sendRequest(t, http.MethodOptions, otherViewerURL, http.Header{"Access-Control-Request-Headers": {"cmcd-request"}}, nil)
	require.Equal(t, http.StatusNoContent, preflight.status)
	require.Equal(t, "*", preflight.header.Get("Access-Control-Allow-Origin"))
	require.Equal(t, "cmcd-request", preflight.header.Get("Access-Control-Allow-Headers"))

	listener, err := net.Listen("tcp", strings.TrimPrefix(f.cluster.Gateways[0], "http://"))
	require.NoError(t, err)
	rebuilding := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, "/play/") && request.Header.Get("Range") == "bytes=1-2" {
			_, _ = writer.Write([]byte("from the gateway"))
			return
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	})}}
	rebuilding.Start()
	assert.Equal(t, http.StatusServiceUnavailable, sendRequest(t, http.MethodGet, otherViewerURL, nil, nil).status, "the gateway cannot rule out a takedown")
	assert.Equal(t, "from the gateway", string(sendRequest(t, http.MethodGet, otherViewerURL, http.Header{"Range": {"bytes=1-2"}}, nil).body))
	rebuilding.Close()

	loaded, err := credentials.Load(f.cluster.CredentialsDirectory)
	require.NoError(t, err)
	keys, err := loaded.RotateSecrets(credentials.SigningKeysFile, credentials.StepAdd)
	require.NoError(t, err)
	version, err := video.ParseVersion(record.Version)
	require.NoError(t, err)
	signToken := func(key, id string, version video.Version, lifetime time.Duration) string {
		return signing.Keys{key}.Sign(signing.Claims{Reference: video.Reference{ID: id, Version: version}, ExpiresAt: time.Now().Add(lifetime)})
	}
	converted := video.Version{0xff, 1}
	for token, expectedStatus := range map[string]int{
		signToken(keys[1], "edge", version, time.Hour):                                              http.StatusOK,
		converted.String() + "." + signToken(keys[0], "edge/"+record.Version, converted, time.Hour): http.StatusOK,

		signToken(keys[0], "edge", version, -time.Second):            http.StatusForbidden,
		signToken(keys[0], "other", version, time.Hour):              http.StatusForbidden,
		signToken(keys[0], "edge", converted, time.Hour):             http.StatusForbidden,
		signToken("", "edge", version, time.Hour):                    http.StatusForbidden,
		signToken("another-key-0123456", "edge", version, time.Hour): http.StatusForbidden,
		"wrong": http.StatusForbidden,
	} {
		require.Equal(t, expectedStatus, sendRequest(t, http.MethodGet, origin+"/play/edge/"+record.Version+"/"+token+"/0/0.bin", nil, nil).status, token)
	}

	keysPath := loaded.Path(credentials.SigningKeysFile)
	defer func() { require.NoError(t, os.WriteFile(keysPath, []byte(strings.Join(keys, "\n")+"\n"), 0o600)) }()
	for _, space := range " \t\v\f\u0085\u00a0\u1680\u2000\u2003\u200a\u2028\u2029\u202f\u205f\u3000" {
		require.NoError(t, os.WriteFile(keysPath, fmt.Appendf(nil, "\ufeff%[1]c%[2]s%[1]c# a%[1]ccomment\r\n", space, keys[0]), 0o600))
		gatewayKeys, err := loaded.ReadSecrets(credentials.SigningKeysFile)
		require.NoError(t, err)
		url := origin + "/play/edge/" + record.Version + "/" + signToken(gatewayKeys[0], "edge", version, time.Hour) + "/0/0.bin"
		assert.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, url, nil, nil).status, "separator %U", space)
	}
}
