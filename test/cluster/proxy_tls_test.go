package cluster_test

import (
	"encoding/pem"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

func TestProxyVerifiesTheCertificateOfAGateway(t *testing.T) {
	t.Parallel()
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	gateway.Config.ErrorLog = log.New(io.Discard, "", 0)
	gateway.StartTLS()
	t.Cleanup(gateway.Close)
	authorityPath := filepath.Join(t.TempDir(), "authority.crt")
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: gateway.Certificate().Raw}), 0o600))

	mocks := &testcluster.Cluster{Cluster: &localcluster.Cluster{}}
	for certificateName, expected := range map[string]int{gateway.Certificate().DNSNames[0]: http.StatusOK, "other.invalid": http.StatusBadGateway} {
		proxy := harness{Cluster: mocks, gateway: mocks.StartProxyForHTTPS(t, gateway.Listener.Addr().String(), certificateName, authorityPath)}
		for _, target := range []string{"/watch", "/play/film/token.m3u8", "/play/film/0123456789abcdef0123456789abcdef/token/0.ts"} {
			proxy.get(t, target).requireStatus(t, expected)
		}
	}
}
