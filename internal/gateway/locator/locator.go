// Package locator asks the storage nodes for the copies of a version, which may have moved since a gateway
// without metadata has read its record (journal/bugs/cut_off_gateway_loses_moved_fragments.md).
package locator

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	queryTimeout = time.Second
	// These separate the searches, so that a gateway sends about 500 queries a second at most.
	minSearchInterval, searchIntervalPerNode = time.Second, 2 * time.Millisecond
	// maxVersionCount keeps a query within transport.MaxQueryBytes.
	maxVersionCount = 4096
	// registryInterval separates the reads of the registry through a storage node.
	registryInterval, registryTimeout = 10 * time.Second, 3 * time.Second
)

// Locator runs one search at a time, for all versions that wait. It is safe for concurrent use.
type Locator struct {
	SendQuery control.SendQuery
	// ListNodes returns the registered nodes, and AddNodes lets SendQuery and reads reach further ones.
	ListNodes func(context.Context) []cluster.Node
	AddNodes  func([]cluster.Node)

	mutex     sync.Mutex // guards next and isRunning
	next      *search
	isRunning bool

	// Only runSearches uses these.
	newNodes       []cluster.Node
	registryReadAt time.Time
}

type search struct {
	placements map[video.Version]*video.Placement
	done       chan struct{}

	mutex  sync.Mutex // guards the following fields until done
	copies map[video.Version][]video.Copy
	// informedNode is one that has reported nodes above the highest known ID, or 0.
	informedNode video.NodeID
}

// LocateCopies returns the whole copies that placement lacks, as far as their nodes answer. It may also return some that placement has.
func (l *Locator) LocateCopies(ctx context.Context, placement *video.Placement) []video.Copy {
	joined := l.joinSearch(placement)
	select {
	case <-joined.done:
		return joined.copies[placement.Version]
	case <-ctx.Done():
		return nil
	}
}

func (l *Locator) joinSearch(placement *video.Placement) *search {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.next == nil {
		l.next = &search{placements: map[video.Version]*video.Placement{}, copies: map[video.Version][]video.Copy{}, done: make(chan struct{})}
	}
	if len(l.next.placements) < maxVersionCount {
		l.next.placements[placement.Version] = placement
	}
	if !l.isRunning {
		l.isRunning = true
		go l.runSearches()
	}
	return l.next
}

// takeSearch returns nil if no version waits, and runSearches must then end.
func (l *Locator) takeSearch() (taken *search) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.next, l.isRunning = l.next, nil, l.next != nil
	return taken
}

func (l *Locator) runSearches() {
	for current := l.takeSearch(); current != nil; current = l.takeSearch() {
		startedAt := time.Now()
		nodeIDs := l.listNodeIDs()
		l.queryNodes(current, nodeIDs, nodeIDs)
		if current.informedNode != 0 && time.Since(l.registryReadAt) >= registryInterval {
			addedIDs := l.readNewNodes(current.informedNode, slices.Max(nodeIDs))
			l.queryNodes(current, addedIDs, slices.Concat(nodeIDs, addedIDs))
		}
		close(current.done)
		time.Sleep(max(minSearchInterval, time.Duration(len(nodeIDs))*searchIntervalPerNode) - time.Since(startedAt))
	}
}

// listNodeIDs returns those of the registered storage nodes, and of the later ones that readNewNodes has found.
func (l *Locator) listNodeIDs() (nodeIDs []video.NodeID) {
	var lastID video.NodeID
	for _, node := range l.ListNodes(context.Background()) {
		if node.Role == cluster.RoleStorage {
			nodeIDs, lastID = append(nodeIDs, node.ID), max(lastID, node.ID)
		}
	}
	l.newNodes = slices.DeleteFunc(l.newNodes, func(node cluster.Node) bool { return node.ID <= lastID })
	for _, node := range l.newNodes {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}

// readNewNodes adds the nodes that have joined since the gateway has lost metadata, and returns their IDs.
func (l *Locator) readNewNodes(informedNode, lastID video.NodeID) (addedIDs []video.NodeID) {
	l.registryReadAt = time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), registryTimeout)
	defer cancel()
	added, err := control.ListNewNodes.Query(ctx, l.SendQuery, informedNode, &control.NewNodesRequest{LastNodeID: lastID})
	if err != nil {
		return nil
	}
	l.AddNodes(added.Nodes)
	for _, node := range added.Nodes {
		l.newNodes, addedIDs = append(l.newNodes, node), append(addedIDs, node.ID)
	}
	return addedIDs
}

func (l *Locator) queryNodes(current *search, targetIDs, knownIDs []video.NodeID) {
	if len(targetIDs) == 0 {
		return
	}
	request := &control.LocateRequest{Versions: slices.Collect(maps.Keys(current.placements)), LastNodeID: slices.Max(knownIDs)}
	var queries sync.WaitGroup
	for _, nodeID := range targetIDs {
		queries.Go(func() { l.queryNode(current, nodeID, request) })
	}
	queries.Wait()
}

// queryNode leaves what fails to the next search.
func (l *Locator) queryNode(current *search, nodeID video.NodeID, request *control.LocateRequest) {
	ctx, cancel := context.WithTimeout(context.Background(), queryTimeout)
	defer cancel()
	located, err := control.LocateCopies.Query(ctx, l.SendQuery, nodeID, request)
	if err != nil {
		return
	}
	if located.NewNodeCount > 0 {
		current.mutex.Lock()
		current.informedNode = nodeID
		current.mutex.Unlock()
	}
	for _, key := range located.Keys {
		placement, found := current.placements[key.Version], video.Copy{Node: nodeID, Fragment: key.Fragment, ID: key.ID}
		if placement == nil || slices.ContainsFunc(placement.ListCopies(), found.IsSameFile) {
			continue
		}
		// Only the file's header has its range.
		if description, err := control.DescribeCopy.Query(ctx, l.SendQuery, nodeID, &key); err == nil && description.IsWhole {
			current.mutex.Lock()
			current.copies[key.Version] = append(current.copies[key.Version], found)
			current.mutex.Unlock()
		}
	}
}
