package media

import (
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
	for _, name := range []string{"Movie.hi.srt", "let-it-be.hi.srt", "it.hi.srt", "Movie.en.hi.m4a"} {
		_, language, roles = parsePartName(name)
		require.Equal(t, "hi", language, name)
		require.Zero(t, roles, name)
	}
}

func TestNameThatOverridesLanguageTagGetsWarning(t *testing.T) {
	audio := string(buildLacedMatroska()) // Its language is English.
	require.Empty(t, storeBytes(t, buildArchive(map[string]string{"audio_en-GB.mka": audio})).Warnings)
	warnings := storeBytes(t, buildArchive(map[string]string{"audio_lo.mka": audio})).Warnings
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "--language en")
}
