package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestDeleteEndsLargeResponsesOfTheProxy(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	segmentPath, _, linkPath := h.uploadLargeFiles(t, "deleted", 3*unbufferedBytes) // The proxy adds two socket buffers.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, proxy.gateway+segmentPath, nil)
	require.NoError(t, err)
	request.Header.Set("Range", "bytes=1-")
	received, err := httpClient.Do(request)
	require.NoError(t, err)
	defer received.Body.Close()
	require.Equal(t, http.StatusPartialContent, received.StatusCode)
	responses := append(proxy.openResponses(t, segmentPath, linkPath), openResponse{"an open range", received.Body})
	h.get(t, segmentPath).requireStatus(t, http.StatusOK) // A proxy that reads ahead has finished by now.
	h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	time.Sleep(revocationTimeout)
	assertReadResult(t, responses, io.ErrUnexpectedEOF)
}

func TestDeleteEndsCachedResponsesOfTheProxy(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	deletedSegment, uncachedFile, deletedLink := h.uploadLargeFiles(t, "deleted", unbufferedBytes)
	keptSegment, _, keptLink := h.uploadLargeFiles(t, "kept", unbufferedBytes)
	_, _, replacedLink := h.uploadLargeFiles(t, "replaced", unbufferedBytes)
	for _, target := range []string{deletedSegment, deletedLink, keptSegment, keptLink} {
		proxy.get(t, target).requireStatus(t, http.StatusOK)
	}
	revoked, kept := proxy.openResponses(t, deletedSegment, deletedLink, uncachedFile), proxy.openResponses(t, keptSegment, keptLink, replacedLink)
	h.get(t, uncachedFile).requireStatus(t, http.StatusOK) // The proxy has read ahead by now.
	require.Less(t, h.send(t, http.MethodPut, "/v1/videos/replaced?segment_bytes=1000", []byte("other")).status, http.StatusMultipleChoices)
	h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	time.Sleep(revocationTimeout)
	assertReadResult(t, revoked, io.ErrUnexpectedEOF)
	assertReadResult(t, kept, nil)
}

func TestProxyAppliesLifetimes(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	segmentPath, _, unlimitedLink := h.uploadLargeFiles(t, "film", unbufferedBytes)

	t.Run("BrowserCache", func(t *testing.T) {
		link := decodeBody[api.Link](t, h.get(t, "/v1/videos/film/link?type=file&file=extra.bin&lifetime_seconds=200").requireStatus(t, http.StatusOK))
		getCacheControl := func(linkPath string) string {
			return proxy.send(t, http.MethodGet, linkPath, nil, "Range", "bytes=0-9").requireStatus(t, http.StatusPartialContent).header.Get("Cache-Control")
		}
		getCacheControl(link.Path)
		time.Sleep(2 * time.Second)
		remainingSeconds := time.Until(link.ExpiresAt).Seconds()
		var maxAge float64
		_, err := fmt.Sscanf(getCacheControl(link.Path), "public, max-age=%g, s-maxage=8", &maxAge)
		require.NoError(t, err)
		require.LessOrEqual(t, maxAge, remainingSeconds)
		require.Positive(t, maxAge)
		require.Equal(t, "public, max-age=300, s-maxage=8", getCacheControl(unlimitedLink))
	})

	t.Run("OpenSegment", func(t *testing.T) {
		proxy.get(t, segmentPath).requireStatus(t, http.StatusOK)
		loaded, err := credentials.Load(h.CredentialsDirectory)
		require.NoError(t, err)
		keys, err := loaded.ReadSecrets(credentials.SigningKeysFile)
		require.NoError(t, err)
		parts := strings.Split(segmentPath, "/") // "", "play", ID, version, token, resource
		version, err := video.ParseVersion(parts[3])
		require.NoError(t, err)
		expiresAt := time.Now().Add(10 * time.Second)
		parts[4] = signing.Keys(keys).Sign(signing.Claims{Reference: video.Reference{ID: "film", Version: version}, ExpiresAt: expiresAt})
		received := proxy.openResponses(t, strings.Join(parts, "/"))[0]
		time.Sleep(time.Until(expiresAt) + 3*time.Second) // The proxy checks every 2 s.
		_, err = io.Copy(io.Discard, received.body)
		require.NoError(t, err)
		proxy.get(t, strings.Join(parts, "/")).requireStatus(t, http.StatusForbidden)
	})
}
