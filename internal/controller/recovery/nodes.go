package recovery

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	callTimeout         = time.Minute
	auditRequestTimeout = 2 * time.Second
	concurrentCalls     = 64
)

// nodeSet calls a fixed set of storage nodes.
type nodeSet struct {
	client *http.Client
	byID   map[video.NodeID]cluster.Node
}

func newNodeSet(client *http.Client, nodes []cluster.Node) nodeSet {
	set := nodeSet{client, map[video.NodeID]cluster.Node{}}
	for _, node := range nodes {
		if node.Role == cluster.RoleStorage {
			set.byID[node.ID] = node
		}
	}
	return set
}

func callNode[Request, Response any](ctx context.Context, nodes nodeSet, id video.NodeID, procedure control.Procedure[Request, Response], request *Request) (*Response, error) {
	node, isListed := nodes.byID[id]
	if !isListed {
		return nil, fmt.Errorf("storage node %d is unavailable", id)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := procedure.CallNode(ctx, nodes.client, id, node.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", node.Name, err)
	}
	return response, nil
}

// forEachNode calls task concurrently for the entries of byNode, and returns its errors.
func forEachNode[Value any](byNode map[video.NodeID]Value, task func(video.NodeID, Value) error) map[video.NodeID]error {
	failures := map[video.NodeID]error{}
	var mutex sync.Mutex // guards failures
	var group errgroup.Group
	group.SetLimit(concurrentCalls)
	for id, value := range byNode {
		group.Go(func() error {
			if err := task(id, value); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[id] = err
			}
			return nil
		})
	}
	_ = group.Wait() // The errors are in failures.
	return failures
}

// readInventories passes the whole inventories to visit, one at a time. It removes the nodes that fail from
// the set, and returns their errors.
func readInventories(ctx context.Context, nodes nodeSet, visit func(video.NodeID, *control.Inventory)) map[video.NodeID]error {
	var buckets control.BucketSet
	for bucket := range control.InventoryBucketCount {
		buckets.Add(bucket)
	}
	var mutex sync.Mutex
	failures := forEachNode(nodes.byID, func(id video.NodeID, _ cluster.Node) error {
		inventory, err := control.ReadInventory(buckets, func(request *control.InventoryRequest) (*control.Inventory, error) {
			return callNode(ctx, nodes, id, control.GetInventory, request)
		})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			visit(id, inventory)
		}
		return err
	})
	for id := range failures {
		delete(nodes.byID, id)
	}
	return failures
}

// RequestAudit asks the controllers for an audit. If the leader misses it, the periodic audit follows.
func RequestAudit(ctx context.Context, store *catalog.Catalog, client *http.Client) {
	nodes, _ := store.ListNodes(ctx)
	for _, node := range nodes {
		if node.Role == cluster.RoleController {
			callContext, cancel := context.WithTimeout(ctx, auditRequestTimeout)
			_, _ = control.RequestAudit.Call(callContext, client, node.Address, &control.Empty{})
			cancel()
		}
	}
}
