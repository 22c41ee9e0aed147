package media

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
	"github.com/sovira/vodstore/internal/format/media/track"
)

func (s *storedVideo) getSubtitleText(t *testing.T) string {
	files := slices.Collect(s.Package.Files.All())
	index := slices.IndexFunc(files, func(file manifest.File) bool { return strings.HasSuffix(file.Path, ".vtt") })
	return string(s.getResource(t, files[index].Path))
}

func TestPartsKeepTheirDelay(t *testing.T) {
	audio := newAudioTrack(7)
	audio.editList = mp4.EncodeWords(5000, math.MaxUint32, 1<<16, 7000, 0, 1<<16)
	source := buildArchive(map[string]string{"video.mp4": string(buildMP4(newVideoTrack(12))), "audio.m4a": string(buildMP4(audio))})
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	var audioMillis uint32
	for file := range stored.Package.Files.All() {
		if file.Rendition == 1 {
			audioMillis += file.Parts[0].DurationMillis
		}
	}
	require.InDelta(t, 12100, audioMillis, 1)
}

func TestSubtitlePartFollowsTheLeadIn(t *testing.T) {
	video := newVideoTrack(12)
	video.editList = mp4.EncodeWords(11000, 1000, 1<<16)
	stored := storeBytes(t, buildArchive(map[string]string{"video.mp4": string(buildMP4(video)), "en.srt": "0:00:01 --> 0:00:02\na\n"}))
	require.Contains(t, stored.getSubtitleText(t), "00:00:02.000 --> 00:00:03.000")
}

func TestTitleLimitCountsUnservedSamples(t *testing.T) {
	const sampleCount = 2_700_000
	video := testTrack{kind: track.Video, entryType: "avc1", sampleCount: sampleCount, sampleBytes: 1, sampleMillis: 1, gop: sampleCount, perChunk: sampleCount}
	part := strings.Replace(string(buildMP4(video)), "stss"+string(mp4.EncodeWords(0, 1, 1)), "stss"+string(mp4.EncodeWords(0, 1, sampleCount)), 1)
	_, err := openBytes(buildArchive(map[string]string{"a.mp4": part, "b.mp4": part, "c.mp4": part}))
	require.ErrorIs(t, err, ErrTooLarge)
}

func TestDubbedVideoPartKeepsTheOriginalAudio(t *testing.T) {
	dub, smallVideo := newAudioTrack(5), newVideoTrack(5)
	dub.sampleBytes, smallVideo.sampleBytes = 20, 10
	var settings TitleSettings
	settings.SetAttributes("b.mp4", TrackAttributes{Language: new("fr"), Label: new("French")})
	files := map[string]string{"a.mp4": string(buildMP4(newVideoTrack(5), newAudioTrack(5))), "b.mp4": string(buildMP4(newVideoTrack(5), dub)), SettingsPath: string(settings.Encode())}
	require.Equal(t, []string{"en/en/main", "French/fr/"}, storeBytes(t, buildArchive(files)).describeRenditions(t))

	files["a.mp4"] = string(buildMP4(smallVideo, newAudioTrack(5)))
	require.Equal(t, []string{"French/fr/main"}, storeBytes(t, buildArchive(files)).describeRenditions(t), "a ladder")
	settings.SetAttributes("a.mp4", TrackAttributes{Language: new("de")})
	files[SettingsPath] = string(settings.Encode())
	require.Equal(t, []string{"en/de/main", "French/fr/"}, storeBytes(t, buildArchive(files)).describeRenditions(t))
}

func TestLastAttributeEditApplies(t *testing.T) {
	var settings TitleSettings
	settings.SetAttributes("a.mp4", TrackAttributes{Label: new("First")})
	settings.SetAttributes("a.mp4", TrackAttributes{Stream: "audio:0", Label: new("Second"), Language: new("es")})
	settings.SetAttributes("a.mp4", TrackAttributes{Label: new("Third")})
	require.Equal(t, "Third/es/main", storeBytes(t, buildArchive(listTitleFiles(settings))).describeRenditions(t)[0])
	require.Len(t, settings.Tracks, 2)
}

// buildTwoTrackMatroska has an AAC track with firstFields, and a second track with a block group.
func buildTwoTrackMatroska(firstFields, secondFields, payload string, additions []byte) []byte {
	return slices.Concat(buildElement("\x1a\x45\xdf\xa3"),
		buildElement("\x16\x54\xae\x6b", buildElement("\xae", []byte("\xd7\x81\x01"+aacTrackFields+firstFields)), buildElement("\xae", []byte("\xd7\x81\x02"+secondFields))),
		buildElement("\xa3", []byte("\x81\x00\x00\x80frame")), buildElement("\xa0", buildElement("\xa1", []byte("\x82\x00\x00\x00"+payload)), additions))
}

const aacTrackFields = "\x83\x81\x02\x86\x85A_AAC\x63\xa2\x82\x11\x90\xe1\x86\xb5\x84\x47\x3b\x80\x00"

func TestPartKeepsItsDefaultAudio(t *testing.T) {
	const commentaryFlag, notDefaultFlag = "\x55\xaf\x81\x01", "\x88\x81\x00"
	source := buildTwoTrackMatroska(commentaryFlag, aacTrackFields+notDefaultFlag, "other", nil)
	require.Equal(t, storeBytes(t, source).describeRenditions(t), storeBytes(t, buildArchive(map[string]string{"main.mkv": string(source)})).describeRenditions(t))
}

func TestEmbeddedCuesKeepTheirSettings(t *testing.T) {
	additions := buildElement("\x75\xa1", buildElement("\xa6", buildElement("\xa5", []byte("line:0\nid\n"))))
	for codec, payload := range map[string]string{"S_TEXT/WEBVTT": "top", "D_WEBVTT/SUBTITLES": "id\nline:0\ntop"} {
		stored := storeBytes(t, buildTwoTrackMatroska("", "\x83\x81\x11"+string(buildElement("\x86", []byte(codec))), payload, additions))
		require.Contains(t, string(stored.getResource(t, "1/0.vtt")), " line:0\ntop\n", codec)
	}
}

func TestRepairedSubtitlesKeepTheirCues(t *testing.T) {
	for name, text := range map[string]string{
		"a.srt": "1\n00:00:01,000 --> 00:00:02,000\none\n\n\u200f2\n\u200e00:00:03,000 --> 00:00:04,000\n\u200ftwo\n",
		"a.vtt": "WEBVTT\n\n1\n00:01.000 --> 00:02.000\none\n2\n00:03.000 --> 00:04.000\n\u200ftwo\n",
	} {
		t.Run(name, func(t *testing.T) {
			stored := storeBytes(t, buildArchive(map[string]string{"video.mp4": string(buildMP4(newVideoTrack(5))), name: text}))
			require.Regexp(t, "02.000\none\n\n(2\n)?00:00:03.000 --> 00:00:04.000\n\u200ftwo\n$", stored.getSubtitleText(t))
		})
	}
}

func TestLadderDeclaresTheCaptionsOfAnyRendition(t *testing.T) {
	m := &manifest.Manifest{Renditions: make([]manifest.Rendition, 2)}
	m.Renditions[1].Video.CaptionChannels = []string{"CC1"}
	require.Regexp(t, `(?s)INSTREAM-ID="CC1".*CLOSED-CAPTIONS="captions"`, string(hls.RenderLadder(m, strconv.Itoa)))
}
