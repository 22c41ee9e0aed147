package s3_test

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/media"
)

type objectSet = map[string]string

func buildRendition(playlistName string, segmentNames ...string) objectSet {
	objects := objectSet{playlistName: "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n" + strings.Join(segmentNames, "\n#EXTINF:4,\n") + "\n#EXT-X-ENDLIST\n"}
	for _, name := range segmentNames {
		objects[name] = "content of " + name
	}
	return objects
}

func buildDASHPackage(segmentName string) objectSet {
	const mpd = `<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet mimeType="video/mp4">` +
		`<Representation id="v" bandwidth="1000"><SegmentList duration="4"><Initialization sourceURL="init.mp4"/><SegmentURL media="%s"/></SegmentList></Representation></AdaptationSet></Period></MPD>`
	return objectSet{"manifest.mpd": fmt.Sprintf(mpd, segmentName), "init.mp4": "init", segmentName: "content of " + segmentName}
}

func joinObjects(first, second objectSet) objectSet {
	joined := maps.Clone(first)
	maps.Copy(joined, second)
	return joined
}

// testRepublication commits a prefix after the delete of its entry. refusedName is the object that a 409 must name.
func (h *harness) testRepublication(t *testing.T) {
	const playlist, mpd, subtitles = "index.m3u8", "manifest.mpd", "1\n00:00:00,500 --> 00:00:01,000\nHallo\n"
	clip := string(media.GenerateDemo())
	otherClip := clip + "\x00\x00\x00\x08free"
	hlsPackage, longPackage := buildRendition(playlist, "0.ts"), buildRendition(playlist, "0.ts", "1.ts")
	both, title := joinObjects(hlsPackage, buildDASHPackage("0.m4s")), objectSet{"film.mp4": clip, "de.srt": subtitles}
	withSource := joinObjects(hlsPackage, objectSet{"source.mp4": clip})
	for index, testCase := range []struct {
		name                               string
		committed, beforeDelete, afterward objectSet
		deletedName, refusedName           string
	}{
		{"RemainingFileAsTitle", withSource, nil, objectSet{"poster.jpg": "poster"}, playlist, "source.mp4"},
		{"RemainingFileWithSubtitles", withSource, nil, objectSet{"de.srt": subtitles}, playlist, "source.mp4"},
		{"RemainingFileBesideNewPart", withSource, nil, objectSet{"new.mp4": otherClip}, playlist, "source.mp4"},
		{"RemainingMPD", both, nil, buildRendition(playlist, "new.ts"), playlist, mpd},
		{"RemainingPlaylist", both, nil, buildDASHPackage("new.m4s"), mpd, playlist},
		{"RemainingSegment", longPackage, nil, objectSet{playlist: longPackage[playlist], "0.ts": "new"}, playlist, "1.ts"},
		{"RemainingSubtitles", title, nil, objectSet{"film.mp4": otherClip}, "film.mp4", "de.srt"},
		{"ChangedEntryBesideMPD", both, nil, objectSet{playlist: both[playlist] + "# changed\n"}, playlist, mpd},
		{"EarlierMPD", both, objectSet{mpd: both[mpd] + "\n"}, nil, playlist, mpd},
		{"EarlierCopyOfAll", both, both, objectSet{"poster.jpg": "poster"}, playlist, mpd},
		{"SameEntry", both, nil, objectSet{playlist: both[playlist]}, playlist, ""},
		{"ChangedEntry", hlsPackage, nil, objectSet{playlist: both[playlist] + "# changed\n"}, playlist, ""},
		{"RenamedEntry", both, objectSet{"film.m3u8": both[playlist]}, nil, playlist, ""},
		{"CopiedEntry", hlsPackage, objectSet{"backup.m3u8": hlsPackage[playlist]}, objectSet{"poster.jpg": "poster"}, playlist, "backup.m3u8"},
		{"SamePart", title, nil, objectSet{"film.mp4": clip}, "film.mp4", ""},
		{"NewPackage", withSource, nil, buildRendition(playlist, "new.ts"), playlist, ""},
		{"EarlierNewPackage", hlsPackage, buildRendition("film.m3u8", "new.ts"), nil, playlist, ""},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			id := fmt.Sprint("republished", index)
			prefix := "vod/" + id + "/"
			putAll := func(objects objectSet) {
				for _, name := range slices.Sorted(maps.Keys(objects)) {
					require.NoError(t, putObject(t, h.endpoints[0], prefix+name, []byte(objects[name])))
				}
			}
			putAll(testCase.committed)
			h.commitPrefix(t, prefix)
			putAll(testCase.beforeDelete)
			h.removeObject(t, prefix+testCase.deletedName)
			h.requireNoVideo(t, id)
			putAll(testCase.afterward)
			_, err := h.api.CommitPrefix(t.Context(), bucket, api.CommitRequest{Prefix: prefix})
			if testCase.refusedName == "" {
				require.NoError(t, err)
				return
			}
			require.True(t, client.HasStatus(err, http.StatusConflict), err)
			require.ErrorContains(t, err, prefix+testCase.refusedName)
			h.requireNoVideo(t, id)
		})
	}
}
