package credentials

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplacementOfALinkedSecretReachesItsTarget(t *testing.T) {
	linkPath, targetPath := filepath.Join(t.TempDir(), TokensFile), filepath.Join(t.TempDir(), "shared-tokens")
	require.NoError(t, os.WriteFile(targetPath, []byte("retired"), 0o600))
	require.NoError(t, os.Symlink(targetPath, linkPath))
	require.NoError(t, writeFile(linkPath, []byte("current")))
	for _, path := range []string{linkPath, targetPath} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "current", string(content), path)
	}
}
