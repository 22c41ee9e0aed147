package player

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	longPicture = "-f lavfi -i testsrc2=size=64x36:rate=12:duration=40 "
	longTone    = "-f lavfi -i sine=sample_rate=48000:duration=40 "
	shortAudio  = longPicture + "-t 3 " + tone + h264
	shortVideo  = "-t 3 " + picture + longTone + h264 + "-c:a aac "
	lateAudio   = picture + "-itsoffset 6 -t 4 " + tone + h264
	lateVideo   = "-itsoffset 5 -t 5 " + picture + tone + h264 + "-vsync passthrough -c:a aac "
	pausedVideo = longPicture + longTone + h264 + `-vf select=not(between(t\,5\,25)) -vsync passthrough -c:a aac `
	audioGaps   = picture + tone + h264 + `-af aselect=not(between(t\,1\,1.3)+between(t\,3.5\,8.3)) -pes_payload_size 0 `
)

// irregularFixtures cannot be played as they are.
var irregularFixtures = []fixture{
	{name: "short-audio.mp4", commands: []string{shortAudio + "-c:a aac"}},
	{name: "short-opus.mkv", commands: []string{shortAudio + "-c:a libopus -ac 6"}},
	// The upload of these 20 MB has stored several segments when it finds the end of the audio.
	{name: "short-audio.ts", commands: []string{longPicture + "-t 20 " + longTone + h264 + "-c:a aac -ar 44100 -muxrate 4M"}},
	{name: "short-video.mp4", commands: []string{shortVideo}, warnings: []string{"nearest keyframe is shown"}},
	{name: "short-video.m2ts", commands: []string{shortVideo}, warnings: []string{"nearest keyframe is shown"}},
	{name: "slightly-short-audio.mp4", commands: []string{picture + "-t 7.5 " + tone + h264 + "-c:a aac"}},
	{name: "slightly-late-video.mkv", commands: []string{"-itsoffset 1.4 -t 8.6 " + standard + "-vsync passthrough"}, warnings: []string{"nearest keyframe is shown"}},
	{name: "grouped-frames.ts", commands: []string{standard + "-bf 0"}, edit: groupVideoFrames},
	{name: "grouped-b-frames.ts", commands: []string{standard}, edit: groupVideoFrames},
	{name: "late-audio.ts", commands: []string{lateAudio + "-c:a aac"}},
	{name: "late-mp3.ts", commands: []string{lateAudio + "-c:a libmp3lame"}},
	{name: "late-eac3.ts", commands: []string{lateAudio + "-c:a eac3"}, warnings: []string{"Dolby Digital"}, isFFmpegOnly: true},
	{name: "late-ac3.mkv", commands: []string{lateAudio + "-c:a ac3 -ac 6"}, warnings: []string{"Dolby Digital"}, isFFmpegOnly: true},
	{name: "late-flac.mkv", commands: []string{lateAudio + "-c:a flac"}},
	{name: "late-video.mkv", commands: []string{lateVideo}, warnings: []string{"nearest keyframe is shown"}},
	{name: "late-video.ts", commands: []string{lateVideo}, warnings: []string{"nearest keyframe is shown"}},
	{name: "gaps.mp4", commands: []string{audioGaps + "-c:a aac"}},
	{name: "gaps-mp3.mp4", commands: []string{audioGaps + "-c:a libmp3lame -ar 22050"}},
	{name: "gaps-opus.mkv", commands: []string{audioGaps + "-c:a libopus -frame_duration 60"}},
	{name: "gaps.ts", commands: []string{audioGaps + "-c:a aac"}},
	{name: "overlaps.mkv", commands: []string{standard + `-af volume=0:enable=between(t\,7\,8),asetpts=PTS*0.96`}},
	{name: "paused-video.mkv", commands: []string{pausedVideo}, warnings: []string{"s apart"}},
	{name: "paused-video.mp4", commands: []string{pausedVideo}, warnings: []string{"s apart"}},
	{name: "paused-video.ts", commands: []string{pausedVideo}, warnings: []string{"s apart"}},
	{name: "concatenated.ts", commands: []string{standard + `-af volume=0:enable=between(t\,2\,3)`}, edit: func(file []byte) []byte { return slices.Repeat(file, 2) }, warnings: []string{"timestamps jump"}},
	{name: "mono-mp3.mp4", commands: []string{picture + tone + h264 + "-c:a libmp3lame"}},
	{name: "parameter-sets-once.ts", commands: []string{standard}, edit: keepFirstParameterSets},
	{name: "short-colr.mp4", commands: []string{standard + "-color_primaries bt709 -color_trc bt709 -colorspace bt709 -movflags write_colr"}, edit: shortenColorBox},
	{name: "unknown-size-cues.mkv", commands: []string{standard}, edit: func(file []byte) []byte {
		sizeOffset := bytes.LastIndex(file, []byte("\x1c\x53\xbb\x6b")) + 4
		if file[sizeOffset] < 0x80 {
			file[sizeOffset], sizeOffset = 0x7f, sizeOffset+1
		}
		file[sizeOffset] = 0xff
		return file
	}},
}

