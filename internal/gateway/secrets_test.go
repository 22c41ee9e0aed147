package gateway

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func createGatewayWithSecrets(t *testing.T) *gateway {
	loaded, err := credentials.Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	_, err = loaded.AddScopedToken("editor", []string{"upload"})
	require.NoError(t, err)
	g := &gateway{node: &node.Node{Credentials: loaded, Logger: slog.New(slog.DiscardHandler)}}
	require.NoError(t, g.loadSecrets())
	return g
}

func TestCopyInPlaceRevokesNoSecret(t *testing.T) {
	for name, copyDuration := range map[string]time.Duration{
		credentials.ScopedTokensFile: 900 * time.Millisecond, credentials.TokensFile: 1900 * time.Millisecond, credentials.SigningKeysFile: 1900 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			for _, certificatePath := range []string{"", "missing.crt"} { // The second is a lasting error of another file.
				synctest.Test(t, func(t *testing.T) {
					g := createGatewayWithSecrets(t)
					g.config.TLSCertificate = certificatePath
					expected, path := g.secrets.Load(), g.node.Credentials.Path(name)
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					go g.reloadSecrets(t.Context())
					time.Sleep(3950 * time.Millisecond)
					require.NoError(t, os.Truncate(path, 0))
					time.Sleep(copyDuration)
					require.NoError(t, os.WriteFile(path, content, 0o600))
					for range 4 {
						actual := *g.secrets.Load()
						actual.hasReloadError = false
						require.Equal(t, *expected, actual)
						time.Sleep(time.Second)
					}
				})
			}
		})
	}
}

func TestRemovalAppliesWithinTwoSecondsBesideAnInvalidLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := createGatewayWithSecrets(t)
		previous := g.secrets.Load()
		go g.reloadSecrets(t.Context())
		time.Sleep(time.Millisecond)
		replaceFiles := func(content string, delay time.Duration) *secrets {
			for _, name := range []string{credentials.TokensFile, credentials.ScopedTokensFile, credentials.SigningKeysFile} {
				require.NoError(t, os.WriteFile(g.node.Credentials.Path(name), []byte(content), 0o600))
			}
			time.Sleep(delay)
			return g.secrets.Load()
		}
		actual := replaceFiles("new-secret-0123456789\ninvalid\n", 2*time.Second)
		require.Empty(t, actual.scopedTokens)
		require.Len(t, actual.fullTokens, 1)
		require.NotEqual(t, previous.fullTokens, actual.fullTokens)
		require.EqualValues(t, []string{"new-secret-0123456789"}, actual.signingKeys)
		require.True(t, actual.hasReloadError)

		actual = replaceFiles("", 3*time.Second)
		require.Empty(t, actual.fullTokens)
		require.Equal(t, temporarySigningKeys, actual.signingKeys)
	})
}
