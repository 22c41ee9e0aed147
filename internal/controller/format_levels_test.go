package controller

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestRegisteredFormatLevelsFollowTheRunningProcesses(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 0, 1)
	mux := http.NewServeMux()
	control.GetFormatLevel.Handle(mux, func(context.Context, *control.Empty) (*control.NodeFormatLevel, error) {
		return &control.NodeFormatLevel{Name: "upgraded-again", FormatLevel: cluster.FormatLevel}, nil
	})
	currentRelease, earlierRelease := c.serve(mux), c.serve(http.NotFoundHandler())
	nodes := map[string]struct {
		address                    string
		storedLevel, expectedLevel uint8
	}{
		"downgraded-to-v0.4.0":  {earlierRelease, cluster.FormatLevel, 0},
		"running-v0.6.0":        {earlierRelease, 2, 2},
		"down":                  {c.serve(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })), cluster.FormatLevel, cluster.FormatLevel},
		"address-of-other-node": {currentRelease, 0, 0},
		"upgraded-again":        {currentRelease, 0, cluster.FormatLevel},
	}
	for name, node := range nodes {
		_, _, err := c.catalog.RegisterNode(t.Context(), cluster.Node{Name: name, Role: cluster.RoleGateway, Address: node.address})
		require.NoError(t, err)
		_, err = c.catalog.UpdateNode(t.Context(), name, func(stored *cluster.Node) error {
			stored.FormatLevel = node.storedLevel
			return nil
		})
		require.NoError(t, err)
	}
	require.NoError(t, correctFormatLevels(t.Context(), c.catalog, control.NewHTTPClient(c.credentials.NewTLSConfig())))
	for name, node := range nodes {
		stored, err := c.catalog.GetNode(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, node.expectedLevel, stored.FormatLevel, name)
	}
}
