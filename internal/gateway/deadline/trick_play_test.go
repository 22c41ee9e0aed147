package deadline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestPicturesBeyondOneViewersRateDelayNoSeek(t *testing.T) {
	var stream Stream
	now := time.Now()
	for range maxBurst / video.SegmentDuration {
		require.Equal(t, now.Add(pictureSlack), stream.RecordPictureRead(now).Deadline)
	}
	require.True(t, stream.RecordPictureRead(now).IsExcess)
	require.False(t, stream.RecordPictureRead(now.Add(video.SegmentDuration/maxSpeed)).IsExcess)

	seek := Request{Start: time.Hour, Duration: video.SegmentDuration, Rendition: 1}
	timing := stream.Advance(seek, now)
	require.Equal(t, now.Add(StartSlack), timing.Deadline)
	require.True(t, timing.IsScrubbing, "audio continues during trick play")
	seek.Rendition = 0
	require.False(t, stream.Advance(seek, now).IsScrubbing)
}
