package cluster_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestPeriodEndsWhereNoRecordIsRead(t *testing.T) {
	testcluster.SetParentParallel(t)
	h := startHarness(t, localcluster.Config{StorageNodes: 12, Gateways: 2})
	proxy := harness{Cluster: h.Cluster, gateway: h.StartProxy(t)}

	t.Run("RelayedResponse", func(t *testing.T) {
		t.Parallel()
		until := time.Now().Add(20 * time.Second).UTC()
		target := fmt.Sprintf("/v1/videos/relayed?segment_bytes=%d&available_until=%s", unbufferedBytes, until.Format(time.RFC3339))
		record := decodeBody[api.Video](t, h.send(t, http.MethodPut, target, generateContent(1, unbufferedBytes)).requireStatus(t, http.StatusCreated))
		responses := h.selectGateway(1).openResponses(t, h.startStream(t, record)[0])
		time.Sleep(time.Until(until) + revocationTimeout)
		assertReadResult(t, responses, io.ErrUnexpectedEOF)
	})

	t.Run("ExtendedPeriod", func(t *testing.T) {
		t.Parallel()
		until := time.Now().Add(20 * time.Second).UTC()
		target := fmt.Sprintf("/v1/videos/extended?segment_bytes=%d&available_until=%s", unbufferedBytes, until.Format(time.RFC3339))
		record := decodeBody[api.Video](t, h.send(t, http.MethodPut, target, generateContent(1, unbufferedBytes)).requireStatus(t, http.StatusCreated))
		segmentPath := h.startStream(t, record)[0]
		responses := append(h.openResponses(t, segmentPath), h.selectGateway(1).openResponses(t, segmentPath)...)
		h.changeAvailability(t, http.MethodPut, "extended/availability", `{"until": "`+until.Add(time.Hour).Format(time.RFC3339)+`"}`)
		time.Sleep(time.Until(until) + 3*time.Second)
		assertReadResult(t, responses, nil)
	})

	t.Run("CachedResponse", func(t *testing.T) {
		t.Parallel()
		segmentPath := h.startStream(t, h.upload(t, "cached", generateContent(1, segmentBytes)))[0]
		require.Contains(t, proxy.get(t, segmentPath).requireStatus(t, http.StatusOK).header.Get("Cache-Control"), "max-age=86400")
		h.changeAvailability(t, http.MethodPut, "cached/availability", `{"until": "`+time.Now().Add(time.Hour).UTC().Format(time.RFC3339)+`"}`)
		time.Sleep(revocationTimeout)
		header := proxy.get(t, segmentPath).requireStatus(t, http.StatusOK).header
		require.Equal(t, "HIT", header.Get("X-Cache"))
		var maxAge int
		_, err := fmt.Sscanf(header.Get("Cache-Control"), "public, max-age=%d, immutable", &maxAge)
		require.NoError(t, err)
		require.InDelta(t, 3500, maxAge, 95)
	})
}
