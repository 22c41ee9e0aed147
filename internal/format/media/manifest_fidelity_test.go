package media

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

func TestMPDThatTrimsOrShiftsIsServedOnlyAsDASH(t *testing.T) {
	formatAudio := func(offset string) string {
		return formatSet("a", `mimeType="audio/mp4"`, "", `<SegmentTemplate presentationTimeOffset="`+offset+`" duration="30" initialization="init.mp4" media="$Number$.m4s"/>`)
	}
	for _, test := range []struct {
		secondOffset string
		mediaSeconds int
		hasHLS       bool
	}{{"0", 20, true}, {"0", 24, false}, {"2", 20, false}} {
		files := listSegmentFiles(0, test.mediaSeconds)
		files["a.mpd"] = formatPeriod(formatAudio("0"), formatAudio(test.secondOffset))
		require.Equal(t, test.hasHLS, storeBytes(t, buildArchive(files)).Package.Multivariant != "", test)
	}
}

func TestMPDOmitsAudioVariantBesideMuxedOnes(t *testing.T) {
	files := listHLSFiles(0, "")
	files["a.m3u8"] = files["v.m3u8"]
	files["master.m3u8"] = "#EXTM3U\n#EXT-X-STREAM-INF:CODECS=\"avc1,mp4a.40.2\"\nv.m3u8\n#EXT-X-STREAM-INF:CODECS=\"mp4a.40.2\"\na.m3u8\n"
	stored := storeBytes(t, buildArchive(files))
	require.Equal(t, 1, strings.Count(stored.renderMPD(t), "<Representation"))
	require.Contains(t, stored.Warnings[0], "served only as HLS")
}

func TestMPDTakesAmbiguousCodecFromInitSegment(t *testing.T) {
	files := listHLSFiles(0, `#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"`)
	files["a.m3u8"], files["master.m3u8"] = files["v.m3u8"], strings.Replace(files["master.m3u8"], "avc1", "ac-3,mp4a.40.2,avc1", 1)
	require.Contains(t, storeBytes(t, buildArchive(files)).renderMPD(t), `codecs="mp4a.40.2"`)
}

func TestMPDKeepsTracksWithEqualContent(t *testing.T) {
	stored := storeBytes(t, buildArchive(map[string]string{"a.mp4": string(buildMP4(newVideoTrack(5))), "de.vtt": "WEBVTT\n", "en.vtt": "WEBVTT\n"}))
	require.Regexp(t, `lang="de".*lang="en"`, stored.renderMPD(t))
}

func TestMPDIsNotOfferedForAPlaylistOutsideTheManifest(t *testing.T) {
	files := listHLSFiles(0, "")
	files["master.m3u8"] += "#EXT-X-STREAM-INF:CODECS=\"avc1\"\nts.m3u8\n"
	files["0.ts"], files["ts.m3u8"] = "x", "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"+strings.Repeat("#", maxInlineBytes)
	require.False(t, dash.HasMPD(storeBytes(t, buildArchive(files)).Manifest))
}

func TestMPDNeedsOnlyTheStartOfASegment(t *testing.T) {
	const sampleBytes = 2 << 20
	files := listHLSFiles(0, "")
	files["1.m4s"] = string(mp4.AppendFragmentHeader(nil, 1, 70, []track.Sample{{Size: sampleBytes, Duration: 40}})) + strings.Repeat("x", sampleBytes)
	delete(files, "master.m3u8")
	stored := storeBytes(t, buildArchive(files))
	mpd, err := dash.Render(stored.Manifest, func(resource hls.Resource) (string, error) {
		require.Less(t, resource.Size(), int64(sampleBytes/4))
		return string(stored.readResource(resource)), nil
	})
	require.NoError(t, err)
	require.Regexp(t, `codecs="mp4a.40.2".*presentationTimeOffset="7000"`, string(mpd))
}

func TestRepresentationsInheritBoundedRoles(t *testing.T) {
	roles := strings.Repeat(`<Role schemeIdUri="urn:mpeg:dash:role:2011" value="sign"/>`, 100)
	representations, err := dash.ListReferences("a.mpd", formatPeriod("<AdaptationSet>"+roles+"<Representation><BaseURL>a.mp4</BaseURL></Representation></AdaptationSet>"), func(string) bool { return true }, 1000)
	require.NoError(t, err)
	require.Len(t, representations[0].OtherRoles, 8)
}

func TestMeasuredSamplesAreBounded(t *testing.T) {
	words, box := mp4.EncodeWords, mp4.BuildBox
	files := listSegmentFiles(0)
	files["1.m4s"] = string(box("moof", box("traf", box("tfhd", words(8, 1, 1)), box("trun", words(0, track.MaxSampleCount))))) + string(make([]byte, track.MaxSampleCount))
	files["a.mpd"] = formatPeriod(formatSet("a", `mimeType="audio/mp4"`, "",
		`<SegmentList timescale="2" duration="1"><Initialization sourceURL="init.mp4"/>`+strings.Repeat(`<SegmentURL media="1.m4s"/>`, 40)+"</SegmentList>"))
	_, err := openBytes(buildArchive(files))
	require.ErrorContains(t, err, "the segments declare more than")
}
