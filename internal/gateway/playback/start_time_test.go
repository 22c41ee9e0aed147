package playback

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/deadline"
	"github.com/sovira/vodstore/internal/gateway/signing"
)

func TestStreamNearTheEndOfItsPeriodHasItsStartTime(t *testing.T) {
	server, now := &Server{Config: Config{StreamLifetime: 24 * time.Hour}, streams: deadline.NewTable()}, time.Now()
	period := video.Period{Until: now.Add(time.Hour)}
	server.streams.RecordStart(7, now)
	require.Equal(t, now, server.getStartTime(signing.Claims{StreamID: 7, ExpiresAt: period.Until.Truncate(time.Second)}, period, now.Add(time.Second)))
}
