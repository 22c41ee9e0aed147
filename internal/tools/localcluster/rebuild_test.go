package localcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

// A new storage node registers only after the rebuild, which needs a controller.
func TestClusterStartsWithANewStorageNodeDuringARebuild(t *testing.T) {
	stopped := testcluster.Start(t, localcluster.Config{StorageNodes: 12})
	for _, name := range stopped.ListNames(cluster.RoleController) {
		stopped.Terminate(name)
	}
	stopped.RequireCatalogCommand(t, "rebuild")
	stopped.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	stopped.Config.StorageNodes++
	started, err := localcluster.Start(ctx, stopped.Config)
	require.NoError(t, err)
	defer started.Stop()
	require.Empty(t, started.DescribeExits())
}

// A restarted catalog lets no storage node become ready before most of them run.
func TestClusterOfSeveralBatchesRestarts(t *testing.T) {
	defer func(previous int) { *localcluster.MaxStartingProcesses = previous }(*localcluster.MaxStartingProcesses)
	stopped := testcluster.Start(t, localcluster.Config{StorageNodes: 12})
	stopped.Stop()

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	*localcluster.MaxStartingProcesses = 4
	started, err := localcluster.Start(ctx, stopped.Config)
	require.NoError(t, err)
	defer started.Stop()
	require.Empty(t, started.DescribeExits())
}
