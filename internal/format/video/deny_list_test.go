package video

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDenyListMatchesEveryNormalizationForm(t *testing.T) {
	const composed, decomposed = "\u00e4", "a\u0308"
	for _, form := range []string{composed, decomposed} {
		for _, pattern := range []string{form + form + ".jpg", form + "?.*", "[b" + form + "]" + form + "*", "*" + form + ".jpg"} {
			var list DenyList
			require.NoError(t, list.Hide([]string{pattern}, false))
			for _, name := range []string{composed + composed, composed + decomposed, decomposed + decomposed} {
				require.True(t, list.NewMatcher().Hides(name+".jpg"), "pattern %+q, name %+q", pattern, name)
			}
			require.False(t, list.NewMatcher().Hides("aa.jpg"), "pattern %+q", pattern)
		}
	}
}

func TestPublishKeepsTheHidesOfOtherFiles(t *testing.T) {
	var list DenyList
	require.NoError(t, list.Hide([]string{"absent.jpg", "stills/"}, false))
	require.NoError(t, list.Hide([]string{"*.jpg"}, false))
	changed, err := list.Publish([]string{"*.jpg", "stills/a*"}, []string{"poster.jpg", "stills/a[1].jpg"}, true)
	require.NoError(t, err)
	require.Equal(t, []string{"*.jpg", "stills"}, changed)
	require.Equal(t, []DenyEntry{{Pattern: "absent.jpg"}, {Pattern: "stills", Exceptions: []string{`stills/a\[1].jpg`}}}, list.Entries)
	require.False(t, list.NewMatcher().Hides("stills/a[1].jpg"))
	require.NoError(t, list.Hide([]string{"stills"}, false))
	require.True(t, list.NewMatcher().Hides("stills/a[1].jpg"))
}

func TestFullDenyListAcceptsAPatternThatCoversItsEntries(t *testing.T) {
	for format, count := range map[string]int{"s/%d": maxDenyEntryCount, "s/%d*": maxDeniedWildcardCount} {
		var list DenyList
		var patterns []string
		for index := range count {
			patterns = append(patterns, fmt.Sprintf(format, index))
		}
		require.NoError(t, list.Hide(patterns, false))
		require.ErrorIs(t, list.Hide([]string{"poster*"}, false), ErrDenyListFull)
		require.Len(t, list.Entries, count)
		require.NoError(t, list.Hide([]string{"poster*", "s"}, false))
		require.Equal(t, []DenyEntry{{Pattern: "poster*"}, {Pattern: "s"}}, list.Entries)
	}
}

func TestWildcardAgreesWithPathMatch(t *testing.T) {
	random, tokens := rand.New(rand.NewPCG(1, 2)), []string{"a", "]", "*", "?", "[a]", `[\]]`, "[^a]", `\*`, `\\`, `\a`, "/"}
	joinRandom := func(items []string) (text string) {
		for range 1 + random.IntN(4) {
			text += items[random.IntN(len(items))]
		}
		return text
	}
	for range 200_000 {
		if pattern, name := joinRandom(tokens), joinRandom([]string{"a", "]", "*", `\`, "/"}); hasWildcard(pattern) {
			expected, _ := path.Match(pattern, name)
			require.Equal(t, expected, new(newWildcard(pattern)).matches(name), "pattern %q, name %q", pattern, name)
			if expected && fs.ValidPath(pattern) && fs.ValidPath(name) {
				require.True(t, NewPatternMatcher([]string{pattern}).Hides(name), "pattern %q, name %q", pattern, name)
			}
		}
	}
}

func TestExclusionMatchesADecomposedName(t *testing.T) {
	public, err := ParseStoredPublicFiles(ExcludePatterns([]string{"*"}, AddNormalForms([]string{"caf?.jpg"})))
	require.NoError(t, err)
	require.False(t, public.Contains("cafe\u0301.jpg"))
}
