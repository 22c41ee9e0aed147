package recovery_test

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestRunningGatewayNeverTakesALostUploadForDeleted(t *testing.T) {
	f := startFixture(t, 12)
	f.Kill("metadata-2")
	record := f.uploadVideo("pilot")
	require.Equal(t, http.StatusOK, f.getStatusCode(record.PlaybackPath))
	stopped := append(f.ListNames(cluster.RoleController), "metadata-1")
	for _, name := range append([]string{"metadata-0"}, stopped...) {
		f.Kill(name)
	}
	require.NoError(t, os.RemoveAll(f.GetProcess("metadata-0").DataDirectory))
	require.NoError(t, f.Restart("metadata-0"))
	require.NoError(t, f.Restart("metadata-2"))
	f.waitUntil(func(collector *assert.CollectT) {
		output, err := f.RunCatalogCommand(t, "recover", "--accept-data-loss")
		require.NoError(collector, err, output)
	})
	// The gateway polls the outdated catalog several times.
	require.Never(t, func() bool { return f.getStatusCode(record.PlaybackPath) != http.StatusServiceUnavailable }, 3*time.Second, 100*time.Millisecond)
	f.RestartAndWait(t, stopped...)
	f.waitUntil(func(t *assert.CollectT) {
		require.NotEqual(t, http.StatusServiceUnavailable, f.getStatusCode("/v1/videos/pilot"))
	})
	require.Equal(t, http.StatusOK, f.getStatusCode(record.PlaybackPath))
	f.waitUntilRecovered(0)
}
