package operations_test

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestAccess(t *testing.T) {
	testcluster.SetParentParallel(t)
	var purgeEvents sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var event api.PurgeEvent
		if json.NewDecoder(request.Body).Decode(&event) == nil {
			purgeEvents.Store(event, true)
		}
	}))
	t.Cleanup(receiver.Close)
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2, ExtraFlags: map[cluster.Role][]string{cluster.RoleGateway: {"--purge-url=" + receiver.URL}}})
	deleted, _ := f.uploadSynthetic(t, "deleted")
	require.NoError(t, f.client.DeleteVideo(t.Context(), deleted.ID))
	t.Run("ProxyWithoutGateway", f.testProxyWithoutGateway) // It kills the gateway before the purge is due.
	t.Run("ProxyRanges", f.testProxyRanges)
	t.Run("AmbiguousPaths", f.testAmbiguousPaths)
	t.Run("ProxyForwarding", f.testProxyForwarding)
	t.Run("ProxyProbesBeforeLinks", f.testProxyProbesBeforeLinks)
	t.Run("ScopedTokens", f.testScopedTokens)
	t.Run("LinkLifetime", f.testLinkLifetime)
	t.Run("MP4Link", f.testMP4Link)
	t.Run("FileLink", f.testFileLink)
	t.Run("Playlists", f.testPlaylists)
	t.Run("Import", f.testImport)
	t.Run("GrowingFile", f.testGrowingFileKeepsTheVideo)
	t.Run("BatchFailures", f.testBatchFailures)
	require.Eventually(t, func() bool {
		_, found := purgeEvents.Load(api.PurgeEvent{Event: "video_deleted", VideoID: deleted.ID, Version: deleted.Version, PathPrefix: "/play/deleted/"})
		return found
	}, waitTimeout, pollInterval, "the purge hook was not called")
}

func (f *fixture) waitForStatus(t *testing.T, expectedStatus int, path string, header http.Header) {
	t.Helper()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		require.Equal(t, expectedStatus, sendRequest(t, http.MethodGet, f.cluster.Gateways[0]+path, header, nil).status)
	}, waitTimeout, pollInterval)
}

func (f *fixture) testScopedTokens(t *testing.T) {
	f.uploadSynthetic(t, "scoped")
	tokens := map[string]string{}
	getHeader := func(scope string) http.Header { return http.Header{"Authorization": {"Bearer " + tokens[scope]}} }
	for _, scope := range []string{"links", "upload", "download", "delete", "erase", "operate"} {
		tokens[scope] = strings.TrimSpace(f.requireSuccess(t, "credentials", "token", "add", scope+"-service", "--scope="+scope))
	}
	require.Contains(t, f.runCommand(t, nil, "credentials", "token", "add", "other", "--scope=all").stderr, `scope "all" is not one of`)
	require.Contains(t, f.runCommand(t, nil, "credentials", "token", "add", "links-service", "--scope=links").stderr, "already exists")
	require.Contains(t, f.requireSuccess(t, "credentials", "token", "list"), "links-service\t[links]")
	f.waitForStatus(t, http.StatusOK, "/v1/videos/scoped", getHeader("operate"))
	for request, allowedScope := range map[string]string{
		"GET /v1/videos/scoped/link": "links", "PUT /v1/videos/absent": "upload", "POST /v1/uploads": "upload", "PATCH /v1/uploads/absent": "upload",
		"GET /v1/videos/scoped/source": "download", "HEAD /v1/videos/scoped/source": "download",
		"DELETE /v1/videos/absent": "delete", "POST /v1/videos/absent/undelete": "delete",
		"DELETE /v1/videos/scoped/versions": "erase", "DELETE /v1/videos/scoped/versions/0": "erase", "DELETE /v1/trash/absent": "erase",
		"GET /v1/nodes": "operate", "POST /v1/nodes/absent/drain": "operate", "DELETE /v1/nodes/absent": "operate",
	} {
		method, path, _ := strings.Cut(request, " ")
		for scope := range tokens {
			status := sendRequest(t, method, f.cluster.Gateways[0]+path, getHeader(scope), nil).status
			require.Equal(t, scope != allowedScope, status == http.StatusForbidden, "%s with the scope %s: %d", request, scope, status)
		}
	}

	f.requireSuccess(t, "upload", "--parts", "private", writeFiles(t, map[string][]byte{"a.mp4": media.GenerateDemo(), "contract.pdf": {1}}))
	for scope := range tokens {
		record := sendRequest(t, http.MethodGet, f.cluster.Gateways[0]+"/v1/videos/private", getHeader(scope), nil).body
		require.Equal(t, scope != "links", bytes.Contains(record, []byte("contract.pdf")), "the scope %s and the name of a hidden file", scope)
		for _, path := range []string{"/v1/videos/private", "/v1/videos", "/v1/search?text=private"} {
			response := sendRequest(t, http.MethodGet, f.cluster.Gateways[0]+path, getHeader(scope), nil)
			mayPlay := scope != "delete" && scope != "erase" && scope != "operate" && response.status == http.StatusOK
			require.Equal(t, mayPlay, bytes.Contains(response.body, []byte("/play/")), "the scope %s and %s", scope, path)
		}
	}
	f.waitForStatus(t, http.StatusConflict, "/v1/videos/private/link?type=mp4", getHeader("links"))
	f.waitForStatus(t, http.StatusNotFound, "/v1/videos/private/link?type=file&file=contract.pdf", getHeader("links"))

	file := writeFiles(t, map[string][]byte{"clip.mp4": media.GenerateDemo()}) + "/clip.mp4"
	f.requireSuccess(t, "upload", "--token="+tokens["upload"], "--resumable-bytes=1KiB", "resumed", file)
	record := decodeJSON[api.Video](t, f.requireSuccess(t, "upload", "--json", "--token="+tokens["upload"], "scoped", file))
	f.requireSuccess(t, "delete", "--token="+tokens["delete"], "scoped")
	log := string(readFile(t, f.cluster.GetLogPath("gateway-0")))
	for _, line := range []string{
		`"status":403,"token":"links-service","method":"DELETE","path":"/v1/videos/absent"`,
		`"status":201,"token":"upload-service","method":"POST","path":"/v1/uploads/","video":"resumed"`,
		`"status":201,"token":"upload-service","method":"PUT","path":"/v1/videos/scoped","video":"scoped","version":"` + record.Version,
		`"status":204,"token":"delete-service","method":"DELETE","path":"/v1/videos/scoped"`,
	} {
		require.Equal(t, 1, strings.Count(log, line), line)
	}
	require.NotContains(t, log, tokens["upload"])
	require.NotContains(t, log, f.cluster.Token)
	f.requireSuccess(t, "credentials", "token", "revoke", "operate-service")
	f.waitForStatus(t, http.StatusUnauthorized, "/v1/videos", getHeader("operate"))

	creation := f.callAPI(t, http.MethodPost, "/v1/uploads", "", "Tus-Resumable", "1.0.0", "Upload-Length", "5", "Upload-Metadata", "id YQ==", "Origin", "https://app.example")
	require.Equal(t, http.StatusCreated, creation.status)
	require.Contains(t, creation.header.Get("Access-Control-Expose-Headers"), "Upload-Expires")
	require.NotRegexp(t, `"status":30\d`, log, "no write was redirected")
}

