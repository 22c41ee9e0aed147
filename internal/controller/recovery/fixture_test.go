package recovery

import (
	"bytes"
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

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerstore"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
	"github.com/sovira/vodstore/internal/testutil/memorynet"
)

const nodeCount = 26

var discardLogger = slog.New(slog.DiscardHandler)

// storageNode has the production marker store, and a set of keys for its files.
type storageNode struct {
	*markerstore.Store
	directory             string
	files                 sync.Map
	isDown, hasFailedDisk atomic.Bool
}

// fixture is a catalog and the storage nodes 1 to nodeCount, in simulated time.
type fixture struct {
	*testing.T
	catalog    *catalog.Catalog
	network    memorynet.Network
	nodes      map[video.NodeID]*storageNode
	registered []cluster.Node
	// onListing is called before a node lists markers, and may fail the call.
	onListing func(*control.ListMarkersRequest) error
	// onRoster, unless nil, is called before a node stores a roster, and may fail the call.
	onRoster func(video.NodeID, *cluster.Roster) error
}

func runWithFixture(t *testing.T, check func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, nodes: map[video.NodeID]*storageNode{}, onListing: func(*control.ListMarkersRequest) error { return nil }}
		f.catalog = memoryetcd.Start(t, 1).Connect()
		for index := range nodeCount {
			f.addNode(fmt.Sprint("storage-", index+1))
		}
		f.attachGateway()
		check(f)
		synctest.Wait() // for the markers beyond a quorum, before their directories are removed
	})
}

func (f *fixture) attachGateway() {
	f.catalog.NewNodeWatcher(markers.Attach(f.catalog, f.network.NewClient()).SetNodes).Refresh(f.Context())
}

func (f *fixture) addNode(name string) {
	registration, _, err := f.catalog.RegisterNode(f.Context(), cluster.Node{Name: name, Role: cluster.RoleStorage, Address: name + ":1"})
	require.NoError(f, err)
	node, mux := &storageNode{directory: f.TempDir()}, http.NewServeMux()
	locateCopy := func(key video.CopyKey) (int, bool) {
		_, isStored := node.files.Load(key)
		return 0, isStored
	}
	node.Store = markerstore.New(markerstore.Config{
		Directories: []string{node.directory}, LocateCopy: locateCopy, Now: time.Now, Logger: discardLogger,
		GetIncarnation: func() uint64 { return 0 },
		ScheduleSync:   func(context.Context, int, func()) error { return nil },
		GetDiskStates: func() []api.DiskState {
			if node.hasFailedDisk.Load() {
				return []api.DiskState{api.DiskFailed}
			}
			return []api.DiskState{api.DiskHealthy}
		},
	})
	control.WriteMarkers.Handle(mux, node.WriteMarkers)
	control.WriteRoster.Handle(mux, func(ctx context.Context, roster *cluster.Roster) (*control.Empty, error) {
		if f.onRoster != nil {
			if err := f.onRoster(registration.ID, roster); err != nil {
				return nil, err
			}
		}
		return node.WriteRoster(ctx, roster)
	})
	control.ListMarkers.Handle(mux, func(ctx context.Context, request *control.ListMarkersRequest) (*control.MarkerList, error) {
		if err := f.onListing(request); err != nil {
			return nil, err
		}
		return node.ListMarkers(ctx, request)
	})
	control.VerifyCopy.Handle(mux, func(_ context.Context, request *control.VerifyRequest) (*control.VerifyCopyResult, error) {
		_, isStored := locateCopy(request.Key)
		return &control.VerifyCopyResult{Missing: !isStored}, nil
	})
	f.network.Serve(f.Context(), registration.Address, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if node.isDown.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			mux.ServeHTTP(writer, request)
		}
	}), time.Now)
	f.nodes[registration.ID], f.registered = node, append(f.registered, registration)
}

// setDownNodes makes exactly the nodes first to last unreachable.
func (f *fixture) setDownNodes(first, last video.NodeID) {
	synctest.Wait() // for the markers beyond a write's quorum
	for id, node := range f.nodes {
		node.isDown.Store(first <= id && id <= last)
	}
}

func (f *fixture) storeFiles(record *video.Record) *video.Record {
	for _, home := range record.Homes {
		f.nodes[home.Node].files.Store(home.Key(record.Version), true)
	}
	return record
}

// uploadVideo commits a version on 12 nodes from firstNode up, at a gateway whose clock is ahead by skew.
func (f *fixture) uploadVideo(id string, firstNode video.NodeID, skew time.Duration) *video.Record {
	record := f.storeFiles(catalogtest.NewRecord(id, firstNode))
	record.CreatedAt = record.CreatedAt.Add(skew)
	require.NoError(f, catalogtest.Commit(f.Context(), f.catalog, record))
	return record
}

