package player

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/media"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// fixture is one upload and what is expected of it.
type fixture struct {
	name string
	// commands are the ffmpeg arguments that create the file, run in an empty directory.
	commands []string
	// entry is the entry playlist of a packaged directory.
	entry string
	// warnings has one substring for each expected warning.
	warnings []string
	// streams is the -map argument list of the source's served streams. The default is all video and audio.
	streams string
	// isFFmpegOnly marks codecs and structures that Chromium does not decode.
	isFFmpegOnly bool
	// hasTrimmedFrames marks a source whose edit list hides frames that the playlist plays.
	hasTrimmedFrames bool
	// silenceSeconds is the padding of late or short audio, which must be AAC at 48 kHz.
	silenceSeconds float64
	// hasPackedAudio marks a source whose last stream is MP3 that is served without a container.
	hasPackedAudio bool
	// edit changes the bytes that ffmpeg has written.
	edit func(file []byte) []byte
	// hasUnservedPackets marks a source whose first or last packets are incomplete or undecodable.
	hasUnservedPackets bool
	// isRepeated marks a source that has its 10 s twice, with the same timestamps.
	isRepeated bool
	isShared   bool
	// hasLateVideo means that copies of the first picture precede the video.
	hasLateVideo bool
}

const (
	picture  = "-f lavfi -i testsrc2=size=160x90:rate=24:duration=10 "
	tone     = "-f lavfi -i sine=frequency=440:sample_rate=48000:duration=10 "
	highTone = "-f lavfi -i sine=frequency=880:sample_rate=48000:duration=10 "
	h264     = "-c:v libx264 -preset veryfast -pix_fmt yuv420p -g 48 "
	hevc     = "-c:v libx265 -preset ultrafast -x265-params log-level=error:keyint=48 "
	standard = picture + tone + h264 + "-c:a aac "
	twoAudio = picture + tone + highTone + "-map 0 -map 1 -map 2 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu " + h264 + "-c:a aac "
	vod      = "-f hls -hls_time 2 -hls_playlist_type vod "
)

