package playback

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/delays"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/model"
)

func TestFailureIsAStallOnlyWithoutABuffer(t *testing.T) {
	keys, reference := signing.Keys{"key"}, video.Reference{ID: "film", Version: video.Version{1}}
	target := PathPrefix + "film/" + reference.Version.String() + "/" + keys.Sign(signing.Claims{Reference: reference, ExpiresAt: time.Now().Add(time.Hour)}) + "/0/0.bin"
	for buffer, expected := range map[time.Duration]api.DelayKind{0: api.DelayStall, time.Hour: api.DelaySlow} {
		server := &Server{Config: Config{GetAcceptedKeys: func() signing.Keys { return keys }}, metrics: &metrics{delays: delays.NewLog()}}
		stream := &streamRequest{server: server, request: httptest.NewRequest(http.MethodGet, target, nil), resource: hls.Resource{Kind: hls.KindSegment}, arrivedAt: time.Now()}
		stream.timing.PlayedAt = stream.arrivedAt.Add(buffer)
		stream.recordDelay(stream.arrivedAt, &model.ReadDelay{}, errors.New("injected failure"))
		recorded := server.metrics.delays.List(&api.DelayFilter{Limit: 1}).Delays
		require.Len(t, recorded, 1)
		require.Equal(t, expected, recorded[0].Kind, "buffer=%s", buffer)
	}
}
