package recovery

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamagedLogLowersTheLimitOfUnreadNodes(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		require.NoError(f, os.WriteFile(filepath.Join(f.nodes[5].directory, "markers.log"), []byte("\nnot base64\n"), 0o600))
		f.setDownNodes(1, 4)
		f.replaceCatalog(nil)
		require.NotNil(f, f.runRebuilder())
		f.setDownNodes(1, 3)
		require.Nil(f, f.runRebuilder())
	})
}
