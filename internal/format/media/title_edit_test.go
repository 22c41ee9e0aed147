package media

import (
	"bytes"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
	"github.com/sovira/vodstore/internal/format/media/mp4"
)

// listLegacyTitleFiles returns parts of which v0.6.0 made other tracks than the current rules do.
func listLegacyTitleFiles() map[string]string {
	leadIn := newVideoTrack(12)
	leadIn.editList = mp4.EncodeWords(11000, 1000, 1<<16)
	return map[string]string{
		"cut.mp4": string(buildMP4(leadIn, newAudioTrack(9))), ".old/low.mp4": string(buildMP4(newVideoTrack(11))),
		"de.m4a": string(buildMP4(newAudioTrack(11))), "en.srt": "1\n00:00:01,000 --> 00:00:02,000\nHello\n",
	}
}

// storeEdit returns the title that an edit of previous stores, and its track directories.
func storeEdit(t *testing.T, previous *manifest.Package, files map[string]string, writtenPart string) (*manifest.Package, []string) {
	source := buildArchive(files)
	asset, err := TitleEdit{Previous: previous, WrittenPart: writtenPart}.OpenArchive(bytes.NewReader(source), int64(len(source)))
	require.NoError(t, err)
	stored := storeAsset(t, asset)
	stored.requireSource(t, source)
	return stored.Package, regexp.MustCompile(`_tracks/\w+`).FindAllString(stored.Package.Multivariant, -1)
}

func TestEditsKeepTheTracksOfAnEarlierRelease(t *testing.T) {
	// These are the result of v0.6.0.
	expected := []string{
		"_tracks/74b1d90646aa8768fe009450131dea14",
		"_tracks/740c8dc0a9615f368811980db4444f70",
		"_tracks/796756ffa470ab1b43c7e0f35ac1ef2b",
		"_tracks/b063256f392f49298de42cebe576d170",
		"_tracks/ca53e29f848f97a6577968b13bee79b6",
	}
	files, title := listLegacyTitleFiles(), &manifest.Package{Multivariant: strings.Join(expected, "/") + "/"}
	for name := range files {
		title.Parts = append(title.Parts, manifest.Part{Path: name})
	}
	files["fr.m4a"] = string(buildMP4(newAudioTrack(10)))
	title, afterFirstEdit := storeEdit(t, title, files, "fr.m4a")
	require.Subset(t, afterFirstEdit, expected)

	files["fr.vtt"] = "WEBVTT\n"
	title, actual := storeEdit(t, title, files, "fr.vtt")
	require.Subset(t, actual, afterFirstEdit)

	delete(files, "fr.vtt")
	_, actual = storeEdit(t, title, files, "")
	require.Equal(t, afterFirstEdit, actual)
}

func TestAddedLeadInDelaysTheStoredParts(t *testing.T) {
	files := map[string]string{"low.mp4": string(buildMP4(newVideoTrack(11))), "en.srt": listLegacyTitleFiles()["en.srt"]}
	title := storeBytes(t, buildArchive(files)).Package
	files["cut.mp4"] = listLegacyTitleFiles()["cut.mp4"]
	title, actual := storeEdit(t, title, files, "cut.mp4")
	require.Equal(t, listTrackDirectories(t, files), actual)

	delete(files, "cut.mp4")
	_, actual = storeEdit(t, title, files, "")
	require.Equal(t, listTrackDirectories(t, files), actual)
}

func TestEditAcceptsTheDurationsOfAnEarlierRelease(t *testing.T) {
	// v0.6.0 timed each part on its own. The current rules delay de.m4a by the lead-in, to 4 s after the video.
	leadIn := newVideoTrack(12)
	leadIn.editList = mp4.EncodeWords(10000, 2000, 1<<16)
	files, title := map[string]string{"cut.mp4": string(buildMP4(leadIn)), "de.m4a": string(buildMP4(newAudioTrack(14)))}, &manifest.Package{}
	var expected []string
	for name, content := range files {
		title.Parts, expected = append(title.Parts, manifest.Part{Path: name}), append(expected, listTrackDirectories(t, map[string]string{name: content})...)
	}
	title.Multivariant, files["fr.vtt"] = strings.Join(expected, "/")+"/", "WEBVTT\n"
	_, actual := storeEdit(t, title, files, "fr.vtt")
	require.Subset(t, actual, expected)
}

