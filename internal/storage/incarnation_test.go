package storage

import (
	"testing"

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
