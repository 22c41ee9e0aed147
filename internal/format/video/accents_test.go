package video

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
)

func TestQueryRestoresAccentsByHash(t *testing.T) {
	query, err := ParseQuery("Priste")
	require.NoError(t, err)
	assert.True(t, query.Matches(DeriveID("", "Příště", true)), "a whole name may exceed maxRestorationSteps")
	namesByText := map[string][]string{
		"Lodz":    {"Łódź", "Łódź at night", "Visit Łódź", "poland/Łódź", "trips/poland/Łódź at night", "Łódź - 2020"},
		"Ca va":   {"Ça va", "Ça va bien"},
		"Stastny": {"Šťastný", "Šťastný den"},
		"Other":   {"Фильм d", "Ýa va"},
	}
	for text := range namesByText {
		for _, spelling := range []string{text, strings.ToLower(text)} {
			query, err := ParseQuery(spelling)
			require.NoError(t, err)
			for matchingText, names := range namesByText {
				for _, name := range names {
					for _, id := range []string{DeriveID("", name, true), DeriveID("2030-", name, true)} {
						assert.Equal(t, text == matchingText && text != "Other", query.Matches(id), "text=%q name=%q id=%q", spelling, name, id)
					}
					if text == matchingText && text != "Other" {
						assert.True(t, query.Matches(DeriveID("", norm.NFD.String(name), true)), "text=%q name=%q in NFD", spelling, name)
					}
				}
			}
		}
	}
}

// The ID has one-letter parts with which the text aligns.
func BenchmarkAccentRestoration(b *testing.B) {
	query, err := ParseQuery("Lodz")
	require.NoError(b, err)
	id := DeriveID("", "L'armée d'ombres", true)
	for b.Loop() {
		query.Matches(id)
	}
}
