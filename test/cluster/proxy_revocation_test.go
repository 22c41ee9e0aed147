package cluster_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
