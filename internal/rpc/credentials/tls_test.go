package credentials

import (
	"crypto/tls"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func createCredentials(t testing.TB) *Credentials {
	created, err := Create(t.TempDir(), 1, nil)
	require.NoError(t, err)
	return created
}

// copyCredentials returns the credentials of another machine of the same cluster.
func copyCredentials(t *testing.T, original *Credentials) *Credentials {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(original.Directory)))
	loaded, err := Load(directory)
	require.NoError(t, err)
	return loaded
}

func requireConnection(t *testing.T, client, server *tls.Config, isResumed bool) tls.ConnectionState {
	t.Helper()
	state, err := connectLocally(client, server)
	require.NoError(t, err)
	require.Equal(t, isResumed, state.DidResume)
	return state
}

func TestFirstDialResumesWithAnyNodeAndExchangesKeys(t *testing.T) {
	created := createCredentials(t)
	client := created.NewResumingTLSConfig()
	for range 2 {
		state := requireConnection(t, client, copyCredentials(t, created).NewTLSConfig(), true)
		require.Equal(t, tls.X25519MLKEM768, state.CurveID)
	}
}

func TestNodeWithoutResumptionInteroperates(t *testing.T) {
	created := createCredentials(t)
	resuming, plain := created.NewResumingTLSConfig(), created.NewTLSConfig()
	plain.SessionTicketsDisabled = true
	requireConnection(t, resuming, plain, false)
	requireConnection(t, plain, resuming, false)
	requireConnection(t, resuming, created.NewTLSConfig(), true)
}

func TestTicketOfAnotherClusterIsRefused(t *testing.T) {
	own, foreign := createCredentials(t), createCredentials(t)
	foreignClient := foreign.NewResumingTLSConfig()
	foreignClient.InsecureSkipVerify = true
	_, err := connectLocally(foreignClient, own.NewTLSConfig())
	require.ErrorContains(t, err, "remote error: tls: unknown certificate authority")
	_, err = connectLocally(own.NewResumingTLSConfig(), foreign.NewTLSConfig())
	require.ErrorContains(t, err, "certificate signed by unknown authority")
}

func TestRenewalInvalidatesTicketsWithoutRestart(t *testing.T) {
	created := createCredentials(t)
	other := copyCredentials(t, created)
	client, server := created.NewResumingTLSConfig(), other.NewTLSConfig()
	before := requireConnection(t, client, server, true).PeerCertificates[0]
	require.NoError(t, RenewCertificate(other.Directory))
	after := requireConnection(t, client, server, false).PeerCertificates[0]
	require.NotEqual(t, before.SerialNumber, after.SerialNumber)
	requireConnection(t, client, server, true)
	requireConnection(t, client, created.NewTLSConfig(), false)
}

func TestTicketDoesNotOutliveTheClientCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expiring := createCredentials(t)
		renewed := copyCredentials(t, expiring)
		time.Sleep(certificateLifetime - time.Hour)
		require.NoError(t, RenewCertificate(renewed.Directory))
		client, server := expiring.NewTLSConfig(), renewed.NewTLSConfig()
		requireConnection(t, client, server, false)
		requireConnection(t, client, server, true)
		time.Sleep(2 * time.Hour)
		_, err := connectLocally(client, server)
		require.ErrorContains(t, err, "remote error: tls: expired certificate")

		// A node can start with an expired certificate, and no client accepts it.
		_, err = connectLocally(renewed.NewResumingTLSConfig(), expiring.NewResumingTLSConfig())
		require.ErrorContains(t, err, "certificate has expired")
	})
}
