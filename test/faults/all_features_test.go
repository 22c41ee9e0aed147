package faults_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
	"github.com/sovira/vodstore/internal/tools/localcluster"
)

const (
	zoneCount, nodesPerZone = 4, 5
	flashSuffix             = ".flash"
	maxRoundDuration        = 3 * time.Minute
)

// hardDisks are slow enough for windows and read replicas.
var hardDisks = []api.Injection{
	{Channels: 8, ShiftMS: 7, ExpMeanMS: 3, BytesPerSecond: 196e6, HiccupProbability: 0.01, HiccupMS: 400},
	{Channels: 4, ShiftMS: 4, ExpMeanMS: 2, BytesPerSecond: 250e6},
}

// TestAllFeatures runs the default timers, hard disks, read replicas, flash, zones, nginx, edits, the trash and imports at once.
// Each round takes a backup, applies the random faults, fails two zones in turn, and restores the catalog. The clients never stop.
func TestAllFeatures(t *testing.T) {
	runWithPartitions(t, func(executable, directory string) {
		started := testcluster.Start(t, localcluster.Config{
			Executable: executable, Directory: filepath.Join(directory, "cluster"),
			StorageNodes: zoneCount * nodesPerZone, Gateways: 3, ShardCount: shardCount, AllowInjection: true,
			CacheBytes: 8 << 20, StorageCacheBytes: new(int64(4 << 20)),
		})
		hasLoopDevices := moveToLoopDevices(t, started)
		assignZonesAndFlash(t, started)
		faulty := newInjector(t, started, hardDisks, hasLoopDevices)
		clients := newWorkload(t, started.Gateways, started.Token, faulty.authorities)
		clients.proxy = started.StartProxy(t)

		ctx, stopClients := context.WithCancel(t.Context())
		defer stopClients()
		var group sync.WaitGroup
		group.Go(func() { clients.run(ctx) })
		var followed []followedLog
		group.Go(func() { followed = clients.followChangeLog(ctx) })
		group.Go(func() { clients.runEditors(ctx, t) })
		group.Go(func() { clients.runImporter(ctx, t, cmp.Or(os.Getenv(namespaceVariable), executable)) })
		group.Go(func() {
			faulty.requireCounters(ctx, "flash_read_bytes", "window_bytes", "replica", "replica_objects", "forwarded_requests", "forwarding_fallbacks")
		})
		for round := 0; time.Duration(round)*maxRoundDuration < *duration && !t.Failed(); round++ {
			faulty.runRound(round, directory)
		}
		stopClients()
		group.Wait()

		checkFollowedLogs(t, followed, clients.history.list(), faulty.faults.list())

		// The uploads that a restore interrupted are ambiguous. The history shows whether an acknowledged one was.
		started.RequireCatalogCommand(t, "purge", "--all")
		checkLocalRun(t, faulty, clients, directory)
		for _, kind := range []operationKind{kindHide, kindPublish, kindFile, kindUndelete} {
			assert.True(t, slices.ContainsFunc(clients.history.list(), func(past operation) bool { return past.Kind == kind && past.isSuccess() }), "no successful request of kind %s", kind)
		}
		if *duration >= maxRoundDuration { // Nodes evict deleted copies only once a minute.
			faulty.checkFlashIsEmpty()
		}
	})
}

func formatZoneFlag(index int) string { return fmt.Sprint("--zone=zone-", index%zoneCount) }

func assignZonesAndFlash(t *testing.T, started *testcluster.Cluster) {
	names := started.ListNames(cluster.RoleStorage)
	for index, name := range names {
		process := started.GetProcess(name)
		process.Arguments = append(process.Arguments, formatZoneFlag(index), "--flash-dir", process.DataDirectory+flashSuffix, "--flash-bytes", "1GiB")
	}
	started.RestartAndWait(t, names...)
}

