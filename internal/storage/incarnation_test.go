package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestControllerOfAnotherCatalogIsRefused(t *testing.T) {
	target := startNodes(t, catalogtest.StartCredentials(t, 1), 1)[0]
	_, err := call(t.Context(), target, control.PollStorage, control.StoragePoll{Fence: cluster.Fence{Incarnation: 1, Epoch: 1}})
	require.ErrorContains(t, err, "another catalog")
	_, err = call(t.Context(), target, control.PollStorage, control.StoragePoll{Fence: cluster.Fence{Epoch: 1}})
	require.NoError(t, err)
}

func TestNodeRegistersAgainInALaterIncarnation(t *testing.T) {
	identity, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	target, store := startNodes(t, identity, 1)[0], catalogtest.Open(t, identity)
	outdated, err := store.UpdateNode(ctx, target.Name, func(stored *cluster.Node) error {
		stored.FormatLevel, stored.Zone = 4, "former"
		return nil
	})
	require.NoError(t, err)
	require.NoError(t, store.BeginIncarnation(ctx))
	fence, err := store.GetFence(ctx)
	require.NoError(t, err)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, pollErr := call(ctx, target, control.PollStorage, control.StoragePoll{Fence: fence, Node: outdated})
		stored, err := store.GetNode(ctx, target.Name)
		require.NoError(t, errors.Join(pollErr, err))
		require.Equal(t, []any{uint8(cluster.FormatLevel), ""}, []any{stored.FormatLevel, stored.Zone})
	}, testTimeout, 200*time.Millisecond)
}
