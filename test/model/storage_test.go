package model_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/storage/markerstore"
)

// fleet is the storage nodes. They run the production marker store, and keep only the names of their fragment files.
type fleet struct {
	mutex        sync.Mutex // guards the changes of nodes and of their disks
	nodes        []*storageNode
	removedNames []string
	wipedNames   []string
	// wasWiped has the fragments of which a wiped disk had a file, and wasPulled the files that a node has pulled.
	wasWiped      map[fragmentKey]bool
	wasPulled     map[video.CopyKey]bool
	responseDelay atomic.Int64
}

type fragmentKey struct {
	version  video.Version
	fragment uint8
}

type storageNode struct {
	*process
	disk
	startedAt   time.Time
	incarnation atomic.Uint64
}

type disk struct {
	id        video.NodeID // 0 until the node has registered
	directory string
	files     map[video.CopyKey]video.Copy
}

func (s *simulation) newDisk() disk {
	return disk{directory: s.t.TempDir(), files: map[video.CopyKey]video.Copy{}}
}

func (f *fleet) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *fleet) listNodes(isRunning bool) []*storageNode {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(node *storageNode) bool { return node.isRunning() != isRunning })
}

// findHolder returns nil if no disk has the file. It requires the mutex.
func (f *fleet) findHolder(version video.Version, stored video.Copy) *storageNode {
	for _, node := range f.nodes {
		if _, exists := node.files[stored.Key(version)]; exists && node.id == stored.Node {
			return node
		}
	}
	return nil
}

// countFragments counts the fragments of which any disk has a whole copy. It requires the mutex.
func (f *fleet) countFragments(version video.Version) int {
	fragments := map[uint8]bool{}
	for _, node := range f.nodes {
		for key, stored := range node.files {
			if key.Version == version && stored.Range.IsWhole() {
				fragments[key.Fragment] = true
			}
		}
	}
	return len(fragments)
}

func (s *simulation) addStorageNodes(count int) {
	for range count {
		added := &storageNode{process: s.newProcess(fmt.Sprint("storage-", len(s.fleet.nodes)+len(s.fleet.removedNames)+1), cluster.RoleStorage), disk: s.newDisk()}
		added.stop()
		s.fleet.update(func() { s.fleet.nodes = append(s.fleet.nodes, added) })
		s.startStorageNodes(added)
	}
}

func (s *simulation) stopStorageNodes(nodes []*storageNode) {
	s.stoppedAt = time.Now()
	for _, node := range nodes {
		node.stop()
	}
}

func (s *simulation) startStorageNodes(nodes ...*storageNode) {
	store := s.store.Connect()
	defer store.Close()
	for _, node := range nodes {
		p := s.newProcess(node.Name, cluster.RoleStorage)
		registration, fence, err := store.RegisterNode(p.ctx, cluster.Node{Name: p.Name, Role: p.Role, Address: p.Address, ID: node.id})
		if errors.Is(err, kv.ErrUnavailable) && s.availableAt.IsZero() { // checkConvergence tries again.
			p.stop()
			continue
		} else if err != nil {
			s.reportViolation("%s cannot start: %v", p.Name, err)
			return
		}
		s.fleet.update(func() { node.process, node.id, node.startedAt = p, registration.ID, time.Now() })
		node.incarnation.Store(fence.Incarnation)
		s.handleFileProcedures(node, s.startMarkerStore(node))
		s.serveProcess(p, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			p.Mux.ServeHTTP(writer, request)
			if delay := s.fleet.responseDelay.Load(); delay > 0 && registration.ID%4 == 0 {
				wait.Sleep(p.ctx, time.Duration(delay))
			}
		}))
	}
}

func (s *simulation) startMarkerStore(node *storageNode) *markerstore.Store {
	markers := markerstore.New(markerstore.Config{
		Directories: []string{node.directory}, Now: node.ReadWallClock, Logger: node.Logger, GetIncarnation: node.incarnation.Load,
		LocateCopy:    func(key video.CopyKey) (int, bool) { return 0, s.fleet.hasFile(node, key) },
		GetDiskStates: func() []api.DiskState { return []api.DiskState{api.DiskHealthy} },
		ScheduleSync:  func(context.Context, int, func()) error { return nil }, // No node loses power.
	})
	control.WriteMarkers.Handle(node.Mux, markers.WriteMarkers)
	control.ListMarkers.Handle(node.Mux, markers.ListMarkers)
	control.WriteRoster.Handle(node.Mux, markers.WriteRoster)
	node.startTasks(markers.Run)
	return markers
}

