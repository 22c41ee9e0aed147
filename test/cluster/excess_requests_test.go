package cluster_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// Each request is a seek, so most exceed one viewer's rate.
func TestExcessRequestsAreServedOnEveryGateway(t *testing.T) {
	t.Parallel()
	const segmentCount, gatewayCount = 150, 3
	owner := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: gatewayCount})
	content := generateContent(1, segmentCount*segmentBytes)
	paths := owner.startStream(t, owner.upload(t, "shared", content))
	for index := segmentCount - 1; index >= 0; index-- {
		gateway, expected := owner.selectGateway(index%gatewayCount), content[index*segmentBytes:][:segmentBytes]
		require.Equal(t, expected[:10], gateway.get(t, paths[index], "Range", "bytes=0-9").requireStatus(t, http.StatusPartialContent).body)
		require.True(t, bytes.Equal(expected, gateway.get(t, paths[index]).requireStatus(t, http.StatusOK).body), "segment %d", index)
	}
}
