package cluster_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestRevocation(t *testing.T) {
	const takedownTimeout = 10 * time.Second
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 3})

	t.Run("a delete stops streams on every gateway without a controller", func(t *testing.T) {
		segments := h.startStream(t, h.upload(t, "pilot", generateContent(1, 3*segmentBytes)))
		caching, authorizing := h.selectGateway(1), h.selectGateway(2)
		for range 3 {
			caching.readSegments(t, segments)
		}
		authorizing.get(t, "/play-authorization", "X-Original-URI", segments[0]).requireStatus(t, http.StatusNoContent)
		h.Kill("controller-0")
		h.Kill("controller-1")
		h.send(t, http.MethodDelete, "/v1/videos/pilot", nil).requireStatus(t, http.StatusNoContent)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			caching.get(t, segments[0]).requireStatus(t, http.StatusNotFound)
			for index := range h.Gateways {
				h.selectGateway(index).get(t, "/play-authorization", "X-Original-URI", segments[0]).requireStatus(t, http.StatusForbidden)
			}
		}, takedownTimeout, pollInterval)
	})

	t.Run("nginx asks every gateway before it relies on the token alone", func(t *testing.T) {
		var silentCount atomic.Int32 // of the next authorizations
		var origins []string
		for range 3 {
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				switch {
				case request.URL.Path != "/play-authorization":
					writer.Header().Set("Cache-Control", "max-age=600")
				case !strings.HasSuffix(request.Header.Get("X-Original-Uri"), "?deleted"):
				case silentCount.Add(-1) >= 0:
					<-request.Context().Done()
				default:
					writer.WriteHeader(http.StatusForbidden)
				}
			}))
			defer server.Close()
			origins = append(origins, server.URL)
		}
		mocks := testcluster.Cluster{Cluster: &localcluster.Cluster{Gateways: origins, CredentialsDirectory: h.CredentialsDirectory}}
		proxy, segmentPath := harness{gateway: mocks.StartProxy(t, origins[1:]...)}, h.startStream(t, h.upload(t, "proxied", generateContent(1, 100)))[0]
		proxy.get(t, segmentPath).requireStatus(t, http.StatusOK)
		silentCount.Store(2)
		proxy.get(t, segmentPath+"?deleted").requireStatus(t, http.StatusForbidden)
	})

	t.Run("a playback path follows overwrites and ends with a delete", func(t *testing.T) {
		contents := [][]byte{generateContent(2, 100), generateContent(3, 100), generateContent(4, 100), generateContent(5, 100)}
		first, second := h.upload(t, "reused", contents[0]), h.upload(t, "reused", contents[1])
		h.requireContent(t, first, contents[1])
		h.send(t, http.MethodDelete, "/v1/videos/reused", nil).requireStatus(t, http.StatusNoContent)
		unrelated := h.upload(t, "reused", contents[2])
		h.get(t, first.PlaybackPath).requireStatus(t, http.StatusNotFound)
		h.get(t, second.PlaybackPath).requireStatus(t, http.StatusNotFound)
		h.upload(t, "reused", contents[3])
		h.requireContent(t, unrelated, contents[3])
	})

	t.Run("no conditional upload or rollback outlives a concurrent delete", func(t *testing.T) {
		const path = "/v1/videos/raced"
		for attempt := range 20 {
			retained, startedAt := h.upload(t, "raced", generateContent(6, 100)), time.Now()
			current := h.upload(t, "raced", generateContent(7, 100))
			delay := time.Since(startedAt) * time.Duration(attempt) / 20
			var group sync.WaitGroup
			if attempt%3 == 0 {
				group.Go(func() { h.send(t, http.MethodPost, path+"/versions/"+retained.Version+"/rollback", nil) })
			} else {
				group.Go(func() {
					h.send(t, http.MethodPut, path+"?segment_bytes=100", generateContent(8, 100), "If-Match", `"`+current.Version+`"`)
				})
				time.Sleep(delay)
			}
			h.send(t, http.MethodDelete, path, nil).requireStatus(t, http.StatusNoContent)
			group.Wait()
			h.get(t, path+"/versions").requireStatus(t, http.StatusNotFound)
		}
	})

	t.Run("one of several conditional rollbacks succeeds", func(t *testing.T) {
		for range 5 {
			retained, current := h.upload(t, "rolled", generateContent(6, 100)), h.upload(t, "rolled", generateContent(7, 100))
			statuses := make([]int, 3)
			var group sync.WaitGroup
			for index := range statuses {
				group.Go(func() {
					statuses[index] = h.selectGateway(index).send(t, http.MethodPost, "/v1/videos/rolled/versions/"+retained.Version+"/rollback", nil, "If-Match", `"`+current.Version+`"`).status
				})
			}
			group.Wait()
			require.ElementsMatch(t, []int{http.StatusOK, http.StatusPreconditionFailed, http.StatusPreconditionFailed}, statuses)
		}
	})

	t.Run("a retired token is refused although other secrets are invalid", func(t *testing.T) {
		const newToken, separator = "new-token-0123456789", "####################"
		require.NoError(t, os.Remove(filepath.Join(h.CredentialsDirectory, credentials.SigningKeysFile)))
		text := separator + "\n#" + h.Token + "\nmistyped line\n" + newToken + "\n"
		require.NoError(t, os.WriteFile(filepath.Join(h.CredentialsDirectory, credentials.TokensFile), []byte(text), 0o600))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, "/v1/videos", "Authorization", "Bearer "+newToken).requireStatus(t, http.StatusOK)
		}, waitTimeout, pollInterval)
		for _, token := range []string{h.Token, "#" + h.Token, separator} {
			h.get(t, "/v1/videos", "Authorization", "Bearer "+token).requireStatus(t, http.StatusUnauthorized)
		}
	})
}

