package controller

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestLeaderAnswersACallerWithANewerFenceOnlyIfTheCatalogConfirmsIt(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 1, 1)
	term, process := c.newIdleLeader(), &Process{Node: &node.Node{Mux: http.NewServeMux()}}
	process.term.Store(term)
	handleOnLeader(process, control.ListNodes, (*leader).serveNodes)
	address, client := c.serve(process.Mux), control.NewHTTPClient(c.credentials.NewTLSConfig())
	listNodes := func(fence cluster.Fence) error {
		_, err := control.ListNodes.CallLeader(t.Context(), client, fence, address, &control.Empty{})
		return err
	}
	newer := term.catalog.Fence
	newer.Epoch++
	require.NoError(t, listNodes(newer))
	c.catalog.Close()
	require.NoError(t, listNodes(term.catalog.Fence), "an outage of the catalog ends no term")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(listNodes(newer)))
	require.ErrorIs(t, term.awaitSuccessor(t.Context()), election.ErrDeposed)
}

func TestLeaderWithoutCatalogEndsItsTermWhenANodeRefusesItsFence(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 1, 1)
	term := c.electLeader()
	c.catalog.Close()
	refusalOfRelease := connect.NewError(connect.CodeFailedPrecondition, errors.New("stale controller: fence {Incarnation:0 Epoch:1} precedes {Incarnation:0 Epoch:2}"))
	term.fleet.RecordPoll(term.fleet.SetNodes(t.Context(), []cluster.Node{c.getNode(1).Node})[0], health.PollResult{Err: refusalOfRelease})
	ctx, cancel := context.WithTimeout(t.Context(), convergenceTimeout)
	defer cancel()
	require.ErrorIs(t, term.run(ctx, func() {}), election.ErrDeposed)
}
