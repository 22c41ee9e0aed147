package faults_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// TestStaleReaderDoesNotWaitForPausedServers is the worst case of P3: the gateway's record names a
// copy that has moved, and 4 other servers are silent.
func TestStaleReaderDoesNotWaitForPausedServers(t *testing.T) {
	started := testcluster.Start(t, localcluster.Config{
		StorageNodes: 13, ExtraFlags: map[cluster.Role][]string{cluster.RoleController: {"--move-grace", "0s"}},
	})
	admin, err := client.New(client.Config{Gateways: started.Gateways, Token: started.Token})
	require.NoError(t, err)
	requests, gateway := newRequester(started.Gateways, started.Token, nil), started.Gateways[0]
	record := requests.upload(gateway, "pilot", requests.newContent(10_000, 1000))
	require.NotNil(t, record, requests.history.list())
	playback := requests.startStream(gateway, record)
	require.NotNil(t, playback, requests.history.list())
	require.Empty(t, requests.readPlaylist(gateway, playback).Error)

	moved := record.Fragments[0][0]
	require.NoError(t, admin.DrainNode(t.Context(), moved))
	require.NoError(t, waitUntil(recoveryTimeout, func(ctx context.Context) error {
		nodes, err := admin.ListNodes(ctx)
		for _, node := range nodes {
			if node.Name == moved && node.State != api.NodeDrained {
				return fmt.Errorf("%s is %s", moved, node.State)
			}
		}
		return err
	}))
	for _, names := range record.Fragments[1:5] {
		require.NoError(t, started.Signal(names[0], syscall.SIGSTOP))
	}
	read := requests.readSegment(gateway, playback, operation{})
	require.Empty(t, read.Error)
	require.Empty(t, checkHistory(requests.history.list(), nil, false))
	require.Less(t, time.Duration(read.Return-read.Call), selection.FailureTimeout, "the read waited until the paused servers counted as failed")
}
