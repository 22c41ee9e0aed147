package operations_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestStartSucceedsIfItsVersionIsPurgedDuringTheRead(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 2, AllowInjection: true}), t.Context()
	retained, _ := f.uploadSynthetic(t, "pilot")
	current, _ := f.uploadSynthetic(t, "pilot")
	for _, holders := range current.Fragments {
		require.NoError(t, f.client.SetInjection(ctx, holders[0], api.Injection{Channels: 8, ShiftMS: 2000}))
	}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		status <- f.callAPI(t, http.MethodGet, current.PlaybackPath, "").status
	}()
	time.Sleep(200 * time.Millisecond) // The start succeeds with any delay.
	_, err := f.client.RollBack(ctx, "pilot", retained.Version, client.Precondition{})
	require.NoError(t, err)
	_, err = f.client.PurgeVersion(ctx, "pilot", current.Version)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, <-status)
}
