package cluster_test

import (
	"archive/tar"
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	revocationTimeout = 10 * time.Second
	// unbufferedBytes exceeds the socket buffers of a client that does not read. As one object, it outlasts its fragments.
	unbufferedBytes = 15 << 20
)

// uploadLargeFiles returns the paths of a package's only segment and of its public file.
func (h harness) uploadLargeFiles(t *testing.T, id string, size int) (segmentPath, streamFilePath, linkPath string) {
	var archive bytes.Buffer
	writer, content := tar.NewWriter(&archive), generateContent(1, size)
	require.NoError(t, writer.AddFS(fstest.MapFS{
		"master.m3u8": {Data: []byte("#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nindex.m3u8\n")},
		"index.m3u8":  {Data: []byte("#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n")},
		"0.ts":        {Data: content},
		"extra.bin":   {Data: content},
	}))
	require.NoError(t, writer.Close())
	record := decodeBody[api.Video](t, h.send(t, http.MethodPut, "/v1/videos/"+id+"?public=extra.bin", archive.Bytes()).requireStatus(t, http.StatusCreated))
	link := decodeBody[api.Link](t, h.get(t, "/v1/videos/"+id+"/link?type=file&file=extra.bin").requireStatus(t, http.StatusOK))
	segmentPath = h.startStream(t, record)[0]
	return segmentPath, path.Dir(segmentPath) + "/extra.bin", link.Path
}

func (h harness) getMirrorPath(t *testing.T, id string) string {
	return "/v1/mirror/videos/" + id + "?version=" + decodeBody[api.Video](t, h.get(t, "/v1/videos/"+id).requireStatus(t, http.StatusOK)).Version
}

type openResponse struct {
	url  string
	body io.Reader
}

// openResponses reads only the headers.
func (h harness) openResponses(t *testing.T, targets ...string) (responses []openResponse) {
	for _, target := range targets {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, h.gateway+target, nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+h.Token)
		received, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		t.Cleanup(func() { received.Body.Close() })
		require.Equal(t, http.StatusOK, received.StatusCode, target)
		responses = append(responses, openResponse{h.gateway + target, received.Body})
	}
	return responses
}

func assertReadResult(t *testing.T, responses []openResponse, expected error) {
	for _, received := range responses {
		_, err := io.Copy(io.Discard, received.body)
		assert.ErrorIs(t, err, expected, received.url)
	}
}

func TestRevocationEndsOpenResponses(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	deletedSegment, _, deletedLink := h.uploadLargeFiles(t, "deleted", unbufferedBytes)
	keptSegment, hiddenFile, hiddenLink := h.uploadLargeFiles(t, "hidden", unbufferedBytes)
	_, keptFile, keptLink := h.uploadLargeFiles(t, "kept", unbufferedBytes)
	relay := h.selectGateway(1)
	revoked := append(h.openResponses(t, deletedSegment, deletedLink, "/v1/videos/deleted/source", h.getMirrorPath(t, "deleted"), hiddenFile, hiddenLink), relay.openResponses(t, deletedSegment, hiddenFile)...)
	kept := append(h.openResponses(t, keptSegment, keptFile, keptLink, "/v1/videos/kept/source", h.getMirrorPath(t, "kept")), relay.openResponses(t, keptSegment)...)
	h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	h.send(t, http.MethodPost, "/v1/videos/hidden/hidden-files", []byte(`{"patterns": ["extra.bin"]}`)).requireStatus(t, http.StatusOK)
	time.Sleep(revocationTimeout)
	assertReadResult(t, revoked, io.ErrUnexpectedEOF)
	assertReadResult(t, kept, nil)

	revoked = h.openResponses(t, keptSegment, keptLink)
	require.NoError(t, os.WriteFile(filepath.Join(h.CredentialsDirectory, credentials.SigningKeysFile), []byte("new-key-0123456789\n"), 0o600))
	time.Sleep(revocationTimeout)
	assertReadResult(t, revoked, io.ErrUnexpectedEOF)
}

func TestRevocationEndsOpenWrites(t *testing.T) {
	t.Parallel()
	h := startHarness(t, twelveServers)
	loaded, err := credentials.Load(h.CredentialsDirectory)
	require.NoError(t, err)
	token, err := loaded.AddScopedToken("editor", []string{"upload", "operate"})
	require.NoError(t, err)
	waitForStatus := func(expected int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, "/v1/videos", "Authorization", "Bearer "+token).requireStatus(t, expected)
		}, waitTimeout, pollInterval)
	}
	waitForStatus(http.StatusOK)
	created := h.send(t, http.MethodPost, "/v1/uploads/", nil, "Tus-Resumable", "1.0.0", "Upload-Length", "2", "Upload-Metadata", "id ZmlsbQ==,segment_bytes MTAwMDA=").requireStatus(t, http.StatusCreated)
	var completions []func()
	for _, operation := range []string{"PUT /v1/videos/film?segment_bytes=10000", "PATCH " + created.header.Get("Location"), "PUT /v1/videos/film/public-files", "PUT /v1/nodes/storage-0/maintenance"} {
		connection, err := net.Dial("tcp", strings.TrimPrefix(h.gateway, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
		reader := bufio.NewReader(connection)
		sendText := func(text string, expectedStatus int) {
			_, err := io.WriteString(connection, text)
			require.NoError(t, err)
			received, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer received.Body.Close()
			assert.Equal(t, expectedStatus, received.StatusCode, operation)
		}
		header := "Host: gateway\r\nAuthorization: Bearer " + token + "\r\nExpect: 100-continue\r\nContent-Length: 2\r\n"
		if strings.HasPrefix(operation, http.MethodPatch) {
			header += "Tus-Resumable: 1.0.0\r\nUpload-Offset: 0\r\nContent-Type: application/offset+octet-stream\r\n"
		}
		sendText(operation+" HTTP/1.1\r\n"+header+"\r\n", http.StatusContinue)
		completions = append(completions, func() { sendText("{}", http.StatusForbidden) })
	}
	require.NoError(t, loaded.RevokeScopedToken("editor"))
	waitForStatus(http.StatusUnauthorized)
	for _, completeRequest := range completions {
		completeRequest()
	}
	h.get(t, "/v1/videos/film").requireStatus(t, http.StatusNotFound)
}

func TestGatewayWithoutMetadataServesOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	content := generateContent(1, segmentBytes)
	deletedPath, keptPath := h.startStream(t, h.upload(t, "deleted", content))[0], h.startStream(t, h.upload(t, "kept", content))[0]
	h.readSegments(t, []string{deletedPath, keptPath})
	require.NoError(t, h.Signal("gateway-0", syscall.SIGSTOP))
	h.selectGateway(1).send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	for _, name := range append(h.ListNames(cluster.RoleMetadata), "gateway-1") {
		h.Kill(name)
	}
	for index := range 4 {
		h.Kill(fmt.Sprint("storage-", index))
	}
	require.NoError(t, h.Signal("gateway-0", syscall.SIGCONT))
	time.Sleep(revocationTimeout)
	require.Equal(t, content, h.get(t, keptPath).body)
	require.GreaterOrEqual(t, h.get(t, deletedPath).status, http.StatusBadRequest)
	require.GreaterOrEqual(t, h.get(t, "/play-authorization", "X-Original-URI", deletedPath).status, http.StatusBadRequest)

	h.Kill("storage-4")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		h.get(t, keptPath).requireProblem(t, http.StatusServiceUnavailable, "rule out a takedown")
	}, waitTimeout, pollInterval)
}
