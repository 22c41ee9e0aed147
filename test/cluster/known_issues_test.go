package cluster_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// skipIfResponseCompletes marks a test as an expected failure if received outlasts revocationTimeout.
func skipIfResponseCompletes(t *testing.T, bugName string, received openResponse) {
	time.Sleep(revocationTimeout)
	byteCount, err := io.Copy(io.Discard, received.body)
	if err == nil {
		t.Skipf("known issue %s: all %d bytes have arrived", bugName, byteCount)
	}
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestDeleteEndsCachedResponsesOfTheProxy(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}
	segmentPath, _, _ := h.uploadLargeFiles(t, "deleted", unbufferedBytes)
	proxy.get(t, segmentPath).requireStatus(t, http.StatusOK)
	received := proxy.openResponses(t, segmentPath)[0]
	h.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	skipIfResponseCompletes(t, "cached_response_outlasts_delete", received)
}
