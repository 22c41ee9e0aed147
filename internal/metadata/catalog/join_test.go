package catalog_test

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestRunningGatewayRegistersAgainAfterARecoveryButNotInAnEmptyCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, logger := memoryetcd.Start(t, 1), slog.New(slog.DiscardHandler)
		client := store.Connect()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		require.NoError(t, client.BeginIncarnation(ctx))
		gateway, fence, err := client.JoinCluster(ctx, cluster.Node{Name: "gateway", Role: cluster.RoleGateway}, logger)
		require.NoError(t, err)
		go client.KeepRegistration(ctx, gateway, fence, logger)

		store.Reset(make(memoryetcd.History, 1))
		time.Sleep(time.Minute)
		require.Empty(t, store.GetHistory()[0])

		require.NoError(t, client.BeginIncarnation(ctx))
		time.Sleep(time.Minute)
		_, err = client.GetNode(ctx, gateway.Name)
		require.NoError(t, err)
	})
}
