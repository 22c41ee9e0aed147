package player

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// testUnequalParts has one part of 10 s, and one that ends 2.5 s earlier.
func (e *environment) testUnequalParts(t *testing.T, videoSeconds, audioSeconds float64, audioCodec string) {
	directory, p := t.TempDir(), e.openPage(t)
	runFFmpeg(t, directory, fmt.Sprintf("-f lavfi -i testsrc2=size=160x90:rate=24 %s-t %g video.mp4", h264, videoSeconds))
	runFFmpeg(t, directory, fmt.Sprintf("%s-c:a %s -t %g audio.mka", tone, audioCodec, audioSeconds))
	record := e.uploadPath(t, &fixture{name: fmt.Sprintf("unequal-%s-%.0f", audioCodec, audioSeconds), entry: "."}, directory)
	require.InDelta(t, 10, record.DurationSeconds, 0.1)
	video := e.describeVideo(record, record.PlaybackPath)
	for _, selected := range players {
		p.playContinuously(selected, video, 0)
	}
	if audioSeconds < videoSeconds {
		p.playContinuously(hlsJS, video, 8.5)
	}
	for _, playbackPath := range []string{record.PlaybackPath, record.DASHPath} {
		if playbackPath != "" {
			require.InDelta(t, 10, slices.Max(hashStreams(t, e.cluster.Gateways[0]+playbackPath, "-map 0:a:0")[0].seconds), 0.3, playbackPath)
		}
	}
	if record.DASHPath != "" {
		p.playContinuously(shaka, e.describeVideo(record, record.DASHPath), 0)
	}
}
