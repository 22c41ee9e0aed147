package cluster_test

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// The only member answers just until the gateway is ready. Playback must then need nothing more of it than the video.
func TestGatewayThatIsReadyWithoutAMajorityKnowsTheRoleOfItsSite(t *testing.T) {
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	members := h.ListNames(cluster.RoleMetadata)
	h.Kill(members[1])
	h.Kill(members[2])
	for range 3 {
		require.NoError(t, h.Restart("gateway-0"))
		require.Eventually(t, func() bool {
			response, err := http.Get(h.Gateways[0] + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}, time.Minute, time.Millisecond)
		require.NoError(t, h.Signal(members[0], syscall.SIGSTOP))
		h.get(t, "/play/film/invalid.m3u8").requireStatus(t, http.StatusForbidden)
		require.NoError(t, h.Signal(members[0], syscall.SIGCONT))
	}
}