var fixtures = []fixture{
	{name: "demo.mp4"},
	{name: "faststart.mp4", commands: []string{standard + "-movflags faststart"}},
	{name: "quicktime.mov", commands: []string{standard}},
	{name: "quicktime-96khz.mov", commands: []string{standard + "-ar 96000"}},
	{name: "negative-ctts.mp4", commands: []string{standard + "-movflags negative_cts_offsets"}},
	{name: "fragmented.mp4", commands: []string{standard + "-movflags frag_keyframe+empty_moov+default_base_moof"}},
	{name: "fragmented-implicit-base.mp4", commands: []string{standard + "-movflags frag_keyframe+empty_moov+omit_tfhd_offset"}},
	{name: "fragmented-after-samples.mp4", commands: []string{standard + "-movflags frag_keyframe"}},
	{name: "non-interleaved.mp4", commands: []string{standard + "-chunk_duration 20000000 -max_interleave_delta 0"}},
	{name: "late-audio.mp4", commands: []string{picture + "-itsoffset 6 -t 4 " + tone + h264 + "-c:a aac"}, silenceSeconds: 6.06},
	{name: "late-surround.mkv", commands: []string{picture + "-itsoffset 3 -t 7 " + tone + h264 + "-c:a aac -ac 6"}, silenceSeconds: 3.06},
	{name: "slightly-late-audio.mp4", commands: []string{picture + "-itsoffset 0.7 " + tone + h264 + "-c:a aac"}, silenceSeconds: 0.76},
	{name: "ten-frames-a-second.mkv", commands: []string{standard + "-r 10"}},
	{name: "slightly-short-audio.mp4", commands: []string{picture + "-t 7.5 " + tone + h264 + "-c:a aac"}, silenceSeconds: 2.42},
	{name: "slightly-short-video.mp4", commands: []string{"-t 7.5 " + standard}},
	{name: "slightly-short-video.ts", commands: []string{"-t 8.2 " + standard}},
	{name: "slides.mp4", commands: []string{standard + "-r 1 -g 5"}, silenceSeconds: 1.05},
	{name: "slow-slides.mp4", commands: []string{"-f lavfi -i testsrc2=size=64x36:rate=0.2:duration=40 " + longTone + h264 + "-g 2 -c:a aac"}},
	{name: "variable-rate.mp4", commands: []string{standard + `-vf select=lt(t\,3)+not(mod(n\,7)) -vsync vfr`}},
	{name: "trimmed.mp4", commands: []string{standard + "whole.mp4", "-ss 1 -i whole.mp4 -c copy"}, hasTrimmedFrames: true, warnings: []string{"lead-in of 1.0", "lead-in"}},
	{name: "rotated.mp4", commands: []string{standard + "whole.mp4", "-i whole.mp4 -c copy -metadata:s:v rotate=90"}},
	{name: "open-gop.mp4", commands: []string{standard + "-x264-params open-gop=1:b-adapt=0:keyint=50"}, warnings: []string{"open GOPs"}, isFFmpegOnly: true},
	{name: "two-audio.mp4", commands: []string{twoAudio}},
	{name: "two-audio.mov", commands: []string{strings.Replace(twoAudio, "deu", "ger", 1)}},
	{name: "aac-and-ac3.mp4", commands: []string{twoAudio + "-c:a:1 ac3"}, warnings: []string{"Dolby Digital"}},
	{name: "pcm-timecode.mov", commands: []string{picture + tone + h264 + "-c:a pcm_s16le -timecode 01:00:00:00"}, streams: "-map 0:v", warnings: []string{`"sowt") is stored but not served`, `"tmcd") is stored but not served`}},
	{name: "audio-only.m4a", commands: []string{tone + "-c:a aac"}},
	{name: "mp3.mp4", commands: []string{picture + tone + h264 + "-c:a libmp3lame"}, hasPackedAudio: true},
	{name: "flac.mp4", commands: []string{picture + tone + h264 + "-c:a flac -strict experimental"}},
	{name: "hevc-eac3.mp4", commands: []string{picture + tone + hevc + "-c:a eac3"}, warnings: []string{"HEVC", "Dolby Digital"}, isFFmpegOnly: true},

	{name: "two-audio.mkv", commands: []string{twoAudio}},
	{name: "tags-in-names.mkv", commands: []string{twoAudio + `-metadata:s:a:0 title={$a}#EXT-X-STREAM-INF:BANDWIDTH=1, -metadata:s:a:1 title=c\`}},
	{name: "aac-opus.mkv", commands: []string{twoAudio + "-c:a:1 libopus"}},
	{name: "flac-mp3.mkv", commands: []string{twoAudio + "-c:a:0 flac -c:a:1 libmp3lame"}, hasPackedAudio: true},
	{name: "hevc-dolby.mkv", commands: []string{picture + tone + highTone + "-map 0 -map 1 -map 2 " + hevc + "-c:a:0 ac3 -c:a:1 eac3"}, warnings: []string{"HEVC", "Dolby", "Dolby"}, isFFmpegOnly: true},
	{name: "live-vp9.webm", commands: []string{picture + tone + "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -g 48 -c:a libopus -live 1"}},
	{name: "av1-vorbis.webm", commands: []string{picture + tone + "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 48 -c:a libvorbis"}, streams: "-map 0:v", warnings: []string{"A_VORBIS"}},

	{name: "plain.ts", commands: []string{standard}},
	{name: "timestamp-wrap.ts", commands: []string{standard + "-output_ts_offset 95438"}},
	{name: "mp2.ts", commands: []string{picture + tone + h264 + "-ac 2"}, warnings: []string{"layer 2"}},
	{name: "mp3.ts", commands: []string{picture + tone + h264 + "-c:a libmp3lame"}},
	{name: "audio-only.ts", commands: []string{tone + "-c:a aac"}},
	{name: "hevc.ts", commands: []string{picture + tone + hevc + "-c:a aac"}, warnings: []string{"HEVC"}, isFFmpegOnly: true},

	{name: "aac.m2ts", commands: []string{standard}},
	{name: "mp3.m2ts", commands: []string{picture + tone + h264 + "-c:a libmp3lame"}},
	{name: "camcorder.m2ts", commands: []string{picture + tone + h264 + "-s 160x96 -flags +ildct -c:a ac3"}, warnings: []string{"Dolby"}, isFFmpegOnly: true},
	{name: "dvb.ts", commands: []string{picture + tone + h264 + "-c:a eac3 -mpegts_flags system_b"}, warnings: []string{"Dolby"}, isFFmpegOnly: true},
	{name: "long-program-map.ts", commands: []string{standard + "-map 0 " + strings.Repeat("-map 1 ", 16) + "-metadata:s:a language=eng -b:a 16k -t 5"}, streams: "-map 0:v -map 0:a:0", warnings: slices.Repeat([]string{"first audio stream"}, 15)},
	{name: "recording.ts", commands: []string{standard}, edit: cutBothEnds, hasUnservedPackets: true, warnings: []string{"first keyframe", "within a packet"}},
	{name: "recording.m2ts", commands: []string{standard}, edit: cutBothEnds, hasUnservedPackets: true, warnings: []string{"first keyframe", "within a packet"}},
	{name: "concatenated.ts", commands: []string{picture + h264}, edit: func(file []byte) []byte { return slices.Repeat(file, 2) }, isRepeated: true, warnings: []string{"timestamps jump"}},

	{name: "within-gop.mkv", commands: []string{standard + "whole.mp4", "-i whole.mp4 -ss 0.5 -c copy -copyinkf"}, hasUnservedPackets: true, warnings: []string{"first keyframe"}},
	{name: "cover-art.mka", commands: []string{tone + "-f lavfi -i testsrc2=rate=1:duration=1 -map 0 -map 1 -c:a aac -c:v mjpeg"}, streams: "-map 0:a", warnings: []string{"V_MJPEG"}},

	{name: "ladder", entry: "master.m3u8", commands: []string{
		picture + "-map 0 -map 0 -s:v:1 320x180 -b:v:0 100k -b:v:1 300k " + h264 + vod + "-hls_segment_type fmp4 -master_pl_name master.m3u8 -var_stream_map v:0\tv:1 v%v/media.m3u8",
	}},
	{name: "byte-range", entry: "master.m3u8", commands: []string{standard + vod + "-hls_segment_type fmp4 -hls_flags single_file -master_pl_name master.m3u8 media.m3u8"}},
	{name: "media-playlist-only", entry: "media.m3u8", commands: []string{standard + vod + "media.m3u8"}},

	{isShared: true, name: "bbb_prog_10s.mp4"},
	{isShared: true, name: "bear-640x360-trailing-moov.mp4"},
	{isShared: true, name: "sample_with_increasing_timestamps_320w_240h_fragmented.mp4"},
	{isShared: true, name: "long_1080p_lowbitrate.mp4", silenceSeconds: 2.77},
	{isShared: true, name: "bt601.mov"},
	{isShared: true, name: "sample_with_color_info.mp4", warnings: []string{"HEVC", "HDR (HLG)", "mebx", "mebx", "mebx"}, isFFmpegOnly: true},
	{isShared: true, name: "edit_list_positive_shift.mp4", warnings: []string{"has no pictures for 1.0 s"}, hasLateVideo: true},
	{isShared: true, name: "sample_12_5fps_720p_1s.mp4"},
	{isShared: true, name: "hdr10-av1.mp4", warnings: []string{"Shaka Player refuses"}},
	{isShared: true, name: "bear-640x360-aac_he-silent_right.mp4"},
	{isShared: true, name: "bear-640x360.ts"},
	{isShared: true, name: "bear-320x240-vp9-opus.webm"},
	{isShared: true, name: "sample_with_chapters.mkv", warnings: []string{"chapters", "profile above High"}},
	{isShared: true, name: "hls-multi-segment-mp4-with-custom-path", entry: "output.m3u8"},
}

func cutEnd(file []byte) []byte { return file[:len(file)-20_001] }

func cutBothEnds(file []byte) []byte { return cutEnd(file[20_001:]) }

// runFFmpeg splits arguments at spaces. A tab stands for a space inside one argument.
func runFFmpeg(t *testing.T, directory, arguments string, lastArguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), testcluster.RequireProgram(t, "ffmpeg"), "-nostdin", "-cpucount", "1", "-loglevel", "error")
	for argument := range strings.SplitSeq(strings.TrimSpace(arguments), " ") {
		command.Args = append(command.Args, strings.ReplaceAll(argument, "\t", " "))
	}
	var diagnostics strings.Builder
	command.Args, command.Dir, command.Stderr = append(command.Args, lastArguments...), directory, &diagnostics
	output, err := command.Output()
	require.NoError(t, err, "%s: %s", command, &diagnostics)
	return string(output)
}

// create returns the path of the fixture's file or directory.
func (f *fixture) create(t *testing.T) string {
	t.Helper()
	if f.isShared {
		path := filepath.Join(testcluster.GetModuleDirectory(), "..", "shared", "media", f.name)
		if _, err := os.Stat(path); err != nil {
			t.Skipf("the optional sample is missing: %v", err)
		}
		return path
	}
	directory := t.TempDir()
	if f.entry != "" {
		runFFmpeg(t, directory, f.commands[0])
		if f.name == "ladder" {
			addSubtitles(t, directory)
		}
		return directory
	}
	path := filepath.Join(directory, f.name)
	if len(f.commands) == 0 {
		require.NoError(t, os.WriteFile(path, media.GenerateDemo(), 0o600))
		return path
	}
	last := len(f.commands) - 1
	for _, arguments := range f.commands[:last] {
		runFFmpeg(t, directory, arguments)
	}
	runFFmpeg(t, directory, f.commands[last], path)
	if f.edit != nil {
		require.NoError(t, os.WriteFile(path, f.edit(readSource(t, f, path)), 0o600))
	}
	return path
}

const subtitleText = "Eight of twelve"

func addSubtitles(t *testing.T, directory string) {
	t.Helper()
	multivariant, err := os.ReadFile(filepath.Join(directory, "master.m3u8"))
	require.NoError(t, err)
	const rendition = `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="text",NAME="English",LANGUAGE="en",URI="english%20text.m3u8"` + "\n"
	for name, content := range map[string]string{
		"master.m3u8":       strings.ReplaceAll(string(multivariant), "#EXT-X-STREAM-INF:", `#EXT-X-STREAM-INF:SUBTITLES="text",`) + rendition,
		"english text.m3u8": "#EXTM3U\n#EXT-X-TARGETDURATION:10\n#EXTINF:10,\nenglish.vtt\n#EXT-X-ENDLIST\n",
		"english.vtt":       "WEBVTT\n\n00:00.000 --> 00:10.000\n" + subtitleText + "\n",
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
}