// keepFirstParameterSets turns every later SPS and PPS of an H.264 byte stream into filler data.
func keepFirstParameterSets(file []byte) []byte {
	for _, header := range []string{"\x00\x00\x00\x01\x67", "\x00\x00\x00\x01\x68"} {
		rest := file[bytes.Index(file, []byte(header))+len(header):]
		copy(rest, bytes.ReplaceAll(rest, []byte(header), []byte("\x00\x00\x00\x01\x0c")))
	}
	return file
}

// groupVideoFrames puts 12 frames in each video PES packet, by replacing the other PES headers with filler data.
func groupVideoFrames(file []byte) []byte {
	frameCount := 0
	for packet := range slices.Chunk(file, 188) {
		if offset := bytes.Index(packet, []byte("\x00\x00\x01\xe0")); offset >= 0 && packet[1] == 0x41 {
			if frameCount++; frameCount%12 != 1 {
				packet[1] = 0x01
				copy(packet[offset:], "\x00\x00\x01\x0c"+strings.Repeat("\xff", 4+int(packet[offset+8]))+"\x80")
			}
		}
	}
	return file
}

// shortenColorBox moves the last byte of the colr box into the box after it.
func shortenColorBox(file []byte) []byte {
	box := file[bytes.LastIndex(file, []byte("colrnclx"))-4:]
	nextSize := binary.BigEndian.Uint32(box[19:])
	copy(box[18:], box[19:][:nextSize])
	box[3], box[18+3] = 18, byte(nextSize+1)
	return file
}

func TestIrregularFilesPlayToTheEndInSync(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, irregularFixtures, checkContinuousPlayback)
}

func checkContinuousPlayback(t *testing.T, e *environment, f *fixture, path string) {
	video := e.upload(t, f, path)
	// Like a browser, the second decode ignores the timestamps.
	expected, actual := listSoundChanges(t, path, "-af aresample=async=1:min_hard_comp=0.02:first_pts=0"), listSoundChanges(t, video.playlistURL, "-xerror -af asetpts=N/SR/TB")
	require.NotEmpty(t, expected)
	require.Len(t, actual, len(expected), "expected changes at %v", expected)
	require.InDeltaSlice(t, expected, actual, 0.15)
	if f.isFFmpegOnly {
		return
	}
	p := e.openPage(t)
	for _, selected := range players {
		p.playContinuously(selected, video, 0)
		p.playContinuously(selected, video, video.DurationSeconds-1.5)
	}
}

// listSoundChanges returns the seconds at which the decoded audio becomes audible or silent for at least 0.2 s.
func listSoundChanges(t *testing.T, input, options string) (seconds []float64) {
	t.Helper()
	const sampleRate = 8000
	samples := runFFmpeg(t, "", "-i", slices.Concat([]string{input}, strings.Fields(options+" -map 0:a -ac 1 -ar 8000 -f s8 - -map 0:v? -f null -"))...)
	for index, sample := range []byte(samples) {
		switch time := float64(index) / sampleRate; {
		case int8(sample) < 3:
		case len(seconds) == 0 || time-seconds[len(seconds)-1] >= 0.2:
			seconds = append(seconds, time, time)
		default:
			seconds[len(seconds)-1] = time
		}
	}
	return seconds
}
