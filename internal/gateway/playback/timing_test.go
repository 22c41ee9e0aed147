package playback

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/gateway/deadline"
)

func TestExcessFileRequestsAreRefusedBeforeAProxyTimesOut(t *testing.T) {
	server, arrivedAt := &Server{streams: deadline.NewTable()}, time.Now().Add(100*time.Millisecond-excessSlotTimeout)
	var err error
	for index := 0; index < 1000 && err == nil; index++ { // No request ends.
		stream := &streamRequest{server: server, request: httptest.NewRequest(http.MethodGet, "/", nil), resource: hls.Resource{Kind: hls.KindOther}, arrivedAt: arrivedAt}
		stream.request.Header.Set("Prefer", "wait=5")
		err = stream.beginLoad()
	}
	require.ErrorContains(t, err, "exceeds one viewer's rate")
}

func TestExcessRequestWithoutAProxyWaitsForItsSlot(t *testing.T) {
	server := &Server{streams: deadline.NewTable()} // Its cache has a goroutine that never ends.
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for err := error(nil); err == nil; { // No request ends.
			stream := &streamRequest{server: server, request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), resource: hls.Resource{Kind: hls.KindOther}, arrivedAt: startedAt}
			err = stream.beginLoad()
		}
		require.Equal(t, time.Minute, time.Since(startedAt))
	})
}

func TestExcessReadsAreNoForegroundWork(t *testing.T) {
	stream := &streamRequest{timing: loadTiming{Timing: deadline.Timing{IsExcess: true, Deadline: time.Now().Add(time.Minute)}}}
	require.Equal(t, fetch.Priority{Background: true, Download: true, Work: &stream.work}, stream.newReadPriority(0))
}

func TestSeekBesideManyLoadingRequestsIsExcess(t *testing.T) {
	server, startedAt, seekCount := &Server{streams: deadline.NewTable()}, time.Now(), 0
	seek := func() deadline.Timing { // It never ends.
		seekCount++
		request := deadline.Request{Start: time.Duration(seekCount) * time.Hour, Duration: 4 * time.Second}
		return server.streams.Advance(0, request, startedAt)
	}
	for !seek().IsExcess {
	}
	require.Equal(t, 37, seekCount)
	stream := &streamRequest{server: server, request: httptest.NewRequest(http.MethodGet, "/", nil), arrivedAt: startedAt}
	stream.resource = hls.Resource{Kind: hls.KindSegment, Duration: 4 * time.Second}
	require.NoError(t, stream.beginLoad())
	require.True(t, stream.timing.IsExcess)
	stream.endLoad()
	for range seekCount - 5 {
		server.streams.EndRequest(0)
	}
	require.False(t, seek().IsExcess)
}
