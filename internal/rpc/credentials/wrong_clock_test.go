package credentials

import (
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The clock of a synctest bubble is in the year 2000.
func TestClockBeforeTheIssueTimeAcceptsCertificates(t *testing.T) {
	created := createCredentials(t)
	authority, err := tls.LoadX509KeyPair(created.Path(AuthorityFile), created.Path(AuthorityKeyFile))
	require.NoError(t, err)
	leaf := created.keys.Load().certificate.Leaf
	authority.Leaf.NotBefore, leaf.NotBefore = time.Now().Add(-48*time.Hour), time.Now().Add(-24*time.Hour) // as issued by v0.6.0
	require.NoError(t, writeCertificate(created.Path(AuthorityFile), authority.Leaf, authority.Leaf, authority.Leaf.PublicKey, authority.PrivateKey))
	require.NoError(t, writeCertificate(created.Path(CertificateFile), leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey))
	original, renewed := copyCredentials(t, created), copyCredentials(t, created)
	require.NoError(t, RenewCertificate(renewed.Directory))
	synctest.Test(t, func(t *testing.T) {
		requireConnection(t, original.NewTLSConfig(), original.NewTLSConfig(), false)
		requireConnection(t, original.NewTLSConfig(), renewed.NewTLSConfig(), false)
		restarted := copyCredentials(t, renewed)
		requireConnection(t, restarted.NewTLSConfig(), renewed.NewTLSConfig(), false)
	})
}
