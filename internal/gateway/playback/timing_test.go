package playback

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/gateway/deadline"
)

func TestExcessFileRequestsAreRefusedBeforeAProxyTimesOut(t *testing.T) {
	server, arrivedAt := &Server{streams: deadline.NewTable()}, time.Now().Add(100*time.Millisecond-excessSlotTimeout)
	var err error
	for index := 0; index < 1000 && err == nil; index++ { // No request ends.
		stream := &streamRequest{server: server, request: httptest.NewRequest(http.MethodGet, "/", nil), resource: hls.Resource{Kind: hls.KindOther}, arrivedAt: arrivedAt}
		err = stream.beginLoad()
	}
	require.ErrorContains(t, err, "exceeds one viewer's rate")
}
