package video

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

func TestQueryMatchesDerivedIDs(t *testing.T) {
	for _, test := range []struct {
		name              string
		matching, missing []string
	}{
		{"Nature S02E07 Penguins.mkv", []string{"Penguins", "penguin", "penguins nature", "s02 e07", "s02e07.penguins", "Pénguins"}, []string{"Pelicans", "penguins s03", "Penguinsa", "日本語", "-"}},
		{"Spider-Man.mp4", []string{"spiderman", "Spider-Man.mp4"}, []string{"spideraman"}},
		{"Café Müller.mp4", []string{"Cafe", "café", "Cafe\u0301", "Muller", "cafe müller", "Café Müller.mp4"}, []string{"Cafeteria", "Caf3", "Coffee", "日本語", "x"}},
		{"Élodie et Noël.mov", []string{"Elodie", "noel", "ÉLODIE"}, []string{"Melanie"}},
		{"Große Straße.mp4", []string{"strasse", "Straße"}, []string{"strasse 1000"}},
		{"日本語.mp4", []string{"日本語", "日本語.mp4"}, []string{"中文"}},
	} {
		for _, form := range []norm.Form{norm.NFC, norm.NFD} {
			id := DeriveID("", form.String(test.name), false)
			for expected, texts := range map[bool][]string{true: test.matching, false: test.missing} {
				for _, text := range texts {
					query, err := ParseQuery(text)
					require.NoError(t, err)
					assert.Equal(t, expected, query.Matches(id), "text=%q id=%q", text, id)
				}
			}
		}
	}
}

func TestQueryLengthIsLimited(t *testing.T) {
	for _, text := range []string{"", "  ", strings.Repeat("a", maxQueryLength+1)} {
		_, err := ParseQuery(text)
		require.ErrorContains(t, err, "expected 1 to 256")
	}
}

func FuzzQueryMatchesItsOwnName(f *testing.F) {
	f.Add("Café Müller.mp4")
	f.Add("\xff.\u0301")
	f.Fuzz(func(t *testing.T, name string) {
		name = strings.TrimSpace(norm.NFC.String(name))
		if query, err := ParseQuery(name); err == nil {
			require.True(t, query.Matches(DeriveID("", name, false)))
		}
	})
}

func BenchmarkQueryMismatch(b *testing.B) {
	query, err := ParseQuery("pilot episode")
	require.NoError(b, err)
	for _, id := range []string{"Nature-Documentary-Part-12", "video-00012345", "Caf-M-ller-1f0c39ab"} {
		b.Run(id, func(b *testing.B) {
			for b.Loop() {
				query.Matches(id)
			}
		})
	}
}
