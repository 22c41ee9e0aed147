package media

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

// listSegmentFiles returns init.mp4, and 1.m4s and so on with the given durations from startSeconds on.
func listSegmentFiles(startSeconds int, durations ...int) map[string]string {
	files := map[string]string{"init.mp4": string(buildFragmentedMP4(0))}
	for index, seconds := range durations {
		files[fmt.Sprintf("%d.m4s", index+1)] = string(mp4.AppendFragmentHeader(nil, index+1, int64(10*startSeconds), []track.Sample{{Size: 1, Duration: uint32(10 * seconds)}})) + "x"
		startSeconds += seconds
	}
	return files
}

func formatSet(id, attributes, role, addressing string) string {
	if role != "" {
		role = `<Role schemeIdUri="urn:mpeg:dash:role:2011" value="` + role + `"/>`
	}
	return `<AdaptationSet ` + attributes + `>` + role + `<Representation id="` + id + `">` + addressing + `</Representation></AdaptationSet>`
}

func formatPeriod(sets ...string) string {
	return `<MPD mediaPresentationDuration="PT20S"><Period>` + strings.Join(sets, "") + `</Period></MPD>`
}

const nominalTemplate = `<SegmentTemplate duration="5" initialization="init.mp4" media="$Number$.m4s"/>`

func TestPlaylistOfAnMPDHasMeasuredDurations(t *testing.T) {
	files := listSegmentFiles(0, 8, 9, 3)
	files["a.mpd"] = formatPeriod(formatSet("a", `mimeType="audio/mp4"`, "", nominalTemplate))
	stored := storeBytes(t, buildArchive(files))
	require.Regexp(t, `(?s)TARGETDURATION:9\n.*INF:8\.0+,\n1.m4s.*INF:9\.0+,.*INF:3\.0+,\n3.m4s\n#EXT-X-ENDLIST`, string(stored.getResource(t, "_hls0.m3u8")))
	require.Contains(t, stored.Warnings[0], "misstates the segment times")
	delete(files, "3.m4s")
	_, err := openBytes(buildArchive(files))
	require.ErrorContains(t, err, `"3.m4s", which is missing`)
}

func TestPlaylistsOfAnMPDKeepEachTrackOrWarn(t *testing.T) {
	files := listSegmentFiles(0, 5, 5, 5, 5)
	cue, gap := mp4.BuildBox("vttc", mp4.BuildBox("sttg", []byte("line:0")), mp4.BuildBox("payl", []byte("Hallo"))), mp4.BuildBox("vtte")
	files["de.mp4"] = strings.NewReplacer("mp4a", "wvtt", "soun", "text").Replace(files["init.mp4"]) +
		string(slices.Concat(mp4.AppendFragmentHeader(nil, 1, 0, []track.Sample{{Size: uint32(len(gap)), Duration: 20}, {Size: uint32(len(cue)), Duration: 10}}), gap, cue))
	files["en.vtt"], files["fr.ttml"] = "WEBVTT\n\n00:02.000 --> 00:03.000\nHello\n", "<tt/>"
	files["a.mpd"] = formatPeriod(
		formatSet("signer", `mimeType="video/mp4"`, "sign", nominalTemplate),
		formatSet("video", `mimeType="video/mp4"`, "", `<Accessibility schemeIdUri="urn:scte:dash:cc:cea-608:2015" value="CC3=eng"/>`+nominalTemplate),
		formatSet("vp9", `mimeType="video/webm"`, "", nominalTemplate),
		formatSet("director", `mimeType="audio/mp4"`, "commentary", nominalTemplate), formatSet("original", `mimeType="audio/mp4"`, "", nominalTemplate),
		formatSet("song", `mimeType="audio/mp4"`, "karaoke", nominalTemplate),
		formatSet("1", `mimeType="application/mp4" codecs="wvtt" lang="de"`, "forced_subtitle", "<BaseURL>de.mp4</BaseURL>"),
		formatSet("2", `mimeType="text/vtt" lang="en"`, "caption", "<BaseURL>en.vtt</BaseURL>"),
		formatSet("ttml", `mimeType="application/ttml+xml" lang="fr"`, "subtitle", "<BaseURL>fr.ttml</BaseURL>"))
	source := buildArchive(files)
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, []string{"CC3/und/", "original/und/main", "song/und/", "director/und/commentary", "de/de/forced-subtitle", "en/en/caption"}, stored.describeRenditions(t))
	require.Equal(t, "WEBVTT\n\n00:00:02.000 --> 00:00:03.000 line:0\nHallo\n", string(stored.getResource(t, "_hls4.vtt")))
	require.Equal(t, "WEBVTT\n\n00:00:02.000 --> 00:00:03.000\nHello\n", string(stored.getResource(t, "_hls5.vtt")))
	require.Regexp(t, `^.*"signer".*only as DASH.*\n.*"vp9".*\n.*"karaoke".*\n.*"ttml".*$`, strings.Join(stored.Warnings, "\n"))
}

