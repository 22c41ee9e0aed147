package gc_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/gc"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
	"github.com/sovira/vodstore/internal/testutil/memorynet"
)

const (
	retention = time.Minute
	// collectionTime covers an expiry, the grace period and a collection.
	collectionTime = 15 * time.Second
)

// fixture is a running collector and 12 storage nodes, which are the homes of every version.
type fixture struct {
	*testing.T
	store          *memoryetcd.Store
	network        memorynet.Network
	catalog        *catalog.Catalog
	collector      *gc.Collector
	fleet          *health.Fleet
	servers        []*health.PolledServer
	failsDeletions atomic.Bool
	// refusingNodeCount nodes store no markers.
	refusingNodeCount atomic.Uint32
	deleted           sync.Map // by version
}

// runWithFixture calls prepare before the collector's election, and check after it, in simulated time.
func runWithFixture(t *testing.T, prepare, check func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, store: memoryetcd.Start(t, 1)}
		f.catalog = f.store.Connect()
		// A deadline that is written or compared in the process's own time is a day off.
		f.catalog.SetClock(func() time.Time { return time.Now().Add(-25 * time.Hour) })
		var nodes []cluster.Node
		for index := range video.TotalFragments {
			nodes = append(nodes, f.startStorageNode(fmt.Sprint("storage-", index)))
		}
		prepare(f)
		f.startCollector(nodes)
		check(f)
	})
}

func runWithCollector(t *testing.T, check func(*fixture)) {
	runWithFixture(t, func(*fixture) {}, check)
}

func (f *fixture) startStorageNode(name string) cluster.Node {
	node, _, err := f.catalog.RegisterNode(f.Context(), cluster.Node{Name: name, Role: cluster.RoleStorage, Address: name + ":1"})
	require.NoError(f, err)
	mux := http.NewServeMux()
	control.WriteMarkers.Handle(mux, func(context.Context, *control.WriteMarkersRequest) (*control.WriteMarkersResult, error) {
		if uint32(node.ID) <= f.refusingNodeCount.Load() {
			return nil, errors.New("injected failure")
		}
		return &control.WriteMarkersResult{}, nil
	})
	control.DeleteCopies.Handle(mux, func(_ context.Context, request *control.DeleteRequest) (*control.Empty, error) {
		if f.failsDeletions.Load() {
			return nil, errors.New("injected failure")
		}
		for _, key := range request.Keys {
			f.deleted.Store(key.Version, true)
		}
		return &control.Empty{}, nil
	})
	f.network.Serve(f.Context(), node.Address, mux, time.Now)
	return node
}

func (f *fixture) startCollector(nodes []cluster.Node) {
	logger := slog.New(slog.DiscardHandler)
	leadership, err := f.catalog.Campaign(f.Context(), cluster.Node{Name: "controller"})
	require.NoError(f, err)
	fleet := health.NewFleet(time.Hour, &pause.Clock{}, leadership.Fence, f.network.NewClient(), logger)
	f.fleet, f.servers = fleet, fleet.SetNodes(f.Context(), nodes)
	f.recordPolls(f.servers, nil)
	f.collector = gc.New(gc.Config{
		Catalog: leadership, Fleet: fleet, Logger: logger, TombstoneRetention: 90 * time.Minute,
		IsCopyActive: func(catalog.CopyIntent) bool { return false }, AbortCopy: leadership.AbortCopy, ForgetVersion: func(video.Version) {},
		DeletedCopies: prometheus.NewCounter(prometheus.CounterOpts{Name: "deleted"}),
	})
	go f.collector.Run(f.Context())
}

// recordPolls records enough polls with the result err to change the levels of servers.
func (f *fixture) recordPolls(servers []*health.PolledServer, err error) {
	for _, server := range servers {
		for f.fleet.RecordPoll(server, health.PollResult{Err: err}).Level == health.Up != (err == nil) {
			time.Sleep(health.PollInterval)
		}
	}
}

func (f *fixture) beginUpload(id string) *video.Record {
	record := catalogtest.NewRecord(id, 1)
	require.NoError(f, f.catalog.BeginUpload(f.Context(), record.Reference(), record.Homes[:]))
	return record
}

func (f *fixture) uploadVideo(id string) *video.Record {
	record := f.beginUpload(id)
	require.NoError(f, catalogtest.CommitIntent(f.Context(), f.catalog, record, retention))
	return record
}

func (f *fixture) uploadAndDeleteVideo(id string) *video.Record {
	record := f.uploadVideo(id)
	require.NoError(f, f.catalog.DeleteVideo(f.Context(), id))
	return record
}

func (f *fixture) isDeletedAfter(delay time.Duration, record *video.Record) bool {
	time.Sleep(delay)
	synctest.Wait()
	_, isDeleted := f.deleted.Load(record.Version)
	return isDeleted
}

func (f *fixture) countTombstones() (count int) {
	require.NoError(f, f.catalog.ScanTombstones(f.Context(), 0, func(video.Version, time.Time) error {
		count++
		return nil
	}))
	return count
}