func (f *fixture) getLink(t *testing.T, arguments ...string) api.Link {
	return decodeJSON[api.Link](t, f.requireSuccess(t, append([]string{"link", "--json"}, arguments...)...))
}

func (f *fixture) testLinkLifetime(t *testing.T) {
	f.uploadSynthetic(t, "linked")
	long, short := f.getLink(t, "linked", "--lifetime=720h"), f.getLink(t, "linked", "--lifetime=1s")
	require.WithinDuration(t, time.Now().Add(720*time.Hour), long.ExpiresAt, waitTimeout)
	f.waitForStatus(t, http.StatusForbidden, short.Path, nil)
	require.False(t, time.Now().Before(short.ExpiresAt))
	require.Len(t, listSegments(t, f.cluster.Gateways[0], long.Path), 4)
	for _, query := range []string{"lifetime_seconds=0", "lifetime_seconds=99999999999", "type=other", "type=file", "file=poster.jpg"} {
		require.Equal(t, http.StatusBadRequest, f.callAPI(t, http.MethodGet, "/v1/videos/linked/link?"+query, "").status, query)
	}
}

func (f *fixture) testMP4Link(t *testing.T) {
	origin, clip := f.cluster.StartProxy(t), media.GenerateDemo()
	require.Zero(t, f.runCommand(t, clip, "upload", "progressive", "-").exitCode)
	require.Contains(t, string(sendRequest(t, http.MethodGet, origin+f.getLink(t, "progressive", "--dash").Path, nil, nil).body), "<MPD")
	link := f.getLink(t, "progressive", "--mp4")
	response := sendRequest(t, http.MethodGet, origin+link.Path, nil, nil)
	require.Equal(t, "video/mp4", response.header.Get("Content-Type"))
	require.Equal(t, clip, response.body)
	require.Equal(t, http.StatusPartialContent, sendRequest(t, http.MethodGet, origin+link.Path, http.Header{"Range": {"bytes=0-"}}, nil).status)

	replacement, _ := f.uploadSynthetic(t, "progressive")
	require.Equal(t, clip[100:], sendRequest(t, http.MethodGet, origin+link.Path, http.Header{"Range": {"bytes=100-"}}, nil).body, "the link keeps its version")
	require.Contains(t, f.runCommand(t, nil, "link", "progressive", "--mp4").stderr, "has no MP4 link")
	require.Contains(t, f.runCommand(t, nil, "link", "progressive", "--dash").stderr, "has no DASH link")
	playbackToken := strings.TrimSuffix(path.Base(replacement.PlaybackPath), ".m3u8")
	f.waitForStatus(t, http.StatusForbidden, strings.Replace(link.Path, path.Base(path.Dir(link.Path)), playbackToken, 1), nil)
	f.requireSuccess(t, "delete", "progressive")
	require.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, origin+link.Path, nil, nil).status)
}

