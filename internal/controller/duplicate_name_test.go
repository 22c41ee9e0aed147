package controller

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestControllerWithTheLeadersNameStaysAStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1)
		first, err := store.Connect().Campaign(t.Context(), cluster.Node{Name: "controller", Address: "first:1"})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() { _ = first.Maintain(ctx) }()
		_, err = store.Connect().Campaign(ctx, cluster.Node{Name: "controller", Address: "second:1"})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestLeaderTakesItsRegistrationBackFromADuplicate(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 1, 1)
	term, _ := c.startLeader()
	duplicate, _, err := c.catalog.RegisterNode(t.Context(), cluster.Node{Name: term.name, Role: cluster.RoleController, Address: "127.0.0.1:1"})
	require.NoError(t, err)
	c.waitUntil(func(t *assert.CollectT) {
		registered, err := c.catalog.GetNode(c.t.Context(), term.name)
		require.NoError(t, err)
		require.NotEqual(t, duplicate.Address, registered.Address)
	})
}