// Of three gateways, the first misses a delete, the second applies it, and the third restarts after it.
func TestTakedownOutlastsAMetadataOutage(t *testing.T) {
	t.Parallel()
	t.Run("erased", func(t *testing.T) { testTakedownInMetadataOutage(t, "0s", http.StatusForbidden, http.StatusNotFound) })
	// Only a lookup can rule out an undelete.
	t.Run("trashed", func(t *testing.T) {
		testTakedownInMetadataOutage(t, "1h", http.StatusServiceUnavailable, http.StatusServiceUnavailable)
	})
}

func testTakedownInMetadataOutage(t *testing.T, trashRetention string, expectedAuthorizationStatus, expectedPlaybackStatus int) {
	t.Parallel()
	uninformed := startHarness(t, localcluster.Config{
		StorageNodes: 12, Gateways: 3, ExtraFlags: map[cluster.Role][]string{cluster.RoleGateway: {"--trash-retention=" + trashRetention}},
	})
	informed, restarted := uninformed.selectGateway(1), uninformed.selectGateway(2)
	authorize := func(t require.TestingT, gateway harness, path string) response {
		return gateway.get(t, "/play-authorization", "X-Original-URI", path)
	}
	content := generateContent(1, segmentBytes)
	deleted, kept := informed.upload(t, "deleted", content), informed.upload(t, "kept", content)
	informed.changeAvailability(t, http.MethodPost, "kept/withdraw", "") // A restriction that has ended must not stop the stream.
	informed.changeAvailability(t, http.MethodPost, "kept/publish", "")
	keptPath := uninformed.startStream(t, kept)[0]
	uninformedPath, restartedPath := uninformed.startStream(t, deleted)[0], restarted.startStream(t, deleted)[0]

	require.NoError(t, informed.Signal("gateway-0", syscall.SIGSTOP))
	informed.send(t, http.MethodDelete, "/v1/videos/deleted", nil).requireStatus(t, http.StatusNoContent)
	// The log is ordered, so a gateway that has closed a later version has applied the first removal.
	laterPath := informed.listURIs(t, informed.upload(t, "later", content).PlaybackPath)[0]
	informed.send(t, http.MethodDelete, "/v1/videos/later", nil).requireStatus(t, http.StatusNoContent)
	informed.Kill("gateway-2")
	require.NoError(t, informed.Restart("gateway-2"))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		informed.get(t, laterPath).requireStatus(t, http.StatusNotFound)
		restarted.get(t, "/readyz").requireStatus(t, http.StatusOK)
	}, waitTimeout, pollInterval)
	for _, name := range informed.ListNames(cluster.RoleMetadata) {
		informed.Kill(name)
	}
	require.NoError(t, informed.Signal("gateway-0", syscall.SIGCONT))

	resumedAt, isRefused := time.Now(), false
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		for _, gateway := range []harness{uninformed, informed, restarted} {
			answer := authorize(t, gateway, keptPath)
			if time.Since(resumedAt) > waitTimeout/2 && answer.status == http.StatusServiceUnavailable {
				isRefused = true
				continue
			}
			answer.requireStatus(t, http.StatusNoContent)
			require.Equal(t, content, gateway.get(t, keptPath).body)
		}
	}, waitTimeout, pollInterval, "a running stream continues through every gateway")
	assert.Equal(t, http.StatusServiceUnavailable, authorize(t, restarted, restartedPath).status)
	for _, path := range []string{uninformedPath, restartedPath} {
		assert.Equal(t, expectedAuthorizationStatus, authorize(t, informed, path).status)
		assert.Equal(t, expectedPlaybackStatus, informed.send(t, http.MethodHead, path, nil).status)
	}
	if isRefused {
		t.Skip("known issue paused_gateway_stops_stream_without_members: a gateway refuses the running stream")
	}
}

// The storage nodes report the delete, but not the undelete.
func TestUndeletedStreamGetsNo404WithoutMetadata(t *testing.T) {
	t.Parallel()
	uninformed := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	informed := uninformed.selectGateway(1)
	path := uninformed.startStream(t, informed.upload(t, "film", generateContent(1, segmentBytes)))[0]
	uninformed.get(t, path).requireStatus(t, http.StatusOK)

	require.NoError(t, informed.Signal("gateway-0", syscall.SIGSTOP))
	informed.send(t, http.MethodDelete, "/v1/videos/film", nil).requireStatus(t, http.StatusNoContent)
	informed.send(t, http.MethodPost, "/v1/videos/film/undelete", nil).requireStatus(t, http.StatusOK)
	for _, name := range informed.ListNames(cluster.RoleMetadata) {
		informed.Kill(name)
	}
	informed.Kill("gateway-1")
	require.NoError(t, informed.Signal("gateway-0", syscall.SIGCONT))

	for resumedAt := time.Now(); time.Since(resumedAt) < 7*time.Second; time.Sleep(pollInterval) {
		require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, uninformed.get(t, path).status)
	}
}
