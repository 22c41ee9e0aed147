package secrets

import (
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/rpc/credentials"
)

func createStore(t *testing.T) *Store {
	loaded, err := credentials.Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	_, err = loaded.AddScopedToken("editor", []string{"upload"})
	require.NoError(t, err)
	store := &Store{Credentials: loaded, Logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, store.Initialize())
	return store
}

func TestCopyInPlaceRevokesNoSecret(t *testing.T) {
	for name, copyDuration := range map[string]time.Duration{
		credentials.ScopedTokensFile: 900 * time.Millisecond, credentials.TokensFile: 1900 * time.Millisecond, credentials.SigningKeysFile: 1900 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			for _, certificatePath := range []string{"", "missing.crt"} { // The second is a lasting error of another file.
				synctest.Test(t, func(t *testing.T) {
					store := createStore(t)
					store.TLSCertificate = certificatePath
					expected, path := store.Load(), store.Credentials.Path(name)
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					go store.Run(t.Context())
					time.Sleep(3950 * time.Millisecond)
					require.NoError(t, os.Truncate(path, 0))
					time.Sleep(copyDuration)
					require.NoError(t, os.WriteFile(path, content, 0o600))
					for range 4 {
						actual := *store.Load()
						actual.HasReloadError = false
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
		store := createStore(t)
		previous := store.Load()
		go store.Run(t.Context())
		time.Sleep(time.Millisecond)
		replaceFiles := func(content string, delay time.Duration) *Set {
			for _, name := range []string{credentials.TokensFile, credentials.ScopedTokensFile, credentials.SigningKeysFile} {
				require.NoError(t, os.WriteFile(store.Credentials.Path(name), []byte(content), 0o600))
			}
			time.Sleep(delay)
			return store.Load()
		}
		actual := replaceFiles("new-secret-0123456789\ninvalid\n", 2*time.Second)
		require.Empty(t, actual.scopedTokens)
		require.Len(t, actual.fullTokens, 1)
		require.NotEqual(t, previous.fullTokens, actual.fullTokens)
		require.EqualValues(t, []string{"new-secret-0123456789"}, actual.AcceptedKeys)
		require.True(t, actual.HasReloadError)

		actual = replaceFiles("", 3*time.Second)
		require.Empty(t, actual.fullTokens)
		require.Empty(t, actual.AcceptedKeys)
		require.EqualValues(t, []string{"new-secret-0123456789"}, actual.SigningKeys)
	})
}
