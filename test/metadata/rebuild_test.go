package metadata_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/server"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerstore"
	"github.com/sovira/vodstore/internal/testutil/testcluster"
)

var (
	rebuildNodes  = flag.Int("storage-nodes", 90, "number of storage nodes of BenchmarkRebuild; 90 for 2 million records gives each the log of a production node")
	rebuildShards = flag.Int("shards", 0, "number of shards of BenchmarkRebuild (default: as vodstore init derives it from -records)")
)

// BenchmarkRebuild rebuilds a catalog of -records videos without a backup, and then again over the
// result, as after a restore. The members and the controller are processes. The storage nodes are
// production marker stores without fragment files. See journal/figures-v0.7.0.md.
func BenchmarkRebuild(b *testing.B) {
	g := startMemberGroup(b, *scaleMembers, cmp.Or(*rebuildShards, server.CountShards(int64(*scaleRecords))))
	g.writeCommitMarkers(g.startMarkerStores())
	for _, phase := range []string{"without a backup", "with a backup"} {
		g.requireCatalogCommand("rebuild")
		controller := exec.CommandContext(b.Context(), g.executable, "controller", "--name=controller-0", "--log-level=error",
			"--credentials="+filepath.Join(g.directory, "credentials"), fmt.Sprint("--listen=127.0.0.1:", testcluster.ReservePorts(b)))
		controller.Stderr = os.Stderr
		startedAt := time.Now()
		require.NoError(b, controller.Start())
		require.Eventually(b, func() bool { return g.client.CheckComplete(b.Context()) == nil }, operationTimeout, 100*time.Millisecond)
		seconds := time.Since(startedAt).Seconds()
		require.NoError(b, controller.Process.Kill())
		_ = controller.Wait() // It reports the signal.
		usage := controller.ProcessState
		fmt.Printf("%s: %d videos in %d shards took %.1f s, %.0f videos/s; controller: %.0f CPU seconds\n", phase, *scaleRecords, g.client.ShardCount(),
			seconds, float64(*scaleRecords)/seconds, (usage.UserTime() + usage.SystemTime()).Seconds())
		g.requireScaleRecords()
	}
}

func newRebuildRecord(index int) *video.Record {
	record := newScaleRecord(index + 1)
	for fragment := range record.Homes {
		record.Homes[fragment].Node = video.NodeID(1 + (index+fragment)%*rebuildNodes)
	}
	record.OrderAfter(nil, record.CreatedAt)
	return record
}

// startMarkerStores returns the store of each node, by its ID minus 1.
func (g *memberGroup) startMarkerStores() (stores []*markerstore.Store) {
	for index := range *rebuildNodes {
		store, mux := markerstore.New(markerstore.Config{
			Directories: []string{g.t.TempDir()}, Now: time.Now, Logger: slog.Default(),
			GetIncarnation: func() uint64 { return 0 },
			ScheduleSync:   func(_ context.Context, _ int, sync func()) error { sync(); return nil },
			LocateCopy:     func(video.CopyKey) (int, bool) { return 0, true },
			GetDiskStates:  func() []api.DiskState { return []api.DiskState{api.DiskHealthy} },
		}), http.NewServeMux()
		control.ListMarkers.Handle(mux, store.ListMarkers)
		control.WriteMarkers.Handle(mux, store.WriteMarkers)
		control.WriteRoster.Handle(mux, store.WriteRoster)
		control.PollStorage.Handle(mux, func(context.Context, *control.StoragePoll) (*control.StorageStatus, error) {
			return &control.StorageStatus{}, nil
		})
		listener := httptest.NewUnstartedServer(mux)
		listener.TLS, listener.Config.ErrorLog = g.identity.NewTLSConfig(), slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		listener.StartTLS()
		g.t.Cleanup(listener.Close)
		_, _, err := g.client.JoinCluster(g.t.Context(), cluster.Node{Name: fmt.Sprint("storage-", index), Role: cluster.RoleStorage, Address: listener.Listener.Addr().String()}, slog.Default())
		require.NoError(g.t, err)
		stores = append(stores, store)
	}
	return stores
}

func (g *memberGroup) writeCommitMarkers(stores []*markerstore.Store) {
	const recordsPerWrite = 20_000
	var group errgroup.Group
	group.SetLimit(8)
	for first := 0; first < *scaleRecords; first += recordsPerWrite {
		group.Go(func() (err error) {
			requests := make([]control.WriteMarkersRequest, len(stores))
			for index := first; index < min(first+recordsPerWrite, *scaleRecords); index++ {
				record := newRebuildRecord(index)
				marker := catalog.NewRecordMarker(record)
				for _, home := range record.Homes {
					marker.Key = home.Key(record.Version)
					requests[home.Node-1].Markers = append(requests[home.Node-1].Markers, marker)
				}
			}
			for index := 0; index < len(stores) && err == nil; index++ {
				_, err = stores[index].WriteMarkers(g.t.Context(), &requests[index])
			}
			return err
		})
	}
	require.NoError(g.t, group.Wait())
}

// requireScaleRecords compares every record with the one in its markers.
func (g *memberGroup) requireScaleRecords() {
	count := 0
	for shardIndex := range g.client.ShardCount() {
		require.NoError(g.t, g.client.ScanPlacements(g.t.Context(), shardIndex, func(placement *video.Placement) error {
			if expected := newRebuildRecord(placement.CreatedAt.Nanosecond() - 1); placement.Record != *expected {
				return fmt.Errorf("record is %+v, expected %+v", placement.Record, *expected)
			}
			count++
			return nil
		}))
	}
	require.Equal(g.t, *scaleRecords, count)
}
