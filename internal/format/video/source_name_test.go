package video

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

func assertUploadMatches(t *testing.T, expected bool, textsByFileName map[string][]string) {
	for fileName, texts := range textsByFileName {
		for _, text := range texts {
			query, err := ParseQuery(text)
			require.NoError(t, err)
			for _, name := range []string{norm.NFC.String(fileName), norm.NFD.String(fileName)} {
				id := DeriveID("season-", name, false)
				assert.Equal(t, expected, query.MatchesVideo(id, SelectSourceName(id, name)), "text=%q name=%+q", text, name)
			}
		}
	}
}

func TestQueryFindsEveryWordOfAFileName(t *testing.T) {
	assertUploadMatches(t, true, map[string][]string{
		"Łódź nocą.mp4":     {"Lodz", "noca ŁÓDŹ", "season lodz", "Łódź nocą.mp4"},
		"Łódź (2020).mp4":   {"Lodz", "2020"},
		"Zażółć to.mp4":     {"Zazolc"},
		"Москва зимой.mp4":  {"Москва", "ЗИМОЙ, москва"},
		"Müller Straße.mp4": {"Muller", "Mueller", "strasse", "M-ller"},
		"Οδός Işık.mp4":     {"ΟΔΟΣ", "isik"},
		"東京の夜 ❤️.mp4":       {"東京", "夜 ❤️"},
	})
}

func TestQueryTellsDroppedLettersApart(t *testing.T) {
	assertUploadMatches(t, true, map[string][]string{"Łódź nocą.mp4": {"Łódź"}, "Łódź Москва.mp4": {"Łódź"}})
	assertUploadMatches(t, false, map[string][]string{"Фильм d.mp4": {"Łódź", "Сериал d", "?"}, "काम.mp4": {"कम"}, "한.mp4": {"하"}})
}

func TestSourceNameMustHaveTheHashOfTheID(t *testing.T) {
	assert.Equal(t, "Фильм", SelectSourceName(DeriveID("", "Фильм.mp4", false), "Фильм.mp4"))
	assert.Equal(t, "Фильм.mp4", SelectSourceName(DeriveID("", "Фильм.mp4", true), "Фильм.mp4"))
	assert.Equal(t, "Фильм", SelectSourceName(DeriveID("s1_", "Фильм.mp4", false), "Фильм.mp4"))
	assert.Empty(t, SelectSourceName(DeriveID("", "Сериал.mp4", false), "Фильм.mp4"))
	for _, name := range []string{"film.mp4", strings.Repeat("я", maxSourceNameBytes)} {
		assert.Empty(t, SelectSourceName(DeriveID("", name, false), name))
	}
}

// A storage node cannot decode a pull request whose record has such a name.
func TestSourceNameMustBeValidUTF8(t *testing.T) {
	const name = "Кино Th\xe9\xe2tre.mp4"
	assert.Empty(t, SelectSourceName(DeriveID("", name, false), name))
	assert.Empty(t, SelectSourceName(DeriveID("", name, true), name))
}

func TestQueryGuessesLatinLettersWithoutAnASCIIForm(t *testing.T) {
	assertUploadMatches(t, true, map[string][]string{
		"Azərbaycan.mp4": {"Azerbaycan", "AZƏRBAYCAN"}, "Qurʾān.mp4": {"Quran"}, "Ɗanjuma.mp4": {"Danjuma"}, "Guovdageaiŋŋu.mp4": {"Guovdageainnu"},
	})
	assertUploadMatches(t, false, map[string][]string{"Azərbaycan.mp4": {"Danjuma"}, "Déjà Vu.mp4": {"Dojo"}, "コーヒー d.mp4": {"Łódź"}})
}
