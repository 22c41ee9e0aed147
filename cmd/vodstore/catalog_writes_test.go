//go:build linux

package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestCatalogCommandsUseTheTimeOfTheCluster(t *testing.T) {
	identity := catalogtest.StartCredentials(t, 1)
	store := catalogtest.Open(t, identity)
	for index := range 2 {
		server := httptest.NewUnstartedServer(http.NotFoundHandler())
		server.TLS = identity.NewTLSConfig()
		server.StartTLS()
		defer server.Close()
		_, _, err := store.RegisterNode(t.Context(), cluster.Node{Name: fmt.Sprint("gateway-", index), Role: cluster.RoleGateway, Address: server.Listener.Addr().String()})
		require.NoError(t, err)
	}
	readSlowClock := func() time.Time { return time.Now().Add(-8 * 24 * time.Hour) }
	store.SetClock(readSlowClock)
	require.NoError(t, synchronizeClock(t.Context(), store, identity, readSlowClock))
	require.WithinDuration(t, time.Now(), store.Now(), time.Minute)
}
