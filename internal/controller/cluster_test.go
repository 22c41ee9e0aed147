package controller

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/credentials"
)

const (
	convergenceTimeout = time.Minute
	fakeCopyBytes      = 38 << 20
	firstPollTimeout   = 500 * time.Millisecond // of Fleet.WaitForFirstPolls
)

// fakeCluster is a real catalog with storage nodes that keep only the names of their files.
type fakeCluster struct {
	t           testing.TB
	credentials *credentials.Credentials
	catalog     *catalog.Catalog
	settings    Settings
	metrics     *metrics
	// onStep is called before and after each pull and deletion. Its error fails the call.
	onStep    atomic.Pointer[func(step string, node *fakeNode) error]
	lastPull  atomic.Pointer[control.PullRequest]
	pullCount atomic.Int64

	mutex      sync.Mutex // guards the following fields and those of the nodes
	nodes      []*fakeNode
	references map[video.Version]video.Reference
}

type fakeNode struct {
	cluster.Node
	isDown      bool
	inventoryID uint64
	isCorrupt   map[video.CopyKey]bool // has an entry for every file
	damaged     []control.StoredCopy
	// hasUnreadableHeaders applies to the corrupt files.
	hasUnreadableHeaders bool
	disk                 control.DiskStatus
	unavailableKeys      []video.CopyKey // the files on disk
	model                model.Disk      // zero unless the node has a hard disk
}

func (n *fakeNode) getStatus() *control.StorageStatus {
	storedBytes := int64(len(n.isCorrupt)) * fakeCopyBytes
	return &control.StorageStatus{
		InventoryID: n.inventoryID, CopyCount: len(n.isCorrupt), StoredBytes: storedBytes, FreeBytes: cmp.Or(n.disk.FreeBytes, 1<<44-storedBytes),
		Service: model.Service{Channels: 8, Shift: 0.004, ExpMean: 0.01}, ServiceTimeQuantiles: make([]float32, 100), Damaged: n.damaged,
		Disks: []control.DiskStatus{n.disk}, Model: n.model, PrefersWindows: n.model.SecondsPerByte > 0,
	}
}

func startFakeCluster(t testing.TB, nodeCount, shardCount int) *fakeCluster {
	c := &fakeCluster{t: t, credentials: catalogtest.StartCredentials(t, shardCount), references: map[video.Version]video.Reference{}}
	c.catalog, c.metrics = catalogtest.OpenWithoutWriteTimeout(t, c.credentials), newMetrics(prometheus.NewRegistry(), nil)
	c.settings = Settings{Planner: planner.DefaultConfig, RepairDelay: time.Hour, AuditInterval: time.Hour, TombstoneRetention: time.Hour, Rebalance: true}
	require.NoError(t, c.settings.Policy.UnmarshalText([]byte("full")))
	for range nodeCount {
		c.addNode("")
	}
	return c
}

