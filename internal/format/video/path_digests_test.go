package video

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestPatternsSelectOnlyTheirPaths(t *testing.T) {
	paths := []string{"a.jpg", "b", "b/c.jpg", "d.jpg"}
	listSelected := func(patterns []string) []string {
		public, err := ParseStoredPublicFiles(patterns)
		require.NoError(t, err)
		return slices.DeleteFunc(slices.Clone(paths), func(filePath string) bool {
			require.Equal(t, public.Contains(filePath), public.HasLiteral(filePath))
			return !public.Contains(filePath)
		})
	}
	stored, isExact := BuildDigestPatterns(paths[:2], paths[2:])
	require.True(t, isExact)
	require.Equal(t, paths[:2], listSelected(stored))
	require.Equal(t, paths[1:2], listSelected(ExcludePatterns(stored, []string{"*.jpg"})))
	allowed, err := ParsePublicFiles([]string{"*/*"})
	require.NoError(t, err)
	require.Empty(t, listSelected(RestrictPatterns(stored, allowed)))
	_, err = ParseLongPublicFiles(stored)
	require.Error(t, err)

	stored, isExact = BuildDigestPatterns(paths[:2], paths[1:])
	require.False(t, isExact)
	require.Equal(t, paths[:1], listSelected(stored))
}

func TestLongListHasALimitedPatternCount(t *testing.T) {
	patterns := slices.Repeat([]string{"a.jpg"}, maxPublicPatternCount+1)
	_, err := ParseLongPublicFiles(patterns[1:])
	require.NoError(t, err)
	_, err = ParseLongPublicFiles(patterns)
	require.ErrorContains(t, err, "expected at most")
}
