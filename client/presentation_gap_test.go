package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrackOmitsGapsAndKeepsTheirDuration(t *testing.T) {
	var track Track
	require.NoError(t, track.parsePlaylist([]byte("#EXTM3U\n#EXTINF:2,\n0.ts\n#EXT-X-GAP\n#EXTINF:2,\n1.ts\n#EXTINF:2,\n2.ts\n"), "/play/index.m3u8"))
	require.Equal(t, []Segment{{Path: "/play/0.ts", Duration: 2 * time.Second}, {Path: "/play/2.ts", Start: 4 * time.Second, Duration: 2 * time.Second}}, track.Segments)
	require.Equal(t, 1, track.FindSegment(3*time.Second))
}
