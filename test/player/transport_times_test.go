package player

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

func TestGroupedFramesKeepTheirPresentationTimes(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, []fixture{
		{name: "closed-gop.ts", commands: []string{picture + h264}},
		{name: "interlaced.ts", commands: []string{picture + h264 + "-s 160x96 -x264-params open-gop=1:b-adapt=0:interlaced=1"}},
		{name: "hevc.ts", commands: []string{longPicture + hevc}},
	}, func(t *testing.T, e *environment, f *fixture, path string) {
		source := groupVideoFrames(readSource(t, f, path))
		record, err := e.store.Upload(t.Context(), f.name, bytes.NewReader(source), int64(len(source)), client.UploadOptions{})
		require.NoError(t, err)
		expected, actual := hashStreams(t, path, "-c copy")[0].seconds, hashStreams(t, e.cluster.Gateways[0]+record.PlaybackPath, "-c copy")[0].seconds
		require.Len(t, actual, len(expected))
		for index := range expected {
			require.InDelta(t, expected[index]-expected[0], actual[index]-actual[0], 0.001, "frame %d", index)
		}
	})
}

func TestTransportStreamDurationIncludesAllFrames(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, []fixture{
		{name: "short-video.ts", commands: []string{"-t 8.2 " + standard}},
		{name: "final-pause.ts", commands: []string{picture + h264 + `-vf select=lt(t\,3)+gt(n\,237) -vsync vfr`}},
		{name: "slow.ts", commands: []string{standard + "-vf fps=5"}},
	}, func(t *testing.T, e *environment, f *fixture, path string) {
		require.InDelta(t, 10, e.uploadPath(t, f, path).DurationSeconds, 0.05)
	})
}

func TestRemuxKeepsTheChannelLayoutOfAProgramConfigElement(t *testing.T) {
	testcluster.SetParentParallel(t)
	var layouts []fixture
	for _, layout := range []string{"quad", "2.1", "6.1"} { // The short audio needs a remux.
		layouts = append(layouts, fixture{
			name: layout + ".ts", commands: []string{picture + "-t 1 " + tone + h264 + "-c:a aac -aac_pns 0 -af aformat=channel_layouts=" + layout},
			warnings: []string{"unusual channel layout", "has no frames"},
		})
	}
	runFixtures(t, layouts, func(t *testing.T, e *environment, f *fixture, path string) {
		playlistURL := e.cluster.Gateways[0] + e.uploadPath(t, f, path).PlaybackPath
		require.Equal(t, hashStreams(t, path, "-map 0:a")[0].hashes, hashStreams(t, playlistURL, "-map 0:a")[0].hashes)
	})
}
