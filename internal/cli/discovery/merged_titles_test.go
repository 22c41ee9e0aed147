package discovery

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func newEpisodesWithSharedAudio(additionalTags string) memorySource {
	entry := formatMultivariant("video.m3u8") + additionalTags + `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="../music.m3u8"`
	return memorySource{
		"a/master.m3u8": entry, "a/video.m3u8": formatMedia("0.ts"), "b/master.m3u8": entry, "b/video.m3u8": formatMedia("0.ts"), "music.m3u8": formatMedia("music.ts"),
	}.addFiles("a/0.ts b/0.ts music.ts")
}

func TestSharedAudioOnlyVariantJoinsNoTitles(t *testing.T) {
	assert.Len(t, describeWalk(newEpisodesWithSharedAudio("#EXT-X-STREAM-INF:BANDWIDTH=1\n../music.m3u8\n"), Options{}), 2)
}

func TestTitleHasTheAliasUnderWhichAnEarlierReleaseMergedIt(t *testing.T) {
	aliasesByID := map[string]map[string]string{}
	options := Options{RootName: "root", VisitTitle: func(title *Title) { aliasesByID[title.ID] = title.AliasIDs }}
	Walk(t.Context(), newEpisodesWithSharedAudio(""), options)
	assert.Equal(t, "a", aliasesByID["b"]["a/"])
	Walk(t.Context(), memorySource{"ep1.m3u8": formatMedia("ep1.mp4")}.addFiles("ep1.mp4 ep2.mp4 trailer.mp4"), options)
	assert.Equal(t, map[string]string{"": "root"}, aliasesByID["ep2"])
	assert.Empty(t, aliasesByID["trailer"])
}
