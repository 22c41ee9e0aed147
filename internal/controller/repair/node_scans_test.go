package repair

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/platform/wait"
)

const zoneSize, scanTimePerNode = 150, time.Second

// scanFixture is a fleet whose catalog takes scanTimePerNode for the records of each node.
type scanFixture struct {
	*Repairer
	polled []*health.PolledServer

	mutex        sync.Mutex
	scannedNodes []video.NodeID // by the scans that have finished
	runningCount int
}

func (f *scanFixture) ShardCount() int { return 1 }

func (f *scanFixture) ScanNodePlacements(ctx context.Context, _ int, nodes []video.NodeID, _ func(*video.Placement) error) error {
	f.mutex.Lock()
	f.runningCount++
	f.mutex.Unlock()
	isFinished := wait.Sleep(ctx, time.Duration(len(nodes))*scanTimePerNode)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.runningCount--; isFinished {
		f.scannedNodes = append(f.scannedNodes, nodes...)
	}
	return ctx.Err()
}

func (f *scanFixture) getScans() (scannedNodes []video.NodeID, runningCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.scannedNodes), f.runningCount
}

// recordPolls gives the nodes with the indexes [first, end) the result err, for as many polls as change their level.
func (f *scanFixture) recordPolls(first, end int, err error) {
	for _, polled := range f.polled[first:end] {
		f.config.Fleet.RecordPoll(polled, health.PollResult{Err: err})
		f.config.Fleet.RecordPoll(polled, health.PollResult{Err: err})
	}
}

func startScanFixture(t *testing.T) *scanFixture {
	clock, logger := &pause.Clock{MaxTickGap: time.Hour}, slog.New(slog.DiscardHandler)
	fleet := health.NewFleet(time.Hour, clock, cluster.Fence{}, nil, logger)
	nodes := make([]cluster.Node, 4*zoneSize)
	for index := range nodes {
		nodes[index] = cluster.Node{ID: video.NodeID(index + 1), Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage}
	}
	f := &scanFixture{Repairer: New(Config{Fleet: fleet, Verifier: health.NewVerifier(fleet), Logger: logger, RecordScan: func(int, time.Duration) {}})}
	f.scanner, f.polled = f, fleet.SetNodes(t.Context(), nodes)
	f.recordPolls(0, len(nodes), nil)
	go f.scanChangedNodes(t.Context())
	go f.scanImpairedNodes(t.Context())
	time.Sleep(time.Second + time.Millisecond)
	f.recordPolls(0, zoneSize, health.ErrNodeDown)
	time.Sleep(3 * time.Second)
	return f
}

func TestNodeThatFailsDuringTheScanOfAZoneIsScannedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startScanFixture(t)
		f.recordPolls(zoneSize, zoneSize+1, health.ErrNodeDown)
		time.Sleep(2 * scanTimePerNode)
		scannedNodes, _ := f.getScans()
		require.Equal(t, []video.NodeID{zoneSize + 1}, scannedNodes)
		time.Sleep(zoneSize * scanTimePerNode)
		scannedNodes, _ = f.getScans()
		require.Contains(t, scannedNodes, video.NodeID(zoneSize))
	})
}

func TestScanOfAZoneEndsWhenMostOfItsNodesReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startScanFixture(t)
		f.recordPolls(1, zoneSize, nil)
		time.Sleep(10 * time.Second)
		scannedNodes, runningCount := f.getScans()
		require.Zero(t, runningCount)
		require.Equal(t, []video.NodeID{1}, slices.Compact(scannedNodes))
		require.False(t, f.GetDurability().Stale)
	})
}
