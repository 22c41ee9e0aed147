package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

// TestRestore replaces the catalog with a backup that precedes writes, storage faults, repairs and
// drains. The history must stay linearizable across the restore.
func TestRestore(t *testing.T) {
	directory := filepath.Join(cmp.Or(*outputDirectory, t.TempDir()), t.Name())
	loadMediaFiles(t, directory)
	faulty := startInjector(t, cmp.Or(*executableFlag, testcluster.BuildExecutable(t)), directory)
	clients := newWorkload(t, faulty.cluster.Gateways, faulty.cluster.Token, faulty.authorities)
	operator, backupPath := &testcluster.Cluster{Cluster: faulty.cluster}, filepath.Join(directory, "catalog.backup")

	ctx, cancel := context.WithTimeout(t.Context(), *duration/2)
	defer cancel()
	var group sync.WaitGroup
	group.Go(func() { clients.run(ctx) })
	time.Sleep(*duration / 10)
	operator.RequireCatalogCommand(t, "backup", backupPath)
	for index := range video.ParityFragments {
		group.Go(func() {
			faulty.runLane(ctx, newRandom("storage", index), cluster.RoleStorage, time.Second, storageFaults)
		})
	}
	faulty.runLane(ctx, newRandom("operator", 0), cluster.RoleStorage, time.Second, operatorFaults)
	group.Wait()
	faulty.checkFiles() // The files of an upload that was just aborted would be left to the operator.

	for _, name := range operator.ReplaceCatalog(t, backupPath) {
		require.NoError(t, operator.Restart(name))
	}
	require.NoError(t, waitUntilReady(faulty.nodeClient, operator.Processes...))
	clients.httpClient.CloseIdleConnections()
	require.NoError(t, waitUntil(recoveryTimeout, func(ctx context.Context) error {
		isSuspended, err := faulty.catalog.IsDeletionSuspended(ctx, 0)
		if err == nil && isSuspended {
			err = fmt.Errorf("deletion is still suspended after the restore of %s", backupPath)
		}
		return err
	}))
	clients.checkRedundancy(t)
	clients.checkCollection(t)
	reportResult(t, clients.history.list(), faulty.faults.list())
}
