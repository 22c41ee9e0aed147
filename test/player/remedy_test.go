package player

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

const (
	surround = picture + tone + h264 + "-ac 6 "
	hdrTags  = "-pix_fmt yuv420p10le -color_primaries bt2020 -colorspace bt2020nc -color_trc "
	vp8      = picture + tone + "-c:v libvpx -deadline realtime -c:a libvorbis "
)

// impairedFixtures are refused or get warnings. The first of warnings selects the message whose command is run.
var impairedFixtures = []fixture{
	{name: "mpeg4.avi", commands: []string{picture + tone}, warnings: []string{"unsupported media: the file is AVI"}},
	{name: "prores.mov", commands: []string{picture + "-c:v prores"}, warnings: []string{"unsupported media"}},
	{name: "mpeg2.ts", commands: []string{picture + tone + "-c:a ac3 -ac 6"}, warnings: []string{"unsupported media"}},
	{name: "odd-size.gif", commands: []string{picture + "-s 161x91"}, warnings: []string{"unsupported media"}},
	{name: "cover-art.mp3", commands: []string{tone + "-f lavfi -i testsrc2=rate=1:duration=1 -map 0 -map 1 -c:v mjpeg"}, warnings: []string{"unsupported media"}},
	{name: "vp8.webm", commands: []string{vp8}, warnings: []string{"unsupported media"}},
	{name: "pcm.mov", commands: []string{tone + "-c:a pcm_s16le"}, warnings: []string{"unsupported media"}},
	{name: "two-programs.ts", commands: []string{twoAudio + "-program st=0:st=1 -program st=2"}, warnings: []string{"has 2 programs"}},
	{name: "unfinished.mp4", commands: []string{standard + "-movflags frag_keyframe+empty_moov"}, edit: cutEnd, warnings: []string{"invalid media"}},
	{name: "unfinished-pcm.mov", commands: []string{standard + "-c:a pcm_s16le -movflags faststart"}, edit: cutEnd, warnings: []string{"invalid media"}},
	{name: "unfinished-flac.mkv", commands: []string{standard + "-c:a flac -live 1"}, edit: cutEnd, warnings: []string{"invalid media"}},
	{name: "unfinished-vp8.webm", commands: []string{vp8}, edit: cutEnd, warnings: []string{"invalid media"}},
	{name: "too-long.mkv", commands: []string{"-f lavfi -i color=size=16x16:rate=1/10:duration=172900 -preset ultrafast -g 1"}, isFFmpegOnly: true, warnings: []string{"exceeds a limit"}},

	{name: "ac3-surround.mkv", commands: []string{surround + "-c:a ac3"}, warnings: []string{"Dolby Digital"}},
	{name: "late-program-config.mkv", commands: []string{lateAudio + "-c:a aac -af aformat=channel_layouts=quad"}, warnings: []string{"has no frames for 6."}},
	{name: "dts.mkv", commands: []string{surround + "-c:a dca -strict experimental"}, warnings: []string{"not served"}},
	{name: "program-config.mp4", commands: []string{standard + "-af aformat=channel_layouts=5.1(side)"}, warnings: []string{"unusual channel layout"}},
	{name: "program-config.ts", commands: []string{standard + "-af aformat=channel_layouts=quad"}, warnings: []string{"unusual channel layout"}},
	{name: "aac-main.mkv", commands: []string{standard + "-profile:a aac_main"}, warnings: []string{"AAC profile"}},
	{name: "mp2.mp4", commands: []string{standard + "-c:a mp2 -ac 2"}, warnings: []string{"layer 2"}},
	{name: "hevc.mp4", commands: []string{picture + hevc}, warnings: []string{"HEVC"}},
	{name: "hdr-hevc.ts", commands: []string{picture + hevc + hdrTags + "smpte2084"}, warnings: []string{"hardware decoder"}},
	{name: "hlg.webm", commands: []string{picture + "-t 3 -c:v libvpx-vp9 -deadline realtime -cpu-used 8 " + hdrTags + "arib-std-b67"}, warnings: []string{"HDR (HLG)"}},
	{name: "444.mp4", commands: []string{standard + "-pix_fmt yuv444p"}, warnings: []string{"above High"}},
	{name: "open-gop.ts", commands: []string{standard + "-x264-params open-gop=1:b-adapt=0:keyint=50"}, warnings: []string{"open GOPs"}},
	{name: "rare-keyframes.mp4", commands: []string{longPicture + h264 + "-r 2"}, warnings: []string{"s apart"}},
	{name: "trimmed.mp4", commands: []string{standard + "whole.mp4", "-ss 1 -i whole.mp4 -c copy"}, warnings: []string{"lead-in"}},
	{name: "early-audio.mkv", commands: []string{ // The video has no IDR picture to repeat.
		picture + h264 + "-x264-params open-gop=1:b-adapt=0:keyint=50 whole.mkv", "-i whole.mkv " + tone + "-ss 1 -c:v copy -c:a aac",
	}, warnings: []string{"has no pictures"}},
	{name: "misordered-groups.ts", commands: []string{standard}, edit: delayFirstFrameGroup, warnings: []string{"frames without a timestamp"}},
}

