package discovery

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const dashHeader = "\x00\x00\x00\x14ftypmp41\x00\x00\x00\x00dash"

// formatTransportStream returns three packets, the first of which has a presentation time.
func formatTransportStream(seconds int) string {
	ticks := seconds * 90_000
	pes := "\x00\x00\x01\xe0\x00\x00\x80\x80\x05" + string([]byte{0x21, byte(ticks >> 22), byte(ticks>>14) | 1, byte(ticks >> 7), byte(ticks<<1) | 1})
	var stream string
	for _, start := range []string{"\x47\x41\x00\x10" + pes, "\x47\x01\x00\x11", "\x47\x01\x00\x12"} {
		stream += start + strings.Repeat("\xff", 188-len(start))
	}
	return stream
}

// listAcceptedNames returns the titles that an import would store from files of this age.
func listAcceptedNames(t *testing.T, source memorySource, age time.Duration, options Options) (names []string) {
	titles, _ := collectWalk(timedSource{memorySource: source, start: time.Now().Add(-age)}, options)
	for _, title := range titles {
		if title.Err != nil {
			continue
		} else if title.CheckComplete != nil && title.CheckComplete(t.Context()) != nil {
			require.ErrorIs(t, title.CheckComplete(t.Context()), ErrMayBeIncomplete)
			continue
		}
		names = append(names, title.Name)
	}
	return names
}

func TestNoPartOfAPackageInProgressIsATitle(t *testing.T) {
	first, second := formatTransportStream(1), formatTransportStream(5)
	removeEndList := func(text string) string { return strings.TrimSuffix(text, "#EXT-X-ENDLIST\n") }
	// Each list has the names and contents of a writer's requests.
	for writer, writes := range map[string][]string{
		"ffmpeg, one rendition": {"film0.ts", first, "film1.ts", second, "film.m3u8", formatMedia("film0.ts", "film1.ts")},
		"ffmpeg, vod": {
			"stream_0_000.ts", first, "stream_1_000.ts", first, "stream_0_001.ts", second, "stream_1_001.ts", second,
			"stream_0.m3u8", formatMedia("stream_0_000.ts", "stream_0_001.ts"), "stream_1.m3u8", formatMedia("stream_1_000.ts", "stream_1_001.ts"),
			"master.m3u8", formatMultivariant("stream_0.m3u8", "stream_1.m3u8"),
		},
		"ffmpeg, no playlist type": {
			"v.m3u8", removeEndList(formatMedia("v0.ts")), "v0.ts", first, "master.m3u8", formatMultivariant("v.m3u8"),
			"v1.ts", second, "v.m3u8", removeEndList(formatMedia("v0.ts", "v1.ts")), "v.m3u8", formatMedia("v0.ts", "v1.ts"),
		},
		"Shaka Packager, single files": {"audio_en.mp4", dashHeader, "h264_720p.mp4", dashHeader, "film_1080p.mp4", dashHeader, "manifest.mpd", formatMPD("h264_720p.mp4")},
		"Shaka Packager, transport streams": {
			"360p/1.ts", first, "360p/2.ts", second, "360p/main.m3u8", formatMedia("1.ts", "2.ts"), "master.m3u8", formatMultivariant("360p/main.m3u8"),
		},
		"ffmpeg, fragmented MP4": {"init_0.mp4", mp4Header, "0.m4s", "x", "index.m3u8", formatMedia("0.m4s")},
		"aws s3 sync": {
			"audio.m3u8", formatMedia("audio/0.ts"), "audio/0.ts", first, "master.m3u8", formatMultivariant("video.m3u8", "audio.m3u8"),
			"video.m3u8", formatMedia("video/0.ts"), "video/0.ts", first,
		},
		"aws s3 sync, a directory for each rendition": {
			"1080p/index.m3u8", formatMedia("seg_00001.ts"), "1080p/seg_00001.ts", first, "audio_en/index.m3u8", formatMedia("0.ts"), "audio_en/0.ts", first,
			"master.m3u8", formatMultivariant("1080p/index.m3u8", "audio_en/index.m3u8"),
		},
		"aws s3 sync, suffixes": {
			"a_360p.m3u8", formatMedia("a_360p_00001.ts"), "a_720p.m3u8", formatMedia("a_720p_00001.ts"), "a_audio.m3u8", formatMedia("a_audio_00001.ts"),
			"a_audio_00001.ts", first, "a_360p_00001.ts", first, "a_720p_00001.ts", first, "master.m3u8", formatMultivariant("a_360p.m3u8", "a_720p.m3u8", "a_audio.m3u8"),
		},
	} {
		source := memorySource{}
		for ; len(writes) > 0; writes = writes[2:] {
			require.Empty(t, listAcceptedNames(t, source, time.Hour, Options{}), "%s: %v", writer, slices.Collect(maps.Keys(source)))
			source["episode/"+writes[0]] = writes[1]
		}
		require.Equal(t, []string{"episode/"}, listAcceptedNames(t, source, time.Hour, Options{}), writer)
	}
}

func TestOrdinaryTitlesAreComplete(t *testing.T) {
	source := memorySource{
		"ep1.ts": formatTransportStream(1), "ep2.ts": formatTransportStream(1), "rec1.ts": formatTransportStream(100), "rec2.ts": formatTransportStream(3700),
		"show/s01e01.ts": formatTransportStream(1), "1984.ts": formatTransportStream(1), "a/video.mp4": mp4Header, "a/720p.mp4": mp4Header, "song.m4a": dashHeader,
	}
	for _, name := range strings.Fields("b/index c/video d/film_1080p video1/index 7/index rocky_720p/index f/audiobook hd/film g/hls/master h/audio-engineering i/sky-high") {
		source[name+".m3u8"], source[name+"0.ts"] = formatMedia(name[strings.LastIndex(name, "/")+1:]+"0.ts"), formatTransportStream(1)
	}
	require.Len(t, listAcceptedNames(t, source, time.Hour, Options{}), 20)

	source = memorySource{"news/20-00.ts": "x", "cam/clip001.ts": "x"}
	for _, directory := range strings.Fields("intro/720p/ lessons/0/ episode/audio/") {
		source[directory+"index.m3u8"], source[directory+"0.ts"] = formatMedia("0.ts"), "x"
	}
	require.Empty(t, listAcceptedNames(t, source, time.Hour, Options{}))
	require.ElementsMatch(t, strings.Fields("news/20-00.ts cam/clip001.ts intro/720p/ lessons/0/"), listAcceptedNames(t, source, 25*time.Hour, Options{}))

	source = memorySource{"podcast/audio.m3u8": formatMedia("0.ts"), "podcast/0.ts": "x", "0.ts": "x"}
	require.Equal(t, []string{"podcast/"}, listAcceptedNames(t, source, time.Hour, Options{Complete: parsePatterns(t, "podcast")}))
}

func TestGapNeedsNoFile(t *testing.T) {
	source := memorySource{"a/index.m3u8": strings.Replace(formatMedia("0.ts", "1.ts"), "1.ts", "#EXT-X-GAP\n1.ts", 1)}.addFiles("a/0.ts")
	require.Equal(t, []string{"a: 0.ts index.m3u8"}, describeWalk(source, Options{}))
}
