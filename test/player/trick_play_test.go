package player

import (
	"fmt"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/testutil/testbrowser"
)

var iFramePlaylistPattern = regexp.MustCompile(`(?m)^#EXT-X-I-FRAME-STREAM-INF:.*,URI="(.*)"$`)

// checkIFramePlaylist requires that ffmpeg decodes one frame for each segment, which the ordinary playlist has at the same time.
func (e *environment) checkIFramePlaylist(t *testing.T, f *fixture, video *uploadedVideo) {
	multivariant, _ := e.fetchPath(t, video.PlaybackPath)
	match := iFramePlaylistPattern.FindStringSubmatch(multivariant)
	isExpected := f.entry == "" && video.hasPicture && strings.Contains(multivariant, "#EXT-X-INDEPENDENT-SEGMENTS")
	require.Equal(t, isExpected, match != nil, multivariant)
	if match == nil {
		return
	}
	playlistPath := path.Join(path.Dir(video.PlaybackPath), match[1])
	playlist, _ := e.fetchPath(t, playlistPath)
	const options = "-map 0:v:0 -vsync passthrough -enc_time_base 1:90000"
	pictures := hashStreams(t, e.cluster.Gateways[0]+playlistPath, options)[0]
	frames := hashStreams(t, e.cluster.Gateways[0]+strings.Replace(playlistPath, "keyframe-", "", 1), options)[0]
	require.Len(t, pictures.hashes, strings.Count(playlist, "#EXTINF"))
	for index, seconds := range pictures.seconds {
		frameIndex := slices.Index(frames.seconds, seconds)
		require.GreaterOrEqual(t, frameIndex, 0, "no frame has the time of picture %d, %g s", index, seconds)
		require.Equal(t, frames.hashes[frameIndex], pictures.hashes[index], "picture %d", index)
	}
}

// testFastForward plays through nginx.
func (e *environment) testFastForward(t *testing.T) {
	const sources = "-f lavfi -i testsrc2=size=160x90:rate=12:duration=120 -f lavfi -i sine=sample_rate=16000:duration=120 "
	proxy, p, directory := e.cluster.StartProxy(t), e.openPage(t), t.TempDir()
	runFFmpeg(t, directory, sources+h264+"-sc_threshold 0 -c:a aac file.mp4 -an -s 320x180 "+h264+"-sc_threshold 0 high.mp4")
	file := e.uploadPath(t, &fixture{name: "forward-file"}, path.Join(directory, "file.mp4"))
	title := e.uploadPath(t, &fixture{name: "forward-title", entry: "."}, directory)
	require.Len(t, hashStreams(t, proxy+file.DASHPath, "-c copy -map 0"), 2, "ffmpeg is offered no trick-mode set")
	for _, record := range []*api.Video{file, title} {
		checksums := runFFmpeg(t, "", "-user_agent archiver/1.0 -i", proxy+record.DASHPath, "-map", "0", "-c", "copy", "-f", "framecrc", "-")
		require.InDelta(t, 120*12, strings.Count(checksums, "\n0,"), 2, "frames that ffmpeg copies beside the trick-mode set")
		for _, playbackPath := range []string{record.PlaybackPath, record.DASHPath} {
			p.fastForward(proxy + playbackPath)
			shownSeconds := testbrowser.Evaluate[[]float64](p.Browser, `shown.filter(seconds => seconds > 20)`)
			for _, seconds := range shownSeconds {
				require.InDelta(t, 0, math.Remainder(seconds, 4), 0.3, "%s: the frame at %g s is no keyframe", playbackPath, seconds)
			}
			require.Contains(t, testbrowser.Evaluate[[]string](p.Browser, `names`), fmt.Sprintf("keyframe-%.0f.m4s", shownSeconds[0]/4))
			p.run(`player.cancelTrickPlay(), video.currentTime += 0, shown.length = 0`) // The seek drops the decoded pictures.
			p.waitUntil(`video.playbackRate === 1 && shown.some(seconds => seconds % 4 > 0.5 && seconds % 4 < 3.5)`)
			p.run(`video.currentTime = 100, player.trickPlay(16)`)
			p.waitUntil(`video.ended`)
		}
	}
	runFFmpeg(t, directory, "-i file.mp4 -c copy muxed.ts")
	muxed := e.uploadPath(t, &fixture{name: "forward-muxed"}, path.Join(directory, "muxed.ts"))
	require.Empty(t, muxed.DASHPath, "it is served as MPEG-TS")
	p.fastForward(proxy + muxed.PlaybackPath)
}

// fastForward plays 40 s at 16 times the speed in Shaka Player. It lists the requested files in names, and the frames' times in shown.
func (p *page) fastForward(url string) {
	p.t.Helper()
	p.load(shaka, url, 0)
	p.waitUntil(`video.currentTime > 0.1`)
	p.run(`window.names = [], player.getNetworkingEngine().registerRequestFilter((_, request) => { names.push(request.uris[0].split("/").at(-1)) })`)
	p.run(`window.shown = [], (window.recordFrame = () => video.requestVideoFrameCallback((_, frame) => { shown.push(frame.mediaTime), recordFrame() }))()`)
	// The default goal of 10 s may have fewer pictures than a decoder holds back.
	p.run(`player.trickPlay(16), player.configure("streaming.bufferingGoal", 40)`)
	p.waitUntil(`video.currentTime > 40 && shown.some(seconds => seconds > 20)`)
}
