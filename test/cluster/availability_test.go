package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const farFuture = "2200-01-01T00:00:00Z"

func (h harness) changeAvailability(t *testing.T, method, target, body string) api.Availability {
	return decodeBody[api.Availability](t, h.send(t, method, "/v1/videos/"+target, []byte(body)).requireStatus(t, http.StatusOK))
}

func (h harness) getLinkPath(t *testing.T, id, query string) string {
	return decodeBody[api.Link](t, h.get(t, "/v1/videos/"+id+"/link?"+query).requireStatus(t, http.StatusOK)).Path
}

func (h harness) listGateways() (gateways []harness) {
	for index := range h.Gateways {
		gateways = append(gateways, h.selectGateway(index))
	}
	return gateways
}

func requireStatusOfAll(t require.TestingT, origins []harness, expected int, paths ...string) {
	for _, origin := range origins {
		for _, target := range paths {
			received := origin.get(t, target)
			require.Equal(t, expected, received.status, "%s%s: %.200s", origin.gateway, target, received.body)
		}
	}
}

func waitForRefusals(t *testing.T, origins []harness, paths ...string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) { requireStatusOfAll(t, origins, http.StatusForbidden, paths...) }, revocationTimeout, pollInterval)
}

func TestAvailability(t *testing.T) {
	testcluster.SetParentParallel(t)
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	origins := append(h.listGateways(), harness{Cluster: h.Cluster, gateway: h.StartProxy(t)})
	content := generateContent(1, 2*segmentBytes)

	for name, restriction := range map[string][3]string{
		"withdrawn": {http.MethodPost, "/withdraw", ""},
		"postponed": {http.MethodPut, "/availability", `{"from": "` + farFuture + `"}`},
		"shortened": {http.MethodPut, "/availability", `{"from": null, "until": "2020-01-01T00:00:00+01:00"}`},
	} {
		t.Run(name+" video is refused on every path until it is published", func(t *testing.T) {
			t.Parallel()
			retainedSegment, _, _ := h.uploadLargeFiles(t, name, 100)
			segment, streamFile, fileLink := h.uploadLargeFiles(t, name, 200)
			paths := []string{retainedSegment, segment, streamFile, fileLink, h.getLinkPath(t, name, "")}
			requireStatusOfAll(t, origins, http.StatusOK, paths...)

			h.changeAvailability(t, restriction[0], name+restriction[1], restriction[2])
			requireStatusOfAll(t, h.listGateways(), http.StatusForbidden, paths[3:]...)
			waitForRefusals(t, origins, paths...)
			h.get(t, "/v1/videos/"+name+"/source").requireStatus(t, http.StatusOK)
			preview := h.startStream(t, api.Video{PlaybackPath: h.getLinkPath(t, name, "preview=true")})
			requireStatusOfAll(t, origins, http.StatusOK, preview[0], h.getLinkPath(t, name, "preview=true&type=file&file=extra.bin"))
			requireStatusOfAll(t, origins, http.StatusForbidden, paths...)

			require.Equal(t, api.Availability{State: api.StateAvailable}, h.changeAvailability(t, http.MethodPost, name+"/publish", ""))
			requireStatusOfAll(t, origins, http.StatusOK, paths...)
		})
	}

	t.Run("an upload sets the period, later versions inherit it, and none ends a withdrawal", func(t *testing.T) {
		t.Parallel()
		upload := func(query string, expected api.AvailabilityState) api.Video {
			record := decodeBody[api.Video](t, h.send(t, http.MethodPut, "/v1/videos/film?segment_bytes=10000"+query, content).requireStatus(t, http.StatusCreated))
			require.NotNil(t, record.Availability)
			require.Equal(t, expected, record.Availability.State)
			return record
		}
		first := upload("&available_from="+farFuture, api.StateScheduled)
		h.get(t, first.PlaybackPath).requireProblem(t, http.StatusForbidden, "not available yet")
		upload("", api.StateScheduled)
		const laterEnd = "&available_until=2260-01-01T00:00:00Z"
		extended := upload(laterEnd, api.StateScheduled)
		require.Equal(t, first.Availability.From, extended.Availability.From)
		h.send(t, http.MethodPut, "/v1/videos/film?segment_bytes=10000&available_until="+farFuture, content).requireProblem(t, http.StatusConflict, "name both bounds")
		released := upload("&available_from=2020-01-01T00:00:00Z", api.StateAvailable)
		require.Equal(t, extended.Availability.Until, released.Availability.Until)
		segments := h.startStream(t, released)
		requireStatusOfAll(t, origins, http.StatusOK, segments...)
		upload("&available_from="+farFuture, api.StateScheduled)
		waitForRefusals(t, origins, segments...)

		h.changeAvailability(t, http.MethodPost, "film/withdraw", "")
		upload("&available_from=2020-01-01T00:00:00Z", api.StateWithdrawn)
		h.send(t, http.MethodPost, "/v1/videos/film/versions/"+first.Version+"/rollback", nil).requireStatus(t, http.StatusOK)
		require.Equal(t, api.StateWithdrawn, h.changeAvailability(t, http.MethodPut, "film/availability", "{}").State)
		requireStatusOfAll(t, origins, http.StatusForbidden, first.PlaybackPath, segments[0])
	})

	t.Run("a withdrawal ends the open responses except those of previews and downloads", func(t *testing.T) {
		t.Parallel()
		segment, streamFile, fileLink := h.uploadLargeFiles(t, "open", unbufferedBytes)
		preview := h.startStream(t, api.Video{PlaybackPath: h.getLinkPath(t, "open", "preview=true")})[0]
		var revoked, kept []openResponse
		for _, origin := range origins {
			revoked, kept = append(revoked, origin.openResponses(t, segment, streamFile, fileLink)...), append(kept, origin.openResponses(t, preview)...)
		}
		kept = append(kept, h.openResponses(t, "/v1/videos/open/source")...)
		h.changeAvailability(t, http.MethodPost, "open/withdraw", "")
		time.Sleep(revocationTimeout)
		assertReadResult(t, revoked, io.ErrUnexpectedEOF)
		assertReadResult(t, kept, nil)
	})

	t.Run("invalid requests change nothing", func(t *testing.T) {
		t.Parallel()
		h.upload(t, "invalid", content)
		for body, cause := range map[string]string{
			`{"from": "tomorrow"}`: "from", `{"to": "` + farFuture + `"}`: `unknown field "to"`, `null`: "null", ``: "empty",
			`{"from": "` + farFuture + `", "until": "` + farFuture + `"}`: "an end after its start", `{"until": "9999-12-31T23:59:59Z"}`: "expected a year",
			`{"until": "0001-01-01T00:00:00Z"}`: "expected a year", `{"from": ""}`: "empty",
		} {
			h.send(t, http.MethodPut, "/v1/videos/invalid/availability", []byte(body)).requireProblem(t, http.StatusBadRequest, cause)
		}
		h.send(t, http.MethodPut, "/v1/videos/invalid?segment_bytes=1&available_from=2030-01-01", content).requireProblem(t, http.StatusBadRequest, "RFC 3339")
		h.send(t, http.MethodPost, "/v1/videos/invalid/withdraw", nil, "If-Match", `"other"`).requireStatus(t, http.StatusPreconditionFailed)
		h.send(t, http.MethodPost, "/v1/videos/absent/withdraw", nil).requireStatus(t, http.StatusNotFound)

		loaded, err := credentials.Load(h.CredentialsDirectory)
		require.NoError(t, err)
		token, err := loaded.AddScopedToken("website", []string{"links"})
		require.NoError(t, err)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			h.get(t, "/v1/videos/invalid/link?preview=true", "Authorization", "Bearer "+token).requireProblem(t, http.StatusForbidden, "a preview also needs")
		}, waitTimeout, pollInterval)
		h.send(t, http.MethodPost, "/v1/videos/invalid/withdraw", nil, "Authorization", "Bearer "+token).requireStatus(t, http.StatusForbidden)
		require.Nil(t, decodeBody[api.Video](t, h.get(t, "/v1/videos/invalid")).Availability)
	})
}

