package client_test

import (
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/client"
)

func TestGatewayWithAnInvalidCertificateIsSkipped(t *testing.T) {
	succeed := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	untrusted, healthy := httptest.NewUnstartedServer(succeed), httptest.NewServer(succeed)
	untrusted.Config.ErrorLog = log.New(io.Discard, "", 0)
	untrusted.StartTLS()
	defer untrusted.Close()
	defer healthy.Close()
	require.NoError(t, startClient(t, client.Config{Gateways: []string{untrusted.URL, healthy.URL}}).DeleteVideo(t.Context(), "clip"))
	alone := startClient(t, client.Config{Gateways: []string{untrusted.URL}, RetryTimeout: time.Hour})
	require.ErrorContains(t, alone.DeleteVideo(t.Context(), "clip"), "certificate")
}
