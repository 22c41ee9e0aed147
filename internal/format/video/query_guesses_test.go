package video

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func assertMatch(t *testing.T, expected bool, text, id string) {
	t.Helper()
	query, err := ParseQuery(text)
	require.NoError(t, err)
	assert.Equal(t, expected, query.Matches(id), "text=%q id=%q", text, id)
}

func TestQueryFindsShortWordsWithSeveralAccents(t *testing.T) {
	for text, name := range map[string]string{"Deja Vu": "Déjà Vu", "deja": "Déjà Vu", "Un ete": "Un été", "Bienvenue a Marly": "Bienvenue à Marly", "eleve": "L'élève"} {
		assertMatch(t, true, text, DeriveID("", name+".mp4", false))
	}
	for _, text := range []string{"o", "to", "Marly cat", "Marly tea"} {
		assertMatch(t, false, text, DeriveID("", "Départ à Marly.mp4", false))
	}
}

func TestQueryDoesNotTakeANumberForAHash(t *testing.T) {
	for _, suffix := range []string{"20240131", "31012024", "00012345"} {
		assertMatch(t, true, "cat", "cat-show-"+suffix)
		for _, name := range []string{"africa-", "athletics-", "live-at-noon-"} {
			assertMatch(t, false, "cat", name+suffix)
		}
	}
	assertMatch(t, false, "cate", "cat-show-20240131")
	assertMatch(t, true, "Cafe Muller", "Caf-M-ller-48213377")
	assertMatch(t, true, "Straße", "Stra-e-48213377")
}
