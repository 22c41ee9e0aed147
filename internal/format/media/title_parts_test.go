package media

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
)

func TestFileInHiddenDirectoryIsNoPart(t *testing.T) {
	film := string(buildMP4(newVideoTrack(4)))
	for _, root := range []string{"", "film/", ".staging/film/"} {
		stored := storeBytes(t, buildArchive(map[string]string{root + "film.mp4": film, root + ".versions/old/draft.mp4": film, "._.staging": "attributes"}))
		require.Equal(t, []manifest.Part{{Path: root + "film.mp4", Size: len(film)}}, stored.Package.Parts)
	}
}

func TestHearingImpairedSuffixFollowsALanguage(t *testing.T) {
	_, language, roles := parsePartName("Movie.en.hi.forced.srt")
	require.Equal(t, "en", language)
	require.Equal(t, manifest.RoleCaption|manifest.RoleForced, roles)
	for _, name := range []string{"Movie.hi.srt", "let-it-be.hi.srt", "it.hi.srt", "chicken.run.hi.srt", "let.it.be.hi.srt", "film.sd.hi.srt", "Movie.en.hi.m4a"} {
		_, language, roles = parsePartName(name)
		require.Equal(t, "hi", language, name)
		require.Zero(t, roles, name)
	}
}

func TestNameThatOverridesLanguageTagGetsWarning(t *testing.T) {
	audio := string(buildLacedMatroska()) // Its language is English.
	require.Empty(t, storeBytes(t, buildArchive(map[string]string{"audio_en-GB.mka": audio})).Warnings)
	warnings := storeBytes(t, buildArchive(map[string]string{"audio_de.mka": audio})).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "--language en")
}

func TestPlaylistInHiddenDirectoryDoesNotReplaceTheParts(t *testing.T) {
	film := string(buildMP4(newVideoTrack(4)))
	stored := storeBytes(t, buildArchive(map[string]string{"film.mp4": film, ".trash/draft.m3u8": "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n", ".trash/0.ts": "draft"}))
	require.Equal(t, []manifest.Part{{Path: "film.mp4", Size: len(film)}}, stored.Package.Parts)
}

func TestLanguageTagOverridesAWordInTheName(t *testing.T) {
	film := string(buildMP4(newVideoTrack(1)))
	audio := string(buildLacedMatroska()) // Its language is English.
	for name, expected := range map[string]string{"let-it-be.mka": "en", "audio_lo.mka": "en", "audio_it.mka": "it", "audio_fr-be.mka": "fr-BE", "audio.lo.mka": "lo"} {
		require.Contains(t, storeBytes(t, buildArchive(map[string]string{"film.mp4": film, name: audio})).Package.Multivariant, `LANGUAGE="`+expected+`"`)
	}
	for _, storedLanguage := range []string{`LANGUAGE="en"`, `LANGUAGE="lo"`} { // v0.6.0 stored the second.
		title := storeBytes(t, buildArchive(map[string]string{"film.mp4": film, "audio_lo.mka": audio})).Package
		title.Multivariant = strings.Replace(title.Multivariant, `LANGUAGE="en"`, storedLanguage, 1)
		title, _ = storeEdit(t, title, map[string]string{"film.mp4": film, "audio_lo.mka": audio, "fr.vtt": "WEBVTT\n"}, "fr.vtt")
		require.Contains(t, title.Multivariant, storedLanguage)
	}
}

func TestPlaylistInHiddenDirectoryIsNoEntry(t *testing.T) {
	for _, root := range []string{"", ".staging/"} {
		files := map[string]string{}
		for _, directory := range []string{root + ".trash/", root + "hls/"} {
			files[directory+"master.m3u8"] = "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n"
			files[directory+"media.m3u8"], files[directory+"0.ts"] = "#EXTM3U\n#EXTINF:4,\n0.ts\n#EXT-X-ENDLIST\n", "segment"
		}
		require.Contains(t, storeBytes(t, buildArchive(files)).Package.Multivariant, root+"hls/media.m3u8")
	}
}
