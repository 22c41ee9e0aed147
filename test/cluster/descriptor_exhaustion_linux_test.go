package cluster_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/descriptors"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// After the restarts, a read needs a new connection to a storage node.
func TestConnectionsBeyondTheLimitOnOpenFilesLeaveAGatewayItsStorageNodes(t *testing.T) {
	t.Parallel()
	const limit = 300
	h, content := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2}), generateContent(1, 2*segmentBytes)
	segmentPaths := h.startStream(t, h.upload(t, "film", content))
	require.NoError(t, unix.Prlimit(h.GetProcess("gateway-0").PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	time.Sleep(3 * descriptors.SampleInterval)
	for range 2 * limit {
		connection, err := net.Dial("tcp", strings.TrimPrefix(h.gateway, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { connection.Close() })
	}
	h.RestartAndWait(t, h.ListNames(cluster.RoleStorage)[:video.ParityFragments+1]...)
	for _, gateway := range []harness{h.selectGateway(1), h} {
		require.EventuallyWithT(t, func(t *assert.CollectT) { require.Equal(t, content, gateway.readSegments(t, segmentPaths)) }, waitTimeout, pollInterval)
	}
	log, err := os.ReadFile(h.GetLogPath("gateway-0"))
	require.NoError(t, err)
	require.False(t, strings.Contains(string(log), unix.EMFILE.Error()), "the log of gateway-0 has %q", unix.EMFILE)
}
