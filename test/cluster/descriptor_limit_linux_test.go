package cluster_test

import (
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestGatewayKeepsItsLastDescriptorsForRunningStreams(t *testing.T) {
	t.Parallel()
	const limit = 500
	h, content := startHarness(t, twelveServers), generateContent(1, segmentBytes)
	record := h.upload(t, "film", content)
	segmentPaths := h.startStream(t, record)
	process, err := procfs.NewProc(h.GetProcess("gateway-0").PID)
	require.NoError(t, err)
	require.NoError(t, unix.Prlimit(process.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	openCount, err := process.FileDescriptorsLen()
	require.NoError(t, err)
	t.Run("WithIdleConnections", func(t *testing.T) {
		for range limit*9/10 - openCount {
			connection, err := net.Dial("tcp", strings.TrimPrefix(h.gateway, "http://"))
			require.NoError(t, err)
			t.Cleanup(func() { connection.Close() })
		}
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, record.PlaybackPath).requireProblem(t, http.StatusServiceUnavailable, "limit on open files")
		}, waitTimeout, pollInterval)
		require.Equal(t, content, h.readSegments(t, segmentPaths))
	})
	require.EventuallyWithT(t, func(t *assert.CollectT) { h.get(t, record.PlaybackPath).requireStatus(t, http.StatusOK) }, waitTimeout, pollInterval)
}
