package video

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestrictionKeepsAnExactPathOnlyIfItIsListed(t *testing.T) {
	restrictFiles := func(stored []string, allowedPatterns ...string) *PublicFiles {
		allowed, err := ParsePublicFiles(allowedPatterns)
		require.NoError(t, err)
		restricted := RestrictPatterns(stored, allowed)
		require.Equal(t, restricted, RestrictPatterns(restricted, allowed))
		files, err := ParsePublicFiles(restricted)
		require.NoError(t, err)
		return files
	}
	for pattern, filePath := range map[string]string{"keys/a.key": "keys/a.key", `\[1]/a.key`: "[1]/a.key", "^/a.key": "^/a.key", "é/a.key": "é/a.key"} {
		for _, allowed := range []string{"*", "*/*.key", pattern} {
			files := restrictFiles([]string{pattern}, allowed)
			require.True(t, files.Contains(filePath))
			require.False(t, files.Contains("x/a.key"))
			require.Equal(t, allowed == pattern, files.HasLiteral(filePath), "pattern=%q allowed=%q", pattern, allowed)
		}
	}
	var paths []string
	for index := range 2 * MaxWildcardPatternCount {
		paths = append(paths, fmt.Sprintf("keys/%d.key", index))
	}
	digests, _ := BuildDigestPatterns(paths, nil)
	for _, stored := range [][]string{paths, digests} {
		files := restrictFiles(stored, "*")
		for _, filePath := range paths {
			require.False(t, files.HasLiteral(filePath))
		}
	}
}
