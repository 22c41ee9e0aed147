package operations_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestDownloadKeepsAFileThatWasCreatedMeanwhile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{StorageNodes: 12, Gateways: 1})
	f.uploadSynthetic(t, "film")
	outputPath := filepath.Join(t.TempDir(), "output")
	flags := f.startInterceptingProxy(t, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/source") {
			assert.NoError(t, os.WriteFile(outputPath, []byte("other"), 0o600))
		}
	})
	result := f.runCommand(t, nil, append([]string{"download", "film", outputPath}, flags...)...)
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "--force")
	content, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Equal(t, "other", string(content))

	require.NoError(t, os.Remove(outputPath))
	f.requireSuccess(t, "download", "film", outputPath)
	paths, err := filepath.Glob(outputPath + "*")
	require.NoError(t, err)
	require.Equal(t, []string{outputPath}, paths)
}
