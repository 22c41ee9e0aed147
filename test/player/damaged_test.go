package player

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testbrowser"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const videoPID, audioPID = 0x100, 0x101

// nativePlayer is Chromium's own HLS player, on the page of hls.js.
var nativePlayer = player{name: hlsJS.name, load: `(url) => video.src = url`}

func TestDamagedAndJoinedMediaPlay(t *testing.T) {
	testcluster.SetParentParallel(t)
	e := startEnvironment(t)
	for name, test := range map[string]func(*testing.T){
		"LostVideoPacket": func(t *testing.T) { e.testLostPacket(t, videoPID, false) }, "LostAudioPacket": func(t *testing.T) { e.testLostPacket(t, audioPID, false) },
		"FlaggedVideoPacket": func(t *testing.T) { e.testLostPacket(t, videoPID, true) },
		"AudioJump":          e.testJoinWithOnlyAnAudioJump, "PictureGap": e.testJoinWithAPictureGap, "Gap": e.testGapWithoutAFile, "LastPicture": e.testStartInTheLastPicture,
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); test(t) })
	}
}

// uploadUnchecked is upload for a source that ffmpeg does not read without errors.
func (e *environment) uploadUnchecked(t *testing.T, f *fixture, path string) *uploadedVideo {
	record := e.uploadPath(t, f, path)
	return e.describeVideo(record, record.PlaybackPath)
}

func (e *environment) testLostPacket(t *testing.T, pid int, hasErrorFlag bool) {
	f := &fixture{name: fmt.Sprintf("lost-%d-%t.ts", pid, hasErrorFlag), commands: []string{standard}, warnings: []string{"damaged frames are omitted"}, edit: func(file []byte) []byte {
		offset := len(file) / 188 / 3 * 188
		// The packet neither starts nor ends its PES packet.
		for int(file[offset+1])<<8|int(file[offset+2]) != pid || file[offset+3]&0x20 != 0 {
			offset += 188
		}
		if hasErrorFlag {
			file[offset+1] |= 0x80
			return file
		}
		return slices.Delete(file, offset, offset+188)
	}}
	video := e.uploadUnchecked(t, f, f.create(t))
	runFFmpeg(t, "", "-xerror -err_detect explode -i", video.playlistURL, "-f", "null", "-")
	p := e.openPage(t)
	for _, selected := range players {
		p.playContinuously(selected, video, 0)
	}
}

// createFirstRecording returns a black picture with a tone.
func createFirstRecording(t *testing.T, seconds int) []byte {
	f := &fixture{name: "first.ts", commands: []string{fmt.Sprint("-f lavfi -i color=size=160x90:rate=24 ", tone, h264, "-c:a aac -t ", seconds)}}
	return readSource(t, f, f.create(t))
}

// The second recording's video continues the timestamps of the first, and is multiplexed before its audio, which restarts.
func (e *environment) testJoinWithOnlyAnAudioJump(t *testing.T) {
	const delaySeconds = 2.5
	f := &fixture{name: "audio-jump.ts", warnings: []string{"timestamps jump"},
		commands: []string{fmt.Sprint("-itsoffset ", delaySeconds, " -t 3 ", picture, "-t 5.5 ", tone, h264, "-vsync passthrough -c:a aac")},
		edit: func(file []byte) []byte {
			var pictures, others []byte
			for packet := range slices.Chunk(file, 188) {
				if int(packet[1]&0x1f)<<8|int(packet[2]) == audioPID || len(pictures) > len(file)/4 {
					others = append(others, packet...)
				} else {
					pictures = append(pictures, packet...)
				}
			}
			return slices.Concat(createFirstRecording(t, 2), pictures, others)
		}}
	video := e.uploadUnchecked(t, f, f.create(t))
	pictures := hashStreams(t, video.playlistURL, "-map 0:v -c copy")[0].seconds
	require.InDelta(t, 2+delaySeconds, pictures[2*24]-pictures[0], 0.15, "the second recording's first picture")
	e.openPage(t).playContinuously(hlsJS, video, 0)
}

func (e *environment) testJoinWithAPictureGap(t *testing.T) {
	f := &fixture{name: "picture-gap.ts", warnings: []string{"timestamps jump"},
		commands: []string{"-itsoffset 0.7 -t 3 " + picture + "-t 3.7 " + tone + h264 + "-vsync passthrough -c:a aac"},
		edit:     func(file []byte) []byte { return append(createFirstRecording(t, 6), file...) }}
	video := e.uploadUnchecked(t, f, f.create(t))
	e.openPage(t).playContinuously(nativePlayer, video, 0)
}

func (e *environment) testGapWithoutAFile(t *testing.T) {
	f := &fixture{name: "gap", entry: "a.m3u8", commands: []string{standard + vod + "-hls_time 2 -hls_segment_type fmp4 a.m3u8"}}
	directory := f.create(t)
	playlist, err := os.ReadFile(filepath.Join(directory, f.entry))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, f.entry), bytes.Replace(playlist, []byte("a1.m4s"), []byte("#EXT-X-GAP\na1.m4s"), 1), 0o600))
	require.NoError(t, os.Remove(filepath.Join(directory, "a1.m4s")))
	video, p := e.uploadUnchecked(t, f, directory), e.openPage(t)
	require.Empty(t, video.DASHPath, "an MPD cannot express the gap")
	gapTolerant := hlsJS
	gapTolerant.load = strings.Replace(hlsJS.load, "/Stalled|", "/fragGap|Stalled|", 1)
	p.load(gapTolerant, video.playlistURL, 0)
	p.waitUntil(`video.played.length`)
	p.run(`video.playbackRate = 4`)
	p.waitForEnd(video)
	require.False(t, testbrowser.Evaluate[bool](p.Browser, `bufferedURLs.some(url => url.endsWith("a1.m4s"))`))
}

// hls.js stalls at such a startPosition with any origin. This is what docs/media.md recommends instead.
func (e *environment) testStartInTheLastPicture(t *testing.T) {
	f := &fixture{name: "last-picture.mp4", commands: []string{"-t 7.5 " + picture + tone + h264 + "-c:a aac"}}
	video, p := e.upload(t, f, f.create(t)), e.openPage(t)
	seeking := hlsJS
	seeking.load = strings.Replace(hlsJS.load, "hls.attachMedia", "hls.once(Hls.Events.AUDIO_TRACK_SWITCHED, () => video.currentTime = 9), hls.attachMedia", 1)
	p.load(seeking, video.playlistURL, 0)
	p.waitForEnd(video)
	require.Less(t, testbrowser.Evaluate[float64](p.Browser, playedSecondsExpression), 3.0)
}
