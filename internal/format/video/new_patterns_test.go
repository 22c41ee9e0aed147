package video

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestShellNegationIsRefusedOnlyInNewPatterns(t *testing.T) {
	for _, pattern := range []string{`[!s]*`, `a/[0-9][!0-9]`, `\\[!s]`, `[!\]]`} {
		assert.ErrorContains(t, CheckNewPatterns([]string{"a", pattern}, []string{"a"}), "write [^", pattern)
		assert.NoError(t, CheckNewPatterns([]string{"a", pattern}, []string{pattern}))
	}
	assert.NoError(t, CheckNewPatterns([]string{`[^s]*`, `\[!s]*`, `[\!s]`, `[s!]`, `[a[!s]`, `poster [!].jpg`, `a[!b`}, nil))
	stored, err := ParseStoredPublicFiles([]string{`[!s]*`})
	assert.True(t, err == nil && stored.Contains("still.jpg") && !stored.Contains("poster.jpg"))
}
