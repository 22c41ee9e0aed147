package media

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/dash"
	"github.com/sovira/vodstore/internal/format/hls"
	"github.com/sovira/vodstore/internal/format/manifest"
)

// describeRenditions returns NAME/LANGUAGE/roles for each EXT-X-MEDIA tag.
func (s *storedVideo) describeRenditions(t *testing.T) (descriptions []string) {
	playlist, err := hls.ParsePlaylist("", string(hls.RenderMultivariant(s.Manifest, "")), 100)
	require.NoError(t, err)
	for _, tag := range playlist.Renditions {
		roles, _ := tag.GetRoles()
		descriptions = append(descriptions, fmt.Sprintf("%s/%s/%s", tag.GetAttribute("NAME"), tag.GetAttribute("LANGUAGE"), strings.Join(roles.ListNames(), "+")))
	}
	return descriptions
}

func (s *storedVideo) renderMPD(t *testing.T) string {
	require.True(t, dash.HasMPD(s.Manifest))
	mpd, err := dash.Render(s.Manifest, func(resource hls.Resource) (string, error) { return string(s.readResource(resource)), nil })
	require.NoError(t, err)
	return string(mpd)
}

func listTitleFiles(settings TitleSettings) map[string]string {
	movie := string(buildMP4(newVideoTrack(5), newAudioTrack(5)))
	files := map[string]string{"a.mp4": movie, "b.mp4": movie, "0.commentary.m4a": string(buildMP4(newAudioTrack(5))), "de.default.vtt": "WEBVTT\n", "en.forced.vtt": "WEBVTT\n\n"}
	if data := settings.Encode(); data != nil {
		files[SettingsPath] = string(data)
	}
	return files
}

func TestNamesAndSettingsGiveTracksTheirRoles(t *testing.T) {
	var settings TitleSettings
	stored := storeBytes(t, buildArchive(listTitleFiles(settings)))
	require.Equal(t, []string{"en/en/main", "0.commentary/en/commentary", "de.default/de/main", "en.forced/en/forced-subtitle"}, stored.describeRenditions(t))
	require.Regexp(t, `value="commentary".*value="main".*value="subtitle".*value="forced-subtitle"`, stored.renderMPD(t))

	settings.SetAttributes("de.default.vtt", TrackAttributes{Default: new(true)})
	settings.SetAttributes("en.forced.vtt", TrackAttributes{Default: new(true), Forced: new(false), Role: new("caption")})
	settings.SetAttributes("de.default.vtt", TrackAttributes{Label: new("Deutsch")})
	settings.SetAttributes("b.mp4", TrackAttributes{Stream: "audio:0", Language: new("fra"), Default: new(false)})
	source := buildArchive(listTitleFiles(settings))
	stored = storeBytes(t, source)
	stored.requireSource(t, source)
	require.Equal(t, []string{"0.commentary/en/main+commentary", "en/fr/", "Deutsch/de/", "en.forced/en/main+caption"}, stored.describeRenditions(t))
}

func TestInvalidSettingsNameTheCause(t *testing.T) {
	for expected, entry := range map[string]string{
		"no such part":                   `"part": "absent.srt"`,
		`expected one of audio:0 ("en")`: `"part": "a.mp4", "stream": "audio:1"`,
		"only subtitles can be forced":   `"part": "a.mp4", "forced": true`,
		"expected none, caption":         `"part": "a.mp4", "role": "main"`,
		"control characters":             `"part": "a.mp4", "label": "a\nb"`,
		`unknown field "lable"`:          `"part": "a.mp4", "lable": "a"`,
	} {
		files := listTitleFiles(TitleSettings{})
		files[SettingsPath] = `{"version": 1, "tracks": [{` + entry + `}]}`
		_, err := openBytes(buildArchive(files))
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestRolesSelectManifestVersion3(t *testing.T) {
	// Shorter size fields make room for FlagCommentary.
	source := bytes.Replace(buildLacedMatroska(), slices.Concat(buildElement("\xd7", []byte{1}), buildElement("\x83", []byte{2})), []byte("\xd7\x81\x01\x83\x81\x02\x55\xaf\x83\x00\x00\x01"), 1)
	m := storeBytes(t, source).Manifest
	require.EqualValues(t, 3, manifest.Encode(m)[0])
	require.Empty(t, m.Warnings)
}
