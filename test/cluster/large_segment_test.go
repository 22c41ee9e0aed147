package cluster_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestSegmentOfSeveralObjectsIsRelayedWithoutMetadata(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	content := generateContent(1, 18<<20)
	segmentPath, _, _ := h.uploadLargeFiles(t, "film", len(content))
	for _, name := range h.ListNames(cluster.RoleMetadata) {
		h.Kill(name)
	}
	require.True(t, bytes.Equal(content, h.selectGateway(1).get(t, segmentPath).requireStatus(t, http.StatusOK).body))
}
