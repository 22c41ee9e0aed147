package fetch_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/fetch"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/fragment/transport"
	"github.com/sovira/vodstore/internal/fragment/transport/transporttest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// busyDiskNode is a memoryNode that reports a saturated hard disk.
type busyDiskNode struct{ *memoryNode }

func (n busyDiskNode) Submit(request *transport.Request) {
	if request.Report {
		location := selection.OnDisk
		if n.reportsInMemory.Load() {
			location = selection.InMemory
		}
		request.RespondReport(selection.BlockReport{
			Location: location, HeldBlocks: len(n.fixture.objects), Wait: time.Duration(n.stallNanoseconds.Load()),
			Positioning: 10 * time.Millisecond, WindowLimits: selection.WindowLimits{SizeFactor: 1e6},
		})
	} else {
		n.memoryNode.Submit(request)
	}
}

func (busyDiskNode) GetFeedback() selection.Feedback {
	return selection.Feedback{Channels: 1, ServiceTime: 10 * time.Millisecond, QueueLength: 5000, Utilization: 1, PrefersWindows: true}
}

// newWindowFixture returns a fixture whose first object has been read, and the index of a node that holds the window.
func newWindowFixture(t *testing.T) (f *fixture, holderIndex int) {
	return newWindowFixtureWithPolicy(t, "full")
}

func newWindowFixtureWithPolicy(t *testing.T, policyName string) (f *fixture, holderIndex int) {
	f = newFixture(t, fetch.Config{Policy: parsePolicy(t, policyName)}, slices.Repeat([]int{1000}, 12)...)
	for index, node := range f.nodes {
		node.proxy = transporttest.StartProxy(t, transporttest.StartServer(t, f.credentials, busyDiskNode{node}))
		f.reader.AddNodes([]cluster.Node{{Role: cluster.RoleStorage, ID: video.NodeID(index + 1), Address: node.proxy.Address}})
	}
	f.waitUntilHealthy(t)
	require.NoError(t, f.readInSequence(t, 0))
	for f.nodes[holderIndex].readCount.Load() == 0 {
		holderIndex++
	}
	return f, holderIndex
}

func (f *fixture) readInSequence(t *testing.T, objectIndex int) error {
	priority := fetch.Priority{Deadline: time.Now().Add(20 * time.Second), Sequence: fetch.Sequence{ReaderID: 1, End: len(f.objects)}}
	object, err := f.reader.ReadObject(t.Context(), f.placement, f.layout, objectIndex, priority)
	object.Release()
	return err
}

func TestOverdueBlockIsNotDecodedFromBusyNodes(t *testing.T) {
	t.Parallel()
	f, holderIndex := newWindowFixture(t)
	f.nodes[holderIndex].hiccup.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	var reports sync.WaitGroup
	defer reports.Wait()
	defer cancel()
	// Each cancelled read receives a report from the holder. A silent holder would get heartbeats, and
	// be replaced as paused if one took 100 ms.
	cancelledContext, cancelReads := context.WithCancel(ctx)
	cancelReads()
	reports.Go(func() {
		wait.Repeat(ctx, 10*time.Millisecond, func() {
			_, _ = f.reader.ReadBlock(cancelledContext, f.placement, f.layout, 2, uint8(holderIndex), fetch.Priority{Deadline: getDistantDeadline()})
		})
	})
	_, err := f.reader.ReadBlock(ctx, f.placement, f.layout, 1, uint8(holderIndex), fetch.Priority{Deadline: time.Now().Add(-time.Minute)})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestOverdueRequestIsNotRepeatedOnNodesWithALongerBacklog(t *testing.T) {
	t.Parallel()
	const maxTrialCount = 3 // On a slow machine a node may seem paused in one trial.
	for range maxTrialCount {
		if countOverdueReplacements(t) == 0 {
			return
		}
	}
	t.Fatalf("each of %d overdue reads has replaced requests", maxTrialCount)
}

// countOverdueReplacements reads from nodes that have a backlog of 50 s and complete nothing.
func countOverdueReplacements(t *testing.T) float64 {
	f, _ := newWindowFixtureWithPolicy(t, "full,no-hedging")
	for _, node := range f.nodes {
		node.hiccup.Store(true)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	var reports sync.WaitGroup
	defer reports.Wait()
	defer cancel()
	// The reports of cancelled reads keep the nodes from seeming paused.
	cancelledContext, cancelReads := context.WithCancel(ctx)
	cancelReads()
	reports.Go(func() {
		wait.Repeat(ctx, 10*time.Millisecond, func() {
			_, _ = f.reader.ReadObject(cancelledContext, f.placement, f.layout, 2, fetch.Priority{Deadline: getDistantDeadline()})
		})
	})
	_, err := f.reader.ReadObject(ctx, f.placement, f.layout, 1, fetch.Priority{Deadline: time.Now().Add(-time.Minute)})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	return f.getCounter(t, "replacement_reads")
}

func TestRequestsToAStalledDiskAreReplacedOnBusyNodes(t *testing.T) {
	t.Parallel()
	f, holderIndex := newWindowFixture(t)
	f.nodes[holderIndex].hiccup.Store(true)
	f.nodes[holderIndex].stallNanoseconds.Store(int64(3 * time.Second))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	object, err := f.reader.ReadObject(ctx, f.placement, f.layout, 1, fetch.Priority{Deadline: time.Now().Add(time.Minute), Sequence: fetch.Sequence{ReaderID: 1, End: len(f.objects)}})
	require.NoError(t, err)
	require.Equal(t, f.objects[1], object.Bytes())
	block, err := f.reader.ReadBlock(ctx, f.placement, f.layout, 0, uint8(holderIndex), getUrgentPriority())
	require.NoError(t, err)
	require.Equal(t, f.files[holderIndex][:f.layout.Offsets[1]], block.Bytes())
}

func TestResumedNodeRemainsASpareHolderOfItsWindow(t *testing.T) {
	t.Parallel()
	f, holderIndex := newWindowFixture(t)
	f.nodes[holderIndex].proxy.PauseAfter(0)
	require.NoError(t, f.readInSequence(t, 1))
	f.nodes[holderIndex].proxy.Resume()
	f.waitUntilHealthy(t)
	for _, node := range f.nodes {
		node.reportsInMemory.Store(node.readCount.Load() > 0)
	}
	// A read omits a holder whose report is late, so one read of 9 fragments suffices.
	var maxRequestCount float64
	for objectIndex := 2; objectIndex < len(f.objects); objectIndex++ {
		previousCount := f.getCounter(t, "primary_reads")
		require.NoError(t, f.readInSequence(t, objectIndex))
		maxRequestCount = max(maxRequestCount, f.getCounter(t, "primary_reads")-previousCount)
	}
	require.EqualValues(t, video.DataFragments+1, maxRequestCount)
}
