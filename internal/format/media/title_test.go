package media

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/hls"
)

func TestTitleStoresEachSampleOnce(t *testing.T) {
	movie := string(buildMP4(newVideoTrack(20), newAudioTrack(20)))
	source := buildArchive(map[string]string{"a.mp4": movie, "en.vtt": "WEBVTT\n", "de.vtt": "WEBVTT\n", "poster.jpg": "p"})
	stored := storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, "p", string(stored.getResource(t, "poster.jpg")))
	measureExtents := func(source []byte) (byteCount int) {
		asset, err := openBytes(source)
		require.NoError(t, err)
		require.NoError(t, asset.visitExtents(func(current extent) error { byteCount += current.Length; return nil }))
		return byteCount
	}
	require.Equal(t, measureExtents([]byte(movie))+1, measureExtents(source))

	duplicated := buildArchive(map[string]string{"a.mp4": movie, "b.mp4": movie})
	stored = storeBytes(t, duplicated)
	stored.requireSource(t, duplicated)
	require.Contains(t, stored.Warnings[len(stored.Warnings)-1], "store them as separate videos")
}

func TestTitleRefusals(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		"differ by at most 3 s":  {"a.mp4": string(buildMP4(newVideoTrack(20))), "b.m4a": string(buildMP4(newAudioTrack(10)))},
		"no video or audio file": {"en.vtt": "WEBVTT\n"},
		"reserved directory":     {"en.vtt": "WEBVTT\n", "_tracks/a/b": "c"},
	} {
		_, err := openBytes(buildArchive(files))
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestPartNameSetsLanguage(t *testing.T) {
	for name, expected := range map[string]string{
		"en.srt": "en", "a/film.pt-BR.vtt": "pt-BR", "audio_deu.m4a": "de", "sub.srt": "", "720p.mp4": "",
		"Film.EN.SRT": "en", "film.en.forced.srt": "en", "film.de.sdh.srt": "de", "film.pt_BR.srt": "pt-BR", "film.AAC.m4a": "",
	} {
		_, actual, _ := parsePartName(name)
		require.Equal(t, expected, actual, name)
	}
}

func TestKeyServerURIsAreServedUnchanged(t *testing.T) {
	for _, uri := range []string{"skd://a:b", "data:text/plain;base64,AA==", "/keys/1", "https://example.com/k?a=%20"} {
		attributes := `KEY:METHOD=SAMPLE-AES,URI="` + uri + "\"\n"
		playlist := "#EXTM3U\n#EXT-X-" + attributes + "#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n"
		source := buildArchive(map[string]string{"a.m3u8": "#EXTM3U\n#EXT-X-SESSION-" + attributes + "#EXT-X-STREAM-INF:BANDWIDTH=1\nb.m3u8\n", "b.m3u8": playlist, "0.ts": "0"})
		stored := storeBytes(t, source)
		require.Equal(t, playlist, string(stored.getResource(t, "b.m3u8")))
		require.Contains(t, string(hls.RenderMultivariant(stored.Manifest, "prefix/")), attributes)
	}
}

func TestSettingsInASubdirectoryApply(t *testing.T) {
	const settingsPath = "film/" + SettingsPath
	files := map[string]string{
		"film/a.mp4": string(buildMP4(newVideoTrack(5))), "film/text/signs.vtt": "WEBVTT\n", "film/.old/" + SettingsPath: "{",
		settingsPath: `{"version": 1, "tracks": [{"part": "text/signs.vtt", "label": "Signs", "forced": true}]}`,
	}
	stored := storeBytes(t, buildArchive(files))
	stored.requireSource(t, buildArchive(files))
	require.Regexp(t, `NAME="Signs".*FORCED=YES`, stored.Package.Multivariant)
	require.True(t, IsSettingsFile(stored.Package, settingsPath))

	files["film/text/"+SettingsPath] = files[settingsPath]
	_, err := openBytes(buildArchive(files))
	require.ErrorContains(t, err, "expected one such file")
	require.False(t, IsSettingsFile(openRestoredBytes(t, buildArchive(files)).Package, settingsPath))
}