// delayFirstFrameGroup is groupVideoFrames with a first presentation time that contradicts the picture order counts.
func delayFirstFrameGroup(file []byte) []byte {
	file[bytes.Index(file, []byte("\x00\x00\x01\xe0"))+11] += 8 // 1.46 s
	return groupVideoFrames(file)
}

// The output of each recommended command must be accepted without a warning, and play.
func TestRecommendedCommandsWork(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, impairedFixtures, func(t *testing.T, e *environment, f *fixture, path string) {
		hasSound := slices.ContainsFunc(hashStreams(t, path, "-c copy"), func(stream *hashedStream) bool { return !stream.isVideo })
		runRecommendedCommand(t, e, f, path, path)
		outputs, err := filepath.Glob(filepath.Join(filepath.Dir(path), "OUTPUT*"))
		require.NoError(t, err)
		require.NotEmpty(t, outputs)
		video := e.upload(t, &fixture{name: "fixed-" + f.name}, outputs[0])
		require.Equal(t, hasSound, video.hasSound)
		if !f.isFFmpegOnly {
			e.playInAllPlayers(t, video)
		}
	})
}

func TestRecommendedPackagingCommandWorks(t *testing.T) {
	testcluster.SetParentParallel(t)
	runFixtures(t, []fixture{{name: "film.ts", commands: []string{standard}}}, func(t *testing.T, e *environment, _ *fixture, path string) {
		live := &fixture{name: "package", entry: "media.m3u8", commands: []string{standard + "-hls_flags omit_endlist media.m3u8"}, warnings: []string{"EXT-X-ENDLIST"}}
		directory := filepath.Join(filepath.Dir(path), "DIRECTORY")
		require.NoError(t, os.Mkdir(directory, 0o700))
		runRecommendedCommand(t, e, live, live.create(t), path)
		video := e.upload(t, &fixture{name: "package", entry: "master.m3u8"}, directory)
		e.playInAllPlayers(t, video)
	})
}

// runRecommendedCommand uploads f, and runs the command in the expected message on inputPath, in its directory.
func runRecommendedCommand(t *testing.T, e *environment, f *fixture, path, inputPath string) {
	t.Helper()
	source := readSource(t, f, path)
	var messages []string
	if record, err := e.store.Upload(t.Context(), f.name, bytes.NewReader(source), int64(len(source)), client.UploadOptions{}); err != nil {
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		messages = []string{problem.Detail}
	} else {
		messages = record.Warnings
	}
	index := slices.IndexFunc(messages, func(message string) bool { return strings.Contains(message, f.warnings[0]) })
	require.GreaterOrEqual(t, index, 0, "no message contains %q: %q", f.warnings[0], messages)
	_, arguments, found := strings.Cut(messages[index], "with: ffmpeg ")
	require.True(t, found, messages[index])
	command := exec.CommandContext(t.Context(), "sh", "-c", "ffmpeg -loglevel error "+strings.Replace(arguments, "INPUT", filepath.Base(inputPath), 1))
	command.Dir = filepath.Dir(inputPath)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
}