func (c *fakeCluster) serve(handler http.Handler) (address string) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", c.credentials.NewTLSConfig())
	require.NoError(c.t, err)
	server := &http.Server{Handler: handler, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func (c *fakeCluster) addNode(zone string) *fakeNode {
	node, mux := &fakeNode{isCorrupt: map[video.CopyKey]bool{}}, http.NewServeMux()
	handleFake(c, mux, node, control.PollStorage, func(*control.StoragePoll) *control.StorageStatus {
		return node.getStatus()
	})
	handleFake(c, mux, node, control.ListUnavailableCopies, func(*control.UnavailableCopiesRequest) *control.UnavailableCopies {
		return &control.UnavailableCopies{ByDisk: map[int]control.KeySet{0: control.NewKeySet(node.unavailableKeys)}}
	})
	handleFake(c, mux, node, control.GetInventory, func(request *control.InventoryRequest) *control.Inventory {
		byUnreadable := map[bool][]video.CopyKey{}
		for key, isCorrupt := range node.isCorrupt {
			isUnreadable := isCorrupt && node.hasUnreadableHeaders
			byUnreadable[isUnreadable] = append(byUnreadable[isUnreadable], key)
		}
		return request.BuildInventory(node.inventoryID, byUnreadable[false], byUnreadable[true])
	})
	handleFake(c, mux, node, control.VerifyCopy, func(request *control.VerifyRequest) *control.VerifyCopyResult {
		isCorrupt, exists := node.isCorrupt[request.Key]
		if isCorrupt && (!request.PresenceOnly || node.hasUnreadableHeaders) {
			return &control.VerifyCopyResult{Problem: "checksum mismatch"}
		}
		return &control.VerifyCopyResult{Missing: !exists}
	})
	handleFake(c, mux, node, control.WriteMarkers, func(*control.WriteMarkersRequest) *control.WriteMarkersResult { return &control.WriteMarkersResult{} })
	control.PullCopy.Handle(mux, func(_ context.Context, request *control.PullRequest) (*control.Empty, error) {
		c.lastPull.Store(request)
		return c.runSteps("pull", node, func() error { return c.pullCopy(node, request) })
	})
	control.DeleteCopies.Handle(mux, func(ctx context.Context, request *control.DeleteRequest) (*control.Empty, error) {
		return c.runSteps("deletion", node, func() error { return c.deleteCopies(ctx, node, request.Keys) })
	})
	registration := cluster.Node{Name: fmt.Sprintf("storage-%d", len(c.nodes)+1), Role: cluster.RoleStorage, Address: c.serve(mux), Zone: zone}
	registration, _, err := c.catalog.RegisterNode(c.t.Context(), registration)
	require.NoError(c.t, err)
	c.update(func() { node.Node, c.nodes = registration, append(c.nodes, node) })
	require.EqualValues(c.t, len(c.nodes), node.ID)
	return node
}

func handleFake[Request, Response any](c *fakeCluster, mux *http.ServeMux, node *fakeNode, procedure control.Procedure[Request, Response], answer func(*Request) *Response) {
	procedure.Handle(mux, func(_ context.Context, request *Request) (*Response, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if node.isDown {
			return nil, health.ErrNodeDown
		}
		return answer(request), nil
	})
}

func (c *fakeCluster) runSteps(name string, node *fakeNode, operation func() error) (*control.Empty, error) {
	notify := func(step string) (err error) {
		if onStep := c.onStep.Load(); onStep != nil {
			err = (*onStep)(step, node)
		}
		c.update(func() {
			if node.isDown {
				err = health.ErrNodeDown
			}
		})
		return err
	}
	if err := notify("before " + name); err != nil {
		return nil, err
	}
	if err := operation(); err != nil {
		return nil, err
	}
	return &control.Empty{}, notify("after " + name)
}

func (c *fakeCluster) pullCopy(node *fakeNode, request *control.PullRequest) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	readable := map[uint8]bool{}
	for _, source := range request.Placement.ListCopies() {
		if source.Node != 0 && c.isIntact(request.Placement.Version, source) && !c.getNode(source.Node).isDown {
			readable[source.Fragment] = true
		}
	}
	if !readable[request.Target.Fragment] && len(readable) < video.DataFragments {
		return fmt.Errorf("%d fragments are readable", len(readable))
	}
	node.isCorrupt[request.Target.Key(request.Placement.Version)] = false
	c.pullCount.Add(1)
	return nil
}

// deleteCopies fails the test if the catalog references one of the files.
func (c *fakeCluster) deleteCopies(ctx context.Context, node *fakeNode, keys []video.CopyKey) error {
	for _, key := range keys {
		var reference video.Reference
		c.update(func() { reference = c.references[key.Version] })
		placement, err := c.catalog.GetVersion(ctx, reference)
		if err == nil {
			assert.False(c.t, slices.ContainsFunc(placement.ListCopies(), video.Copy{Node: node.ID, Fragment: key.Fragment, ID: key.ID}.IsSameFile), "deleted referenced copy %s", key)
		} else if !errors.Is(err, kv.ErrNotFound) {
			return err
		}
		c.update(func() { delete(node.isCorrupt, key) })
	}
	return nil
}

func (c *fakeCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *fakeCluster) getNode(id video.NodeID) *fakeNode { return c.nodes[id-1] }

func (c *fakeCluster) isIntact(version video.Version, stored video.Copy) bool {
	isCorrupt, exists := c.getNode(stored.Node).isCorrupt[stored.Key(version)]
	return exists && !isCorrupt
}