func (i *injector) runRound(round int, directory string) {
	operator := &testcluster.Cluster{Cluster: i.cluster}
	formatBackupPath := func(round int) string { return filepath.Join(directory, fmt.Sprint(round, ".backup")) }
	operator.RequireCatalogCommand(i.t, "backup", formatBackupPath(round))
	// The rounds alternate between the latest backup, none and the oldest.
	backupPath := []string{formatBackupPath(round), "", formatBackupPath(0)}[round%3]
	ctx, cancel := context.WithTimeout(i.t.Context(), min(*duration, maxRoundDuration))
	defer cancel()
	i.run(ctx, round)
	for index, kind := range []faultType{
		{"zone-kill", func(n *injection) error { return n.kill(n.claimZone(round)) }},
		{"zone-pause", func(n *injection) error { return n.pause(n.claimZone(round + 1)) }},
		{"restore", func(n *injection) error { return n.restoreCatalog(operator, backupPath) }},
	} {
		(&injection{injector: i, ctx: i.t.Context(), role: "cluster", random: newRandom(fmt.Sprint("round", round), index)}).inject(kind)
	}
}

// claimZone requires that no other fault is in progress.
func (n *injection) claimZone(index int) []*localcluster.Process {
	for _, process := range n.cluster.Processes {
		if slices.Contains(process.Arguments, formatZoneFlag(index)) {
			n.addTarget(process)
		}
	}
	return n.claimed
}

// restoreCatalog follows a power loss of all nodes. It starts all roles at once, so the gateways must themselves wait for
// the rebuild. Only 8 storage nodes start with them, and the last 4 start after the rebuild.
func (n *injection) restoreCatalog(operator *testcluster.Cluster, backupPath string) error {
	gateways := n.claim(cluster.RoleGateway, math.MaxInt)
	lateNodes := n.claim(cluster.RoleStorage, math.MaxInt)[video.DataFragments:]
	unreadNodes := lateNodes[:video.ParityFragments]
	require.NoError(n.t, n.cutPower(n.cluster.Processes))
	n.CatalogLostAt = getTime()
	stopped := operator.ReplaceCatalog(n.t, backupPath)
	if backupPath == "" {
		operator.RequireCatalogCommand(n.t, "rebuild")
	}
	for _, name := range stopped {
		if !slices.Contains(lateNodes, n.cluster.GetProcess(name)) {
			require.NoError(n.t, n.cluster.Restart(name))
		}
	}
	require.NoError(n.t, n.kill(lateNodes[video.ParityFragments:]))
	require.NoError(n.t, waitUntilReady(n.nodeClient, gateways...))
	n.checkRebuiltRecords(unreadNodes)
	require.NoError(n.t, n.kill(unreadNodes))
	require.NoError(n.t, waitUntilReady(n.nodeClient, n.cluster.Processes...))
	return waitUntil(recoveryTimeout, func(ctx context.Context) error {
		references, err := listReferences(ctx, n.catalog)
		if absent := n.listAbsentCopies(references); len(absent) > 0 {
			return fmt.Errorf("records name absent copies after the return of their nodes: %v", absent)
		} else if slices.Contains(slices.Collect(maps.Values(references[""])), referenceHome) {
			return fmt.Errorf("fragments have no home after the return of all nodes: %v", references[""])
		}
		return err
	})
}

// checkRebuiltRecords requires that the recorded copies exist after a rebuild, also on unreadNodes.
func (n *injection) checkRebuiltRecords(unreadNodes []*localcluster.Process) {
	var absent []storedFile
	var after map[string]map[string]reference
	require.NoError(n.t, waitUntil(recoveryTimeout, func(ctx context.Context) error {
		before, err := listReferences(ctx, n.catalog)
		if err == nil {
			absent = n.listAbsentCopies(before)
			after, err = listReferences(ctx, n.catalog)
		}
		return err
	}))
	for _, file := range absent {
		if after[file.node][file.key] >= referenceExtra {
			isUnread := slices.ContainsFunc(unreadNodes, func(process *localcluster.Process) bool { return process.Name == file.node })
			n.t.Errorf("%s: a rebuilt record names the absent copy %s on %s; reference=%d, isUnread=%t", formatTime(getTime()), file.key, file.node, after[file.node][file.key], isUnread)
		}
	}
}
