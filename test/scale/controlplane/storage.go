package main

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	diskBytes        = 16e12
	operationSeconds = 0.025
)

// storageNode answers the controller as a node with the library's files does. It stores no bytes.
type storageNode struct {
	library     *library
	index       int // in library.nodeIDs, or beyond it for an added node
	diskCount   int
	utilization float64
	// copyDuration is the time of a pull.
	copyDuration time.Duration
	mux          http.ServeMux
	isDown       atomic.Bool
	inventoryID  atomic.Uint64

	mutex     sync.Mutex
	digests   control.InventoryDigests
	copyCount int
	isPresent map[video.CopyKey]bool // the files that were pulled or deleted
}

func (n *storageNode) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if n.isDown.Load() {
		http.Error(writer, "the simulated node is down", http.StatusServiceUnavailable)
		return
	}
	n.mux.ServeHTTP(writer, request)
}

func handle[Request, Response any](mux *http.ServeMux, procedure control.Procedure[Request, Response], answer func(*Request) *Response) {
	procedure.Handle(mux, func(_ context.Context, request *Request) (*Response, error) { return answer(request), nil })
}

// ignoreRequests answers with an empty message, and spends no time on decoding.
func ignoreRequests[Request, Response any](mux *http.ServeMux, procedure control.Procedure[Request, Response]) {
	handle(mux, control.Procedure[control.Empty, control.Empty](procedure), func(empty *control.Empty) *control.Empty { return empty })
}

func (n *storageNode) addProcedures() {
	handle(&n.mux, control.PollStorage, n.getStatus)
	handle(&n.mux, control.GetInventory, n.getInventory)
	handle(&n.mux, control.DeleteCopies, func(request *control.DeleteRequest) *control.Empty {
		n.setPresence(false, request.Keys...)
		return &control.Empty{}
	})
	control.PullCopy.Handle(&n.mux, func(ctx context.Context, request *control.PullRequest) (*control.Empty, error) {
		if wait.Sleep(ctx, n.copyDuration) {
			n.setPresence(true, request.Target.Key(request.Placement.Version))
		}
		return &control.Empty{}, ctx.Err()
	})
	ignoreRequests(&n.mux, control.VerifyCopy)
	ignoreRequests(&n.mux, control.WriteMarkers)
	ignoreRequests(&n.mux, control.WriteRoster)
	ignoreRequests(&n.mux, control.AssignCaches)
	ignoreRequests(&n.mux, control.ListAssignedRanges)
}

func (n *storageNode) getStatus(*control.StoragePoll) *control.StorageStatus {
	n.mutex.Lock()
	copyCount := n.copyCount
	n.mutex.Unlock()
	service, storedBytes := model.Service{Channels: 1, Shift: 0.6 * operationSeconds, ExpMean: 0.4 * operationSeconds}, int64(copyCount)*fragmentBytes
	status := &control.StorageStatus{
		InventoryID: n.inventoryID.Load(), Service: service, Model: model.Disk{Positioning: service}, ServiceTimeQuantiles: make([]float32, 100),
		Utilization: n.utilization, CopyCount: copyCount, StoredBytes: storedBytes, FreeBytes: int64(n.diskCount)*diskBytes - storedBytes,
		Queues: slices.Repeat([]model.DiskLoad{{Model: model.Disk{Positioning: service}, Utilization: n.utilization}}, n.diskCount),
	}
	status.Service.Channels, status.Model.Positioning.Channels = n.diskCount, n.diskCount
	for index := range n.diskCount {
		status.Disks = append(status.Disks, control.DiskStatus{
			Path: fmt.Sprint("/srv/disk-", index), State: api.DiskHealthy, TotalBytes: diskBytes,
			FreeBytes: status.FreeBytes / int64(n.diskCount), StoredBytes: storedBytes / int64(n.diskCount), CopyCount: copyCount / n.diskCount,
		})
	}
	return status
}

func (n *storageNode) setPresence(isPresent bool, keys ...video.CopyKey) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, key := range keys {
		wasPresent, hasChanged := n.isPresent[key]
		if !hasChanged {
			wasPresent = key.ID == 0 // Only the library's files have that ID.
		}
		if n.isPresent[key] = isPresent; isPresent && !wasPresent {
			n.digests.Add(key)
			n.copyCount++
		} else if wasPresent && !isPresent {
			n.digests[control.GetInventoryBucket(key.Version)] -= control.HashKey(key)
			n.copyCount--
		}
	}
}

func (n *storageNode) getInventory(request *control.InventoryRequest) *control.Inventory {
	inventory := &control.Inventory{InventoryID: n.inventoryID.Load()}
	for bucket := range control.InventoryBucketCount {
		if request.MaxKeyCount > 0 && len(inventory.Keys) >= request.MaxKeyCount && request.Buckets.Contains(bucket) {
			inventory.OmittedBuckets.Add(bucket)
		} else if request.Buckets.Contains(bucket) {
			inventory.Keys = n.library.appendKeys(inventory.Keys, n.index, bucket)
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	inventory.Digests = n.digests
	inventory.Keys = slices.DeleteFunc(inventory.Keys, func(key video.CopyKey) bool { _, isDeleted := n.isPresent[key]; return isDeleted })
	for key, isPresent := range n.isPresent {
		if bucket := control.GetInventoryBucket(key.Version); isPresent && request.Buckets.Contains(bucket) && !inventory.OmittedBuckets.Contains(bucket) {
			inventory.Keys = append(inventory.Keys, key)
		}
	}
	return inventory
}

// addStorageNode registers a node without files.
func (s *simulation) addStorageNode(ctx context.Context) (video.NodeID, error) {
	node := &storageNode{
		library: &s.library, index: len(s.nodes), diskCount: s.Disks, copyDuration: s.CopyTime, isPresent: map[video.CopyKey]bool{},
		utilization: float64(s.Viewers) * float64(viewerTraffic.Operations) * operationSeconds / float64(s.StorageNodes*s.Disks),
	}
	node.addProcedures()
	s.nodes = append(s.nodes, node)
	registered, _, err := s.catalogs[0].RegisterNode(ctx, cluster.Node{
		Name: fmt.Sprint("storage-", node.index), Role: cluster.RoleStorage, Address: s.network.addNode(node), Zone: fmt.Sprint("zone-", node.index%s.Zones),
	})
	return registered.ID, err
}

// addLibraryFiles must precede the first call of a node.
func (s *simulation) addLibraryFiles() {
	var group sync.WaitGroup
	s.library.files = make([][control.InventoryBucketCount][]uint32, len(s.nodes))
	for worker := range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for bucket := worker; bucket < control.InventoryBucketCount; bucket += runtime.GOMAXPROCS(0) {
				s.library.indexBucket(bucket, func(nodeIndex int, key video.CopyKey) { s.nodes[nodeIndex].digests[bucket] += control.HashKey(key) })
			}
		})
	}
	group.Wait()
	for index, node := range s.nodes {
		for _, files := range &s.library.files[index] {
			node.copyCount += len(files)
		}
	}
}