func (c *fakeCluster) setDown(isDown bool, ids ...video.NodeID) {
	c.update(func() {
		for _, id := range ids {
			c.getNode(id).isDown = isDown
			c.getNode(id).inventoryID++
		}
	})
}

func (c *fakeCluster) drain(id video.NodeID) {
	_, err := c.catalog.UpdateNode(c.t.Context(), c.getNode(id).Name, func(stored *cluster.Node) error {
		stored.Mode = cluster.ModeDraining
		return nil
	})
	require.NoError(c.t, err)
}

func (c *fakeCluster) writeFiles(record *video.Record) {
	c.update(func() {
		c.references[record.Version] = record.Reference()
		for _, home := range record.Homes {
			c.getNode(home.Node).isCorrupt[home.Key(record.Version)] = false
		}
	})
}

// upload stores a new version on the 12 nodes from firstNode up.
func (c *fakeCluster) upload(id string, firstNode video.NodeID) *video.Record {
	record := catalogtest.NewRecord(id, firstNode)
	assert.NoError(c.t, c.catalog.BeginUpload(c.t.Context(), record.Reference(), record.Homes[:]))
	c.writeFiles(record)
	assert.NoError(c.t, catalogtest.CommitIntent(c.t.Context(), c.catalog, record, time.Hour))
	return record
}

func (c *fakeCluster) getPlacement(record *video.Record) *video.Placement {
	placement, err := c.catalog.GetVersion(c.t.Context(), record.Reference())
	require.NoError(c.t, err)
	return placement
}

func (c *fakeCluster) electLeader() *leader {
	leadership, err := c.catalog.Campaign(c.t.Context(), cluster.Node{Name: "controller-0"})
	require.NoError(c.t, err)
	client, logger := control.NewHTTPClient(c.credentials.NewTLSConfig()), slog.New(slog.NewTextHandler(c.t.Output(), nil))
	return newLeader("controller-0", c.settings, leadership, planner.New(c.settings.getPlannerConfig(), c.settings.Policy), markers.NewWriter(client, nil), client, logger, c.metrics)
}

// newIdleLeader returns a leader that knows the nodes and runs no loop.
func (c *fakeCluster) newIdleLeader() *leader {
	term := c.electLeader()
	nodes, err := c.catalog.ListNodes(c.t.Context())
	require.NoError(c.t, err)
	for index, polled := range term.fleet.SetNodes(c.t.Context(), nodes) {
		node := c.getNode(nodes[index].ID)
		term.fleet.RecordPoll(polled, health.PollResult{Revision: nodes[index].Revision, Status: *node.getStatus()})
		for node.isDown && term.fleet.RecordPoll(polled, health.PollResult{Err: health.ErrNodeDown}).Level == health.Up {
		}
	}
	return term
}

// startLeader runs a term until stop is called, which is a crash: it cleans up nothing.
// Its loops start after the first poll of every running node, however long that takes.
func (c *fakeCluster) startLeader() (term *leader, stop context.CancelFunc) {
	ctx, stop := context.WithCancel(c.t.Context())
	term = c.electLeader()
	isReady := make(chan struct{})
	startedAt := time.Now()
	onReady := func() {
		defer close(isReady)
		assert.True(c.t, c.areRunningNodesUp(term) || time.Since(startedAt) >= firstPollTimeout, "the leader did not wait for its first polls")
		assert.Eventually(c.t, func() bool { return c.areRunningNodesUp(term) }, convergenceTimeout, 10*time.Millisecond)
	}
	c.runUntilCleanup(func(context.Context) { _ = term.run(ctx, onReady) })
	<-isReady
	return term, stop
}

func (c *fakeCluster) areRunningNodesUp(term *leader) bool {
	view := term.fleet.GetView()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !slices.ContainsFunc(c.nodes, func(node *fakeNode) bool { return !node.isDown && !view.Get(node.ID).IsUp() })
}

func (c *fakeCluster) runUntilCleanup(run func(context.Context)) {
	var group sync.WaitGroup
	group.Go(func() { run(c.t.Context()) })
	c.t.Cleanup(group.Wait)
}
