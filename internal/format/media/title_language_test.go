package media

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/manifest"
)

// buildEnglishParts returns a film and audio parts whose tag is English.
func buildEnglishParts(audioNames ...string) map[string]string {
	files := map[string]string{"film.mp4": string(buildMP4(newVideoTrack(1)))}
	for _, name := range audioNames {
		files[name+".mka"] = string(buildLacedMatroska())
	}
	return files
}

func listLanguages(title *manifest.Package) (languages []string) {
	for _, match := range regexp.MustCompile(`LANGUAGE="(.*?)"`).FindAllStringSubmatch(title.Multivariant, -1) {
		languages = append(languages, match[1])
	}
	return languages
}

func TestNameOfADubOverridesItsTag(t *testing.T) {
	for names, expected := range map[string]string{
		"dub_hi": "hi", "audio_hi": "hi", "film-hi": "hi", "Film_Dub_lo": "lo", "audio_my": "my", "film_am film_de": "am de", "a_en a_hi a_lo": "en hi lo",
		"audio_hi audio_lo": "en en", "dub_hi dub_low": "en en", "audio_lo dub_hi": "en hi", "here-i-am": "en", "audio_en_hi": "en", "audio_lo dub_de": "en de",
	} {
		title := storeBytes(t, buildArchive(buildEnglishParts(strings.Fields(names)...))).Package
		assert.Equal(t, strings.Fields(expected), listLanguages(title), names)
	}
}

func TestLowercaseRegionIsNoLanguage(t *testing.T) {
	for name, expected := range map[string]string{
		"film.pt_br": "pt-BR", "film.fr_ca": "fr-CA", "es_ar": "es-AR", "film_zh_tw.forced": "zh-TW", "film.en_us": "en-US", "film.nl_be": "nl-BE", "film.ta_in": "ta-IN",
		"film.Pt_br": "pt-BR", "film.pt_br.hi": "pt-BR", "film.pt_BR.hi": "pt-BR", "film.sv_se": "sv-SE",
		"film_br": "br", "it_de": "de", "dr_no_fr": "fr", "film_hd_ca": "ca", "film_en_es": "es", "film_en_ja": "ja", "let_it_be": "be", "my_tv": "",
	} {
		_, actual, _ := parsePartName(name + ".srt")
		assert.Equal(t, expected, actual, name)
	}
	assert.Equal(t, []string{"fr-BE"}, listLanguages(storeBytes(t, buildArchive(buildEnglishParts("audio_fr_be"))).Package))
}

func TestEditKeepsTheLanguagesOfOtherParts(t *testing.T) {
	files := buildEnglishParts("audio_hi")
	files["film.pt_br.vtt"] = "WEBVTT\n"
	title := storeBytes(t, buildArchive(files)).Package
	title.Multivariant = strings.Replace(title.Multivariant, `"pt-BR"`, `"br"`, 1) // as v0.6.0 stored it
	files["audio_lo.mka"] = files["audio_hi.mka"]
	title, _ = storeEdit(t, title, files, "audio_lo.mka")
	files["copy.pt_br.vtt"] = "WEBVTT\n"
	title, _ = storeEdit(t, title, files, "copy.pt_br.vtt")
	title, _ = storeEdit(t, title, files, "")
	require.Equal(t, []string{"hi", "en", "pt-BR", "br"}, listLanguages(title))

	files[SettingsPath] = `{"version": 1, "tracks": [{"part": "film.pt_br.vtt", "language": "pt-BR"}, {"part": "audio_lo.mka", "language": "und"}]}`
	title, _ = storeEdit(t, title, files, "")
	require.Equal(t, []string{"hi", "und", "pt-BR", "pt-BR"}, listLanguages(title))
}

func TestPhraseIsNoLocale(t *testing.T) {
	for name, expected := range map[string]string{
		"this-is-us": "", "This-is-Us.forced": "", "talk-to-me": "", "let-it-be": "", "this-is-us.en": "en", "this-is-us_de": "de",
		"film-is-is": "is-IS", "film_it-it": "it-IT", "no-no": "no-NO", "film-or-in": "or-IN", "film-en-us": "en-US", "film-it-US": "it-US", "film.it-us": "it-US",
	} {
		_, actual, _ := parsePartName(name + ".srt")
		assert.Equal(t, expected, actual, name)
	}
}

func TestRoleMayPrecedeTheLanguageOfSubtitles(t *testing.T) {
	for name, expected := range map[string]string{
		"Film.forced.en": "FORCED", "Film.Forced.pt_br.default": "FORCED", "film.sdh.eng": "CHARACTERISTICS",
		"forced.en": "", "A.Forced.March.en": "", "A.Forced.March_en": "", "A.Forced.Run": "", "The.Commentary.en": "",
	} {
		title := storeBytes(t, buildArchive(map[string]string{"film.mp4": string(buildMP4(newVideoTrack(1))), name + ".vtt": "WEBVTT\n"})).Package
		assert.Equal(t, expected, regexp.MustCompile("FORCED|CHARACTERISTICS").FindString(title.Multivariant), name)
	}
}
