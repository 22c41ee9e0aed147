package video

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzValidateIDFollowsTheDocumentedPattern(f *testing.F) {
	pattern := regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,127}$`)
	for _, id := range []string{"", "aZ9._-", "0", ".a", "-", "a/b", "a\n", "aé", "a\xff", "a`", "a{", "a@", "a[", "a:", strings.Repeat("a", 128), strings.Repeat("a", 129)} {
		f.Add(id)
	}
	f.Fuzz(func(t *testing.T, id string) { require.Equal(t, pattern.MatchString(id), ValidateID(id) == nil) })
}
