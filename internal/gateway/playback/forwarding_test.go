package playback

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/gateway/response"
	"github.com/sovira/vodstore/internal/gateway/segmentcache"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/gateway/spool"
	"github.com/sovira/vodstore/internal/gateway/versions"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestSilentOwnerLeavesTimeForALocalAuthorization(t *testing.T) {
	// The caches start goroutines that would outlive the synctest bubble.
	config := forwarding.Config{
		Name: "owner", Cache: segmentcache.New(0, 1<<20), Sender: response.NewSender(response.Limits{MemoryBytes: 1 << 20}, spool.Directory(t.TempDir()), &spool.Quota{}, nil),
		Client: &http.Client{Transport: &http.Transport{Proxy: func(request *http.Request) (*url.URL, error) {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}}},
	}
	claims := signing.Claims{Reference: video.Reference{ID: "deleted", Version: video.Version{1}}, StreamID: forwarding.New(config).NewStreamID(&http.Request{})}
	config.Name = "sender"
	forwarder := forwarding.New(config)
	synctest.Test(t, func(t *testing.T) {
		forwarder.SetNodes([]cluster.Node{{Name: "owner", Role: cluster.RoleGateway, Address: "owner.invalid:1"}})
		table := versions.NewTable(memoryetcd.Start(t, 1).Connect(), nil, 1<<20, nil)
		go table.Takedowns.Run(t.Context())
		time.Sleep(time.Minute)
		server := &Server{Config: Config{Versions: table, Cache: config.Cache, Sender: config.Sender, Forwarder: forwarder}}
		require.Equal(t, forwarding.Healthy, server.getCondition(claims.ID, maxSenderPollAge))

		startedAt := time.Now()
		err := server.authorizeResource(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, AuthorizationPath, nil), claims, "0/0.bin", false)
		remainingTime := authorizationTimeout - time.Since(startedAt)
		time.Sleep(time.Minute) // The heartbeats to the owner time out.
		require.ErrorIs(t, err, kv.ErrNotFound)
		require.Greater(t, remainingTime, senderLookupTimeout)
	})
}