func TestFilesAreDeletedOnlyAfterTheGracePeriod(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		record := f.uploadAndDeleteVideo("pilot")
		require.False(f, f.isDeletedAfter(catalog.RetirementGrace-time.Millisecond, record))
		require.True(f, f.isDeletedAfter(2*time.Second, record))
	})
}

func TestReplacedVersionExpiresOnlyAfterItsRetention(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		replaced, current := f.uploadVideo("pilot"), f.uploadVideo("pilot")
		time.Sleep(retention - time.Millisecond)
		_, err := f.catalog.GetVersion(f.Context(), replaced.Reference())
		require.NoError(f, err)
		require.True(f, f.isDeletedAfter(collectionTime, replaced))
		require.False(f, f.isDeletedAfter(2*retention, current))
	})
}

func TestOnlyAnUploadThatIsNotRenewedIsAborted(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		abandoned, renewed := f.beginUpload("abandoned"), f.beginUpload("renewed")
		for range 10 {
			time.Sleep(catalog.UploadRenewInterval)
			require.NoError(f, f.catalog.UpdateUpload(f.Context(), renewed.Reference(), nil))
		}
		require.NoError(f, catalogtest.CommitIntent(f.Context(), f.catalog, renewed, retention))
		require.ErrorIs(f, catalogtest.CommitIntent(f.Context(), f.catalog, abandoned, retention), catalog.ErrUploadAborted)
		require.True(f, f.isDeletedAfter(0, abandoned))
	})
}

// The catalog may have restarted on old disks, and only the absent nodes may know that the upload was committed.
func TestUploadIsNotAbortedWhileFiveOfItsNodesAreDown(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		f.recordPolls(f.servers[:5], health.ErrNodeDown)
		abandoned := f.beginUpload("abandoned")
		require.False(f, f.isDeletedAfter(10*time.Minute, abandoned))
		f.recordPolls(f.servers[:1], nil)
		require.True(f, f.isDeletedAfter(collectionTime, abandoned))
	})
}

func TestNothingIsDeletedOrExpiredWhileDeletionIsSuspended(t *testing.T) {
	var deleted, replaced *video.Record
	runWithFixture(t, func(f *fixture) {
		deleted, replaced = f.uploadAndDeleteVideo("deleted"), f.uploadVideo("replaced")
		f.uploadVideo("replaced")
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
		catalogtest.CompleteRebuild(f, f.catalog)
	}, func(f *fixture) {
		require.False(f, f.isDeletedAfter(retention+collectionTime, deleted))
		replacedCount := 0
		require.NoError(f, f.catalog.ScanReplaced(f.Context(), 0, func(*video.Record, bool) error {
			replacedCount++
			return nil
		}))
		require.Equal(f, 1, replacedCount)
		require.True(f, f.collector.IsSuspended())

		require.NoError(f, f.collector.ResumeDeletion(f.Context()))
		require.True(f, f.isDeletedAfter(collectionTime, deleted))
		require.True(f, f.isDeletedAfter(0, replaced))
	})
}

func TestFailedDeletionIsRetried(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		f.failsDeletions.Store(true)
		record := f.uploadAndDeleteVideo("pilot")
		time.Sleep(2 * collectionTime)
		f.failsDeletions.Store(false)
		require.True(f, f.isDeletedAfter(2*time.Second, record))
	})
}

func TestFilesAreKeptUntilARebuildCannotMissTheRemoval(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		f.refusingNodeCount.Store(video.DataFragments)
		expired, _ := f.uploadVideo("pilot"), f.uploadVideo("pilot")
		require.False(f, f.isDeletedAfter(2*retention+collectionTime, expired))
		f.refusingNodeCount.Store(video.DataFragments - 1)
		require.True(f, f.isDeletedAfter(2*time.Second, expired))
	})
}

func TestTombstoneIsKeptForItsRetention(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		f.uploadAndDeleteVideo("pilot")
		time.Sleep(89 * time.Minute)
		require.Equal(f, 1, f.countTombstones())
		time.Sleep(35 * time.Minute)
		require.Zero(f, f.countTombstones())
	})
}

func TestInterruptedDeleteIsFinishedAndSparesLaterUploads(t *testing.T) {
	runWithCollector(t, func(f *fixture) {
		leftOver, _ := f.uploadVideo("pilot"), f.uploadVideo("pilot")
		ctx, crashGateway := context.WithCancel(context.WithValue(f.Context(), f, true))
		f.store.LosesNextResponse.Store(new(func(ctx context.Context) bool {
			if ctx.Value(f) != nil {
				crashGateway()
			}
			return ctx.Err() != nil
		}))
		require.ErrorIs(f, f.catalog.DeleteVideo(ctx, "pilot"), kv.ErrUnavailable)
		later, _ := f.uploadVideo("pilot"), f.uploadVideo("pilot")
		_, _, err := f.catalog.RollBack(f.Context(), leftOver.Reference(), video.Precondition{}, retention)
		require.ErrorContains(f, err, "was deleted")

		time.Sleep(4 * time.Second)
		_, retained, err := f.catalog.ListVersions(f.Context(), "pilot")
		require.NoError(f, err)
		require.Len(f, retained, 1)
		require.Equal(f, later.Version, retained[0].Version)
	})
}