func (f *fixture) pollFleet() *health.Fleet {
	nodes, err := f.catalog.ListNodes(f.Context())
	require.NoError(f, err)
	fence, err := f.catalog.GetFence(f.Context())
	require.NoError(f, err)
	fleet := health.NewFleet(time.Second, &pause.Clock{}, fence, f.network.NewClient(), discardLogger)
	for index, polled := range fleet.SetNodes(f.Context(), nodes) {
		if !f.nodes[nodes[index].ID].isDown.Load() {
			fleet.RecordPoll(polled, health.PollResult{})
		}
	}
	return fleet
}

func (f *fixture) publishMarkers() {
	publisher := &Publisher{Catalog: f.catalog, Fleet: f.pollFleet()}
	require.NoError(f, publisher.publish(f.Context(), publisher.Fleet.GetView()))
}

func (f *fixture) writeBackup() []byte {
	var archive bytes.Buffer
	_, err := backup.Write(f.Context(), f.catalog, "cluster", &archive)
	require.NoError(f, err)
	return archive.Bytes()
}

// replaceCatalog restores backup, which may be nil, into two shards. The nodes that are up register.
func (f *fixture) replaceCatalog(archive []byte) {
	synctest.Wait()
	if f.catalog = memoryetcd.Start(f.T, 2).Connect(); archive == nil {
		require.NoError(f, f.catalog.BeginIncarnation(f.Context()))
	} else {
		_, err := backup.Restore(f.Context(), f.catalog, "cluster", bytes.NewReader(archive))
		require.NoError(f, err)
	}
	f.registerNodes()
}

func (f *fixture) registerNodes() {
	for _, node := range f.registered {
		if !f.nodes[node.ID].isDown.Load() {
			_, _, err := f.catalog.RegisterNode(f.Context(), node)
			require.NoError(f, err)
		}
	}
	f.attachGateway()
}

func (f *fixture) electController() *catalog.Leadership {
	leadership, err := f.catalog.Campaign(f.Context(), cluster.Node{Name: "controller"})
	require.NoError(f, err)
	return leadership
}

// runRebuilder runs a new term for a minute, and returns its status, which is nil if the catalog is complete.
func (f *fixture) runRebuilder() *api.RebuildStatus {
	f.registerNodes()
	rebuilder := &Rebuilder{Catalog: f.electController(), Client: f.network.NewClient(), Logger: discardLogger, Fleet: f.pollFleet()}
	ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
	defer cancel()
	rebuilder.Run(ctx, cancel)
	if fence, err := f.catalog.GetFence(f.Context()); err == nil && fence.Incarnation > rebuilder.Catalog.Fence.Incarnation {
		return f.runRebuilder() // The term has ended itself.
	}
	require.Equal(f, rebuilder.GetStatus() != nil, errors.Is(f.catalog.CheckComplete(f.Context()), registry.ErrRebuilding))
	return rebuilder.GetStatus()
}

func (f *fixture) recoverCatalog(archive []byte) {
	f.replaceCatalog(archive)
	require.Nil(f, f.runRebuilder())
}

func (f *fixture) requireCurrent(expected *video.Record) *video.Placement {
	f.Helper()
	placement, err := f.catalog.GetVideoSince(f.Context(), expected.ID, expected.CreatedAt)
	require.NoError(f, err)
	require.Equal(f, expected.Version, placement.Version)
	return placement
}

// requireRevoked checks a playback path that was issued for record.
func (f *fixture) requireRevoked(record *video.Record) {
	f.Helper()
	_, err := f.catalog.GetVideoSince(f.Context(), record.ID, record.CreatedAt)
	require.ErrorIs(f, err, kv.ErrNotFound)
}

func (f *fixture) setPatterns(record *video.Record, patterns ...string) {
	require.NoError(f, f.catalog.SetPublicPatterns(f.Context(), record.ID, video.Precondition{}, patterns))
}

func (f *fixture) getPatterns(record *video.Record) []string {
	patterns, err := f.catalog.GetPublicPatterns(f.Context(), record.Reference())
	require.NoError(f, err)
	return patterns
}

func (f *fixture) deleteVideo(id string) { require.NoError(f, f.catalog.DeleteVideo(f.Context(), id)) }

func (f *fixture) isServed(record *video.Record, filePath string) bool {
	files, err := f.catalog.GetServedFiles(f.Context(), record.Reference())
	require.NoError(f, err)
	return files.Contains(filePath)
}
