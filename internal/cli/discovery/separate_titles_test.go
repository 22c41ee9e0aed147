package discovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestWalkKeepsSimilarTitlesSeparate(t *testing.T) {
	formatWithAudio := func(uri string) string {
		return formatMultivariant(uri) + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="music.m3u8"`
	}
	formatMPDWithAudio := func(uri string) string {
		return strings.Replace(formatMPD(uri), "</Period>", `<AdaptationSet mimeType="audio/mp4"><Representation><BaseURL>music.mp4</BaseURL><SegmentBase indexRange="1-2"/></Representation></AdaptationSet></Period>`, 1)
	}
	for name, test := range map[string]struct {
		source   memorySource
		expected []string
	}{
		"numbered videos beside a single-file playlist": {
			memorySource{"ep1.m3u8": formatMedia("#EXT-X-BYTERANGE:2@0\nep1.mp4", "#EXT-X-BYTERANGE:2\nep1.mp4")}.addFiles("ep1.mp4 ep2.mp4"),
			[]string{"root: ep1.m3u8 ep1.mp4", "ep2"},
		},
		"numbered videos beside a single-file MPD": {
			memorySource{"ep1.mpd": formatMPD("ep1.mp4")}.addFiles("ep1.mp4 ep2.mp4"),
			[]string{"root: ep1.mp4 ep1.mpd", "ep2"},
		},
		"playlists with shared audio": {
			memorySource{"a.m3u8": formatWithAudio("av.m3u8"), "b.m3u8": formatWithAudio("bv.m3u8"), "av.m3u8": formatMedia("a.ts"), "bv.m3u8": formatMedia("b.ts"), "music.m3u8": formatMedia("music.ts")}.addFiles("a.ts b.ts music.ts"),
			[]string{"a: a.m3u8 a.ts av.m3u8 music.m3u8 music.ts", "b: b.m3u8 b.ts bv.m3u8 music.m3u8 music.ts"},
		},
		"MPDs with shared audio": {
			memorySource{"a.mpd": formatMPDWithAudio("a.mp4"), "b.mpd": formatMPDWithAudio("b.mp4")}.addFiles("a.mp4 b.mp4 music.mp4"),
			[]string{"a: a.mp4 a.mpd music.mp4", "b: b.mp4 b.mpd music.mp4"},
		},
		"clips of one recording": {
			memorySource{"a.m3u8": formatMedia("#EXT-X-BYTERANGE:2@0\nall.ts"), "b.m3u8": formatMedia("#EXT-X-BYTERANGE:2@2\nall.ts")}.addFiles("all.ts"),
			[]string{"a: a.m3u8 all.ts", "b: all.ts b.m3u8"},
		},
		"but not a title and its audio-only entry": {
			memorySource{"a.m3u8": formatWithAudio("av.m3u8"), "radio.m3u8": formatMultivariant("music.m3u8"), "av.m3u8": formatMedia("a.ts"), "music.m3u8": formatMedia("music.ts")}.addFiles("a.ts music.ts"),
			[]string{"root: a.m3u8 a.ts av.m3u8 music.m3u8 music.ts radio.m3u8"},
		},
	} {
		t.Run(name, func(t *testing.T) { assert.ElementsMatch(t, test.expected, describeWalk(test.source, Options{})) })
	}
}

func newEpisodesWithSharedAudio(additionalTags string) memorySource {
	entry := formatMultivariant("video.m3u8") + additionalTags + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="../music.m3u8"`
	return memorySource{
		"a/master.m3u8": entry, "a/video.m3u8": formatMedia("0.ts"), "b/master.m3u8": entry, "b/video.m3u8": formatMedia("0.ts"), "music.m3u8": formatMedia("music.ts"),
	}.addFiles("a/0.ts b/0.ts music.ts")
}

func TestSharedAudioOnlyVariantJoinsNoTitles(t *testing.T) {
	assert.Len(t, describeWalk(newEpisodesWithSharedAudio("#EXT-X-STREAM-INF:BANDWIDTH=1\n../music.m3u8\n"), Options{}), 2)
}