func TestEditKeepsTheStoredLanguageOfSubtitles(t *testing.T) {
	film := string(buildMP4(newVideoTrack(1)))
	for _, storedName := range []string{"film.en.hi", "film.hi"} { // v0.6.0 read the first like the second.
		title := storeBytes(t, buildArchive(map[string]string{"film.mp4": film, storedName + ".vtt": "WEBVTT\n"})).Package
		title.Parts = []manifest.Part{{Path: "film.mp4"}, {Path: "film.en.hi.vtt"}}
		title.Multivariant = strings.ReplaceAll(title.Multivariant, storedName, "film.en.hi")
		edited, _ := storeEdit(t, title, map[string]string{"film.mp4": film, "film.en.hi.vtt": "WEBVTT\n"}, "")
		require.Equal(t, title.Multivariant, edited.Multivariant)
	}
}

func TestEditKeepsCaptionsWithTheLabelOfHindiSubtitles(t *testing.T) {
	var settings TitleSettings
	files := map[string]string{"film.mp4": string(buildMP4(newVideoTrack(1)))}
	for _, name := range []string{"episode.hi.srt", "film.en.hi.srt"} { // The second label gets a number.
		files[name] = "1\n00:00:00,100 --> 00:00:01,000\n" + name + "\n"
		settings.SetAttributes(name, TrackAttributes{Label: new("SDH")})
	}
	files[SettingsPath] = string(settings.Encode())
	title := storeBytes(t, buildArchive(files)).Package
	require.Contains(t, title.Multivariant, `LANGUAGE="en"`)
	edited, _ := storeEdit(t, title, files, "")
	require.Equal(t, title.Multivariant, edited.Multivariant)
}

func TestEditKeepsCaptionsWithTheLabelAndContentOfHindiSubtitles(t *testing.T) {
	var settings TitleSettings
	files := map[string]string{"film.mp4": string(buildMP4(newVideoTrack(1)))}
	for _, name := range []string{"episode.hi.vtt", "film.en.hi.vtt"} {
		files[name] = "WEBVTT\n"
		settings.SetAttributes(name, TrackAttributes{Label: new("SDH")})
	}
	files[SettingsPath] = string(settings.Encode())
	title := storeBytes(t, buildArchive(files)).Package
	require.Contains(t, title.Multivariant, `LANGUAGE="en"`)
	edited, _ := storeEdit(t, title, files, "")
	require.Equal(t, title.Multivariant, edited.Multivariant)
	edited, _ = storeEdit(t, title, files, "episode.hi.vtt")
	require.Equal(t, title.Multivariant, edited.Multivariant)

	delete(files, "episode.hi.vtt")
	settings.RemovePart("episode.hi.vtt")
	files[SettingsPath] = string(settings.Encode())
	edited, _ = storeEdit(t, title, files, "")
	require.Equal(t, []string{"en"}, listLanguages(edited))
}

func TestEditKeepsTheAttributesOfAnEarlierNameRule(t *testing.T) {
	files := map[string]string{"film.mp4": string(buildMP4(newVideoTrack(1))), "film.forced.en.vtt": "WEBVTT\n", "this-is-us.vtt": "WEBVTT\n"}
	title := storeBytes(t, buildArchive(files)).Package
	edited, _ := storeEdit(t, title, files, "")
	require.Equal(t, title.Multivariant, edited.Multivariant)

	title.Multivariant = strings.NewReplacer(",FORCED=YES", "", `"und"`, `"is-US"`).Replace(title.Multivariant) // as v0.6.0 stored it
	edited, _ = storeEdit(t, title, files, "")
	require.Equal(t, title.Multivariant, edited.Multivariant)

	files[SettingsPath] = `{"version": 1, "tracks": [{"part": "film.forced.en.vtt", "forced": true}]}`
	edited, _ = storeEdit(t, title, files, "")
	require.Contains(t, edited.Multivariant, "FORCED=YES")
}