// The second gateway is paused during the withdrawal, so only the storage nodes can tell it.
func TestAvailabilityOutlastsTheCatalog(t *testing.T) {
	const periodLength = 15 * time.Second
	t.Parallel()
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	uninformed, content := h.selectGateway(1), generateContent(1, segmentBytes)
	records, segments := map[string]api.Video{}, map[string]string{}
	for _, id := range []string{"kept", "withdrawn", "expiring", "scheduled"} {
		records[id] = h.upload(t, id, content)
		segments[id] = uninformed.startStream(t, records[id])[0]
	}
	until := time.Now().Add(periodLength)
	h.changeAvailability(t, http.MethodPut, "expiring/availability", fmt.Sprintf(`{"until": %q}`, until.Format(time.RFC3339Nano)))
	h.changeAvailability(t, http.MethodPut, "scheduled/availability", `{"from": "`+farFuture+`"}`)
	limitedSegment := uninformed.startStream(t, records["expiring"])[0]
	var lifetimeSeconds float64
	_, err := fmt.Sscanf(uninformed.get(t, limitedSegment).requireStatus(t, http.StatusOK).header.Get("Cache-Control"), "public, max-age=%g,", &lifetimeSeconds)
	require.NoError(t, err)
	require.Less(t, lifetimeSeconds, periodLength.Seconds())

	require.NoError(t, h.Signal("gateway-1", syscall.SIGSTOP))
	h.changeAvailability(t, http.MethodPost, "withdrawn/withdraw", "")
	for _, name := range h.ListNames(cluster.RoleMetadata) {
		h.Kill(name)
	}
	require.NoError(t, h.Signal("gateway-1", syscall.SIGCONT))
	time.Sleep(max(time.Until(until), revocationTimeout))
	require.EventuallyWithT(t, func(t *assert.CollectT) { uninformed.get(t, segments["kept"]).requireStatus(t, http.StatusOK) }, waitTimeout, pollInterval)
	uninformed.get(t, limitedSegment).requireProblem(t, http.StatusForbidden, "expired")
	for _, id := range []string{"withdrawn", "expiring", "scheduled"} {
		assert.Contains(t, []int{http.StatusForbidden, http.StatusServiceUnavailable}, uninformed.get(t, segments[id]).status, id)
	}

	h.RestartAndWait(t, h.ReplaceCatalog(t, "")...)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		requireStatusOfAll(t, h.listGateways(), http.StatusOK, records["kept"].PlaybackPath)
	}, waitTimeout, pollInterval)
	for _, id := range []string{"withdrawn", "expiring", "scheduled"} {
		requireStatusOfAll(t, h.listGateways(), http.StatusForbidden, records[id].PlaybackPath, segments[id])
	}
}
