package adminapi

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

// pausingTransport answers only /readyz, and only until pausedAt.
type pausingTransport struct{ pausedAt time.Time }

func (p pausingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/readyz" && time.Now().Before(p.pausedAt) {
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestLongCallEndsOnlyOnceItsControllerIsPaused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pausedAt := time.Now().Add(time.Minute)
		server := &Server{Nodes: membership.NewTable(), Fence: &membership.Fence{}, Node: &node.Node{Client: &http.Client{Transport: pausingTransport{pausedAt}}}}
		server.Nodes.Set([]cluster.Node{{Role: cluster.RoleController, Address: "controller:1"}})
		_, err := callLeader(t.Context(), server, control.VerifyVideo, &control.VideoRequest{}, verifyTimeout)
		require.ErrorContains(t, err, "none of 1 controllers answered")
		require.WithinRange(t, time.Now(), pausedAt, pausedAt.Add(15*time.Second))
	})
}
