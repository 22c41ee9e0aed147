package operations_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (f *fixture) testAmbiguousPaths(t *testing.T) {
	proxy, gateway := f.cluster.StartProxy(t), f.cluster.Gateways[0]
	record, _ := f.uploadSynthetic(t, "ambiguous")
	path := strings.Replace(listSegments(t, proxy, record.PlaybackPath)[0].Path, "/0/0.bin", "%2F0/0.bin", 1)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, http.MethodGet, gateway+path, nil, nil).status)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, http.MethodGet, gateway+"/play-authorization", http.Header{"X-Original-Uri": {path}}, nil).status)
	assert.Equal(t, http.StatusForbidden, sendRequest(t, http.MethodGet, proxy+path, nil, nil).status)
	assert.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, proxy+"/v1/zones/..%2F..%2Fplay%2Fx%2Fy/maintenance", nil, nil).status)

	header := http.Header{"X-Original-Uri": {record.PlaybackPath}}
	assert.Equal(t, http.StatusNoContent, sendRequest(t, http.MethodGet, gateway+"/play-authorization", header, nil).status)
	require.NoError(t, f.client.DeleteVideo(t.Context(), record.ID))
	assert.Equal(t, http.StatusForbidden, sendRequest(t, http.MethodGet, gateway+"/play-authorization", header, nil).status)
}

// startProxyWithHandlers returns the origin of an nginx whose only gateways are handlers.
func (f *fixture) startProxyWithHandlers(t *testing.T, handlers ...http.HandlerFunc) string {
	var origins []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		origins = append(origins, server.URL)
	}
	return f.cluster.StartProxyFor(t, origins...)
}

func (f *fixture) testProxyForwarding(t *testing.T) {
	var requestCount atomic.Int32
	origin := f.startProxyWithHandlers(t, func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1); request.URL.Path == "/readyz" || request.URL.Path == "/play-authorization" {
			return
		}
		writer.Header().Set("Etag", `"new"`)
		writer.Header().Set("Cache-Control", "max-age=300")
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader("content"))
	})
	preflight := http.Header{"Access-Control-Request-Headers": {strings.Repeat("x", 5000)}}
	assert.Equal(t, http.StatusNoContent, sendRequest(t, http.MethodOptions, origin+"/watch", preflight, nil).status)
	assert.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, origin+"/assets//"+strings.Repeat("x", 5000), nil, nil).status)
	assert.Equal(t, http.StatusRequestEntityTooLarge, sendRequest(t, http.MethodPost, origin+"/play/a/b.m3u8", nil, []byte("body")).status)
	assert.Zero(t, requestCount.Load(), "a gateway's answer to these would count as its failure")

	const link = "/play/film/file/token/trailer.mp4"
	assert.Equal(t, http.StatusPartialContent, sendRequest(t, http.MethodGet, origin+link, http.Header{"Range": {"bytes=2-"}}, nil).status)
	assert.Equal(t, http.StatusPreconditionFailed, sendRequest(t, http.MethodGet, origin+link, http.Header{"Range": {"bytes=2-"}, "If-Match": {`"old"`}}, nil).status)

	for _, path := range []string{link, "/play/film/" + strings.Repeat("0", 32) + "/token/0.ts"} {
		assert.Equal(t, http.StatusPartialContent, sendRequest(t, http.MethodGet, origin+path, http.Header{"Range": {"bytes=2-3"}}, nil).status, path)
		assert.Equal(t, http.StatusPreconditionFailed, sendRequest(t, http.MethodGet, origin+path, http.Header{"Range": {"bytes=2-3"}, "If-Match": {`"old"`}}, nil).status, path)
		assert.Equal(t, http.StatusNotModified, sendRequest(t, http.MethodGet, origin+path, http.Header{"Range": {"bytes=2-3"}, "If-None-Match": {`"new"`}}, nil).status, path)
		header := http.Header{"If-Unmodified-Since": {"Sat, 01 Jan 2050 00:00:00 GMT"}}
		assert.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, origin+path, header, nil).status, path)
		header.Set("Range", "bytes=2-3")
		assert.Equal(t, http.StatusPartialContent, sendRequest(t, http.MethodGet, origin+path, header, nil).status, path)
	}
}

func (f *fixture) testProxyProbesBeforeLinks(t *testing.T) {
	var lastProbed atomic.Bool
	origin := f.startProxyWithHandlers(t, func(writer http.ResponseWriter, request *http.Request) {
		if isProbe := request.URL.Path == "/readyz"; !lastProbed.Swap(isProbe) && !isProbe {
			writer.WriteHeader(http.StatusConflict)
		}
	})
	for _, path := range []string{"/watch?a", "/assets/dom.js", "/play/film/file/token/poster.jpg", "/play/film/mp4/token/a.mp4"} {
		assert.Equal(t, http.StatusOK, sendRequest(t, http.MethodGet, origin+path, nil, nil).status, "%s would wait for a paused gateway", path)
	}
}