func listHLSFiles(startSeconds int, renditions string) map[string]string {
	files := listSegmentFiles(startSeconds, 4)
	files["master.m3u8"] = "#EXTM3U\n" + renditions + "\n" + `#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.64001e",AUDIO="a",SUBTITLES="s",CLOSED-CAPTIONS="c"` + "\nv.m3u8\n"
	files["v.m3u8"] = "#EXTM3U\n#EXT-X-MAP:URI=\"init.mp4\"\n#EXTINF:4,\n1.m4s\n#EXT-X-ENDLIST\n"
	return files
}

func TestMPDOfPlaylistsKeepsEachTrackOrWarns(t *testing.T) {
	stored := storeBytes(t, buildArchive(listHLSFiles(0, `#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",NAME="c",LANGUAGE="en",INSTREAM-ID="CC1",CHARACTERISTICS="com.example"
#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="v",NAME="Angle",URI="v.m3u8"`)))
	require.Contains(t, stored.renderMPD(t), `cea-608:2015" value="CC1=en"`)
	require.Regexp(t, `^.*"com.example".*\n.*"Angle" is served only as HLS$`, strings.Join(stored.Warnings, "\n"))
}

func TestMPDIsNotOfferedUnlessItPlays(t *testing.T) {
	webM := listHLSFiles(0, "")
	webM["init.mp4"] = string(buildLacedMatroska())
	for _, files := range []map[string]string{webM, listHLSFiles(0, "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\"\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",URI=\"v.m3u8\"")} {
		require.False(t, dash.HasMPD(storeBytes(t, buildArchive(files)).Manifest))
	}
}

func TestPackagedSubtitlesFollowTheirTimestampMap(t *testing.T) {
	buildPackage := func(startSeconds int, subtitles string) []byte {
		files := listHLSFiles(startSeconds, `#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="s",URI="s.m3u8"`)
		files["s.m3u8"], files["1.vtt"], files["2.vtt"] = "#EXTM3U\n#EXTINF:2,\n1.vtt\n#EXTINF:2,\n2.vtt\n#EXT-X-ENDLIST\n", subtitles, subtitles
		return buildArchive(files)
	}
	const mapped = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:900000,LOCAL:00:00:00.000\n"
	for _, subtitles := range []string{mapped + "\n00:01.000 --> 00:03.000\na\n", "WEBVTT\n\n00:11.000 --> 00:13.000\na\n"} {
		stored := storeBytes(t, buildPackage(10, subtitles))
		require.Empty(t, stored.Warnings)
		require.Contains(t, stored.renderMPD(t), "<BaseURL>s.m3u8_dash.vtt</BaseURL>")
		require.Equal(t, "WEBVTT\n\n00:00:01.000 --> 00:00:03.000\na\n", string(stored.getResource(t, "s.m3u8_dash.vtt")))
	}
	require.Contains(t, storeBytes(t, buildPackage(0, mapped)).Warnings[0], `delay the cues of "s.m3u8" by 10.0 s`)
	_, err := openBytes(buildPackage(0, "\x1f\x8b\x08\x00"))
	require.ErrorContains(t, err, "compressed with gzip")
}

func TestIndexOfUnknownSizeIsSkipped(t *testing.T) {
	const cues, cluster = "\x1c\x53\xbb\x6b\x01\xff\xff\xff\xff\xff\xff\xff", "\x1f\x43\xb6\x75\xff\xe7\x82\x03\xe8\xa3\x85\x81\x00\x00\x80\x01"
	recording := string(buildUnfinishedMatroska(3))
	expected := storeBytes(t, []byte(recording+cluster)).Duration()
	for name, content := range map[string]string{"empty": "", "known children": "\xbb\x83\xb3\x81\x00", "unknown children": "\xbb\xff\xb3\x81\x00\xb7\xff\xf7\x81\x01"} {
		require.Equal(t, expected, storeBytes(t, []byte(recording+cues+content+cluster+cues+content)).Duration(), name)
	}
	for name, content := range map[string]string{"unfinished": "\xbb\x90\xb3", "padded": "\x00\x00\x00"} {
		require.Equal(t, expected, storeBytes(t, []byte(recording+cluster+cues+content)).Duration(), name)
		_, err := openBytes([]byte(recording + cues + content + cluster))
		require.ErrorIs(t, err, ErrInvalid, name)
	}
}
