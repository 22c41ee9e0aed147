package credentials

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseScopedToken(f *testing.F) {
	for _, scopes := range []string{"links,upload", "links,", "all", ""} {
		f.Add("v1 website " + DigestToken("token") + " " + scopes)
	}
	f.Add("v1 a " + DigestToken("token") + " links\nv1 b " + DigestToken("other") + " delete")
	f.Fuzz(func(t *testing.T, line string) {
		if token, err := parseScopedToken(line); err == nil {
			require.Len(t, strings.Fields(line), 4)
			require.NotEmpty(t, token.Scopes)
			require.Subset(t, AllScopes, token.Scopes)
		}
	})
}

func TestScopedTokensMayStartWithAByteOrderMark(t *testing.T) {
	loaded := &Credentials{Directory: t.TempDir()}
	require.NoError(t, os.WriteFile(loaded.Path(ScopedTokensFile), []byte("\ufeffv1 website "+DigestToken("token")+" links\r\n"), 0o600))
	tokens, err := loaded.ReadScopedTokens()
	require.NoError(t, err)
	require.Len(t, tokens, 1)
	require.NoError(t, loaded.RevokeScopedToken("website"))
}
