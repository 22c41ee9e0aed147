package video

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func FuzzDerivedIDIsValid(f *testing.F) {
	for _, name := range []string{"", ".mp4", "日本語.mp4", "-_-", "a/b c.MOV", strings.Repeat("a", 300), strings.Repeat("é1", 100)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) { require.NoError(t, ValidateID(DeriveID("", name, false))) })
}

func TestDerivedIDsDifferInWhatTheyDrop(t *testing.T) {
	long := strings.Repeat("a", 200)
	for first, second := range map[string]string{"Фильм 2.mp4": "Сериал 2.mp4", "日本語.mp4": "中文.mp4", long + "1.mp4": long + "2.mp4"} {
		assert.NotEqual(t, DeriveID("p-", first, false), DeriveID("p-", second, false))
	}
}

func TestPublicFiles(t *testing.T) {
	paths := []string{"a.jpg", "a[1].jpg", "a1.jpg", "stills/b.jpg", "stills/raw/c.jpg", "stills.txt"}
	for pattern, expected := range map[string][]string{
		"*": paths, "*.jpg": paths[:3], `a\[1].jpg`: paths[1:2], "a[1].jpg": paths[2:3], "stills": paths[3:5], "stills/": paths[3:5], "*/*.jpg": paths[3:4],
	} {
		public, err := ParsePublicFiles([]string{pattern})
		require.NoError(t, err)
		assert.Equal(t, expected, slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !public.Contains(path) }), pattern)
	}
	for _, patterns := range [][]string{{""}, {"."}, {"/a"}, {"../a"}, {"a["}, {`a\`}, slices.Repeat([]string{"*"}, MaxWildcardPatternCount+1), slices.Repeat([]string{"a"}, maxPublicPatternBytes)} {
		_, err := ParsePublicFiles(patterns)
		assert.Error(t, err, patterns[0])
	}
}

func FuzzIfMatchNeedsTheEntityTag(f *testing.F) {
	record := &Record{Version: Version{1}}
	tag := record.Version.FormatEntityTag()
	for _, condition := range []string{tag, `"a,b", ` + tag, `"*"`, `*, "a"`, record.Version.String()} {
		f.Add(condition)
	}
	f.Fuzz(func(t *testing.T, condition string) {
		if ValidateCondition("If-Match", condition) == nil && (Precondition{IfMatch: condition}).Check(record) == nil {
			require.True(t, condition == "*" || strings.Contains(condition, tag))
		}
	})
}

func TestExcludedPatternsAreNotPublic(t *testing.T) {
	stored := ExcludePatterns(ExcludePatterns([]string{"thumbnails", "*.jpg"}, []string{"thumbnails/1.jpg"}), []string{"secret*"})
	require.Equal(t, stored, ExcludePatterns(stored, []string{"secret*"}))
	public, err := ParseStoredPublicFiles(stored)
	require.NoError(t, err)
	for filePath, expected := range map[string]bool{"thumbnails/0.jpg": true, "poster.jpg": true, "thumbnails/1.jpg": false, "secret.jpg": false, "notes.txt": false} {
		require.Equal(t, expected, public.Contains(filePath), filePath)
	}
	_, err = ParsePublicFiles(stored)
	require.Error(t, err, "neither a client nor an earlier release may take the exclusions for patterns")
	require.Empty(t, ExcludePatterns(nil, []string{"poster.jpg"}))
	for index := range MaxWildcardPatternCount {
		stored = ExcludePatterns(stored, []string{fmt.Sprint(index, "*")})
	}
	require.Equal(t, MaxWildcardPatternCount+1, countWildcards(stored[slices.Index(stored, exclusionSeparator):]))
	var longPatterns []string
	for index := range maxPublicPatternBytes / maxPatternLength {
		longPatterns = append(longPatterns, fmt.Sprintf("%0*d", maxPatternLength, index))
	}
	require.Empty(t, ExcludePatterns(stored, longPatterns))
}
