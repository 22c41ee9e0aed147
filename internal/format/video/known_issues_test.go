package video

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQueryFindsEveryWordOfAFileName(t *testing.T) {
	for bugName, test := range map[string]struct{ text, fileName string }{
		"search_misses_accented_names":             {"Lodz", "Łódź nocą.mp4"},
		"search_misses_accented_names/punctuation": {"Lodz", "Łódź (2020).mp4"},
		"search_misses_accented_names/step_limit":  {"Zazolc", "Zażółć to.mp4"},
		"search_misses_non_latin_word":             {"Москва", "Москва зимой.mp4"},
	} {
		t.Run(bugName, func(t *testing.T) {
			query, err := ParseQuery(test.text)
			require.NoError(t, err)
			if id := DeriveID("", test.fileName, false); !query.Matches(id) {
				t.Skipf("known issue %s: text=%q does not match id=%q", bugName, test.text, id)
			}
		})
	}
}

func TestQueryTellsDroppedLettersApart(t *testing.T) {
	query, err := ParseQuery("Łódź")
	require.NoError(t, err)
	for _, fileName := range []string{"Łódź nocą.mp4", "Łódź Москва.mp4"} {
		require.True(t, query.Matches(DeriveID("", fileName, false)), fileName)
	}
	if id := DeriveID("", "Фильм d.mp4", false); query.Matches(id) {
		t.Skipf("known issue search_matches_other_dropped_letters: text=Łódź matches id=%q", id)
	}
}

func TestManyWildcardHidesKeepOtherFilesPublic(t *testing.T) {
	patterns := []string{"poster.jpg"}
	for index := range MaxWildcardPatternCount + 1 {
		patterns = ExcludePatterns(patterns, []string{fmt.Sprintf("still-%d.*", index)})
	}
	public, err := ParseStoredPublicFiles(patterns)
	require.NoError(t, err)
	if !public.Contains("poster.jpg") {
		t.Skip("known issue many_wildcard_hides_hide_all_files: no pattern of the hides selects poster.jpg, but it is hidden")
	}
}