func (f *fixture) testFileLink(t *testing.T) {
	const posterPath = "stills/the poster.jpg"
	uploadPackage := func(poster []byte) {
		f.requireSuccess(t, "upload", "postered", "--public=stills", writeFiles(t, map[string][]byte{
			"index.m3u8": []byte(formatMediaPlaylist("", "0.ts")), "0.ts": {1}, "notes.txt": {2}, "stills/other.jpg": {3}, posterPath: poster,
		}))
	}
	origin, first, second := f.cluster.StartProxy(t), []byte("first"), bytes.Repeat([]byte("second!"), 100_000)
	uploadPackage(first)
	link := f.getLink(t, "postered", "--file="+posterPath)
	require.Equal(t, api.Link{Path: link.Path}, f.getLink(t, "postered", "--file="+posterPath), "the link is stable and does not expire")
	response := sendRequest(t, http.MethodGet, origin+link.Path, nil, nil)
	require.Equal(t, first, response.body)
	require.Equal(t, "image/jpeg", response.header.Get("Content-Type"))
	require.Equal(t, http.StatusNotModified, f.callAPI(t, http.MethodGet, link.Path, "", "If-None-Match", response.header.Get("Etag")).status)
	require.Equal(t, http.StatusForbidden, f.callAPI(t, http.MethodGet, path.Dir(link.Path)+"/other.jpg", "").status)
	require.Contains(t, f.runCommand(t, nil, "link", "postered", "--file=notes.txt").stderr, "no public file")

	uploadPackage(second)
	require.Equal(t, second, f.callAPI(t, http.MethodGet, link.Path, "").body, "the link follows an overwrite")
	require.Equal(t, second[300_000:], f.callAPI(t, http.MethodGet, link.Path, "", "Range", "bytes=300000-").body)
	resumed := sendRequest(t, http.MethodGet, origin+link.Path, http.Header{"Range": {"bytes=2-"}}, nil)
	for entityTag, expected := range map[string][]byte{response.header.Get("Etag"): second, resumed.header.Get("Etag"): second[2:]} {
		require.True(t, bytes.Equal(expected, sendRequest(t, http.MethodGet, origin+link.Path, http.Header{"Range": {"bytes=2-"}, "If-Range": {entityTag}}, nil).body))
	}
	f.requireSuccess(t, "files", "hide", "postered", "--pattern=*")
	require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, link.Path, "").status)
	f.requireSuccess(t, "delete", "postered")
	uploadPackage(first)
	require.Equal(t, http.StatusNotFound, f.callAPI(t, http.MethodGet, link.Path, "").status, "the link ends with a delete")
}

func (f *fixture) testPlaylists(t *testing.T) {
	record, err := f.client.Upload(t.Context(), "long", bytes.NewReader(make([]byte, 300)), 300, client.UploadOptions{SegmentBytes: 1})
	require.NoError(t, err)
	getStartCount := func() []byte {
		return regexp.MustCompile(`\nvodstore_gateway_starts_total\S* \d+`).Find(f.callAPI(t, http.MethodGet, "/metrics", "").body)
	}
	startCount := getStartCount()
	require.Equal(t, http.StatusOK, f.callAPI(t, http.MethodHead, record.PlaybackPath, "").status)
	require.Equal(t, startCount, getStartCount(), "HEAD is no start")

	for _, origin := range []string{f.cluster.Gateways[1], f.cluster.StartProxy(t)} {
		url := origin + path.Dir(listSegments(t, origin, record.PlaybackPath)[0].Path) + "/index.m3u8"
		compressed := sendRequest(t, http.MethodGet, url, http.Header{"Accept-Encoding": {"br, gzip;q=0.5"}}, nil)
		require.Equal(t, "gzip", compressed.header.Get("Content-Encoding"))
		reader, err := gzip.NewReader(bytes.NewReader(compressed.body))
		require.NoError(t, err)
		playlist, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Less(t, 4*len(compressed.body), len(playlist))
		for _, encodings := range []string{"identity", "gzip;q=0.0"} {
			require.Equal(t, playlist, sendRequest(t, http.MethodGet, url, http.Header{"Accept-Encoding": {encodings}}, nil).body)
		}
	}
	require.NotEqual(t, startCount, getStartCount())
}