func (s *simulation) handleFileProcedures(node *storageNode, markers *markerstore.Store) {
	inventoryID := uint64(time.Now().UnixNano())
	control.PollStorage.Handle(node.Mux, func(_ context.Context, poll *control.StoragePoll) (status *control.StorageStatus, err error) {
		node.incarnation.Store(max(node.incarnation.Load(), poll.Fence.Incarnation))
		s.fleet.update(func() {
			status, err = &control.StorageStatus{
				InventoryID: inventoryID, CopyCount: len(node.files), FreeBytes: 1 << 44,
				Service: model.Service{Channels: 8, Shift: 0.004, ExpMean: 0.01}, Disks: []control.DiskStatus{{State: api.DiskHealthy}},
			}, node.checkID(poll.Node.ID)
		})
		return status, err
	})
	control.GetInventory.Handle(node.Mux, func(_ context.Context, request *control.InventoryRequest) (inventory *control.Inventory, _ error) {
		s.fleet.update(func() { inventory = request.BuildInventory(inventoryID, slices.Collect(maps.Keys(node.files)), nil) })
		return inventory, nil
	})
	control.DescribeCopy.Handle(node.Mux, func(context.Context, *video.CopyKey) (*control.CopyDescription, error) {
		return &control.CopyDescription{}, nil
	})
	control.VerifyCopy.Handle(node.Mux, func(_ context.Context, request *control.VerifyRequest) (*control.VerifyCopyResult, error) {
		if !s.fleet.hasFile(node, request.Key) {
			return &control.VerifyCopyResult{Missing: true, Problem: "not found"}, nil
		}
		return &control.VerifyCopyResult{}, nil
	})
	control.PullCopy.Handle(node.Mux, func(ctx context.Context, request *control.PullRequest) (*control.Empty, error) {
		err := s.fleet.pullCopy(node, request)
		if err == nil {
			markers.MarkPulledCopy(ctx, request)
		}
		return &control.Empty{}, err
	})
	control.DeleteCopies.Handle(node.Mux, func(_ context.Context, request *control.DeleteRequest) (*control.Empty, error) {
		return &control.Empty{}, s.deleteFiles(node, request)
	})
}

func (d *disk) checkID(id video.NodeID) error {
	if id != d.id {
		return fmt.Errorf("the request is for node %d, expected %d", id, d.id)
	}
	return nil
}

func (f *fleet) hasFile(node *storageNode, key video.CopyKey) (exists bool) {
	f.update(func() { _, exists = node.files[key] })
	return exists
}

func (f *fleet) pullCopy(node *storageNode, request *control.PullRequest) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	version, isReadable := request.Placement.Version, map[uint8]bool{}
	for _, source := range request.Placement.ListCopies() {
		if holder := f.findHolder(version, source); holder != nil && holder.isRunning() && source.Range.IsWhole() {
			isReadable[source.Fragment] = true
		}
	}
	if err := node.checkID(request.Target.Node); err != nil {
		return err
	} else if !isReadable[request.Target.Fragment] && len(isReadable) < video.DataFragments {
		return fmt.Errorf("%d fragments are readable, expected %d", len(isReadable), video.DataFragments)
	}
	node.files[request.Target.Key(version)], f.wasPulled[request.Target.Key(version)] = request.Target, true
	return nil
}

// deleteFiles reports the deletion of a file that a record names, and of a fragment's last copy while the model requires its version.
func (s *simulation) deleteFiles(node *storageNode, request *control.DeleteRequest) error {
	for _, key := range request.Keys {
		for _, id := range videoIDs {
			placement, err := s.observer.Load().GetStoredVersion(s.t.Context(), video.Reference{ID: id, Version: key.Version})
			if err == nil && slices.ContainsFunc(placement.ListCopies(), video.Copy{Node: request.Node, Fragment: key.Fragment, ID: key.ID}.IsSameFile) {
				s.reportViolation("deleted file: the record of video %s names %s on node %d", id, key, request.Node)
			}
		}
	}
	s.fleet.mutex.Lock()
	defer s.fleet.mutex.Unlock()
	if err := node.checkID(request.Node); err != nil {
		return err
	}
	for _, key := range request.Keys {
		// A copy may have been retired in favour of one whose disk was wiped during the grace period.
		requiredCount := s.fleet.countFragments(key.Version)
		if delete(node.files, key); s.fleet.wasWiped[fragmentKey{key.Version, key.Fragment}] {
			continue
		}
		for _, model := range s.videos {
			if model.holdsInEveryState(key.Version, versionState.isKept) && s.fleet.countFragments(key.Version) < requiredCount {
				s.reportViolation("deleted file: %s had the last copy of %s, which video %s needs", node.Name, key, model.id)
			}
		}
	}
	return nil
}
