// Package markers sends the markers of catalog writes to storage nodes (docs/recovery.md).
package markers

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// MaxUnreadNodes is the number of nodes that a rebuild may lack. Every acknowledged write has its marker on more.
	MaxUnreadNodes = video.ParityFragments
	// preferredNodeCount leaves slack for lost disks. A write waits for it for one hedgeInterval.
	preferredNodeCount = video.DataFragments
	hedgeInterval      = time.Second
	writeTimeout       = 5 * time.Second
)

// Writer is safe for concurrent use.
type Writer struct {
	// These may be replaced before the first Write. Now returns the cluster's time.
	GetRetiredNodes func() cluster.RetiredNodes
	GetRegistryAge  func() time.Duration // of the last argument of SetNodes
	Now             func() time.Time

	client *http.Client
	nodes  atomic.Pointer[nodeTable]
}

type nodeTable struct {
	registered     []cluster.Node
	ring           Ring
	removalRing    RemovalRing
	draining       []video.NodeID
	unlisted       []video.NodeID
	retired        []video.NodeID
	isKnownDrained map[video.NodeID]bool
	mayMissDrain   map[video.NodeID]bool
	addresses      map[video.NodeID]string
}

// NewWriter returns a Writer for the registered nodes.
func NewWriter(client *http.Client, nodes []cluster.Node) *Writer {
	writer := &Writer{client: client, Now: time.Now, GetRetiredNodes: func() cluster.RetiredNodes { return nil }}
	writer.GetRegistryAge = func() time.Duration { return 0 }
	writer.SetNodes(nodes)
	return writer
}

// Attach makes the writes of store send markers. The caller passes each change of the registry to SetNodes.
func Attach(store *catalog.Catalog, client *http.Client) *Writer {
	writer := NewWriter(client, nil)
	writer.GetRetiredNodes, writer.GetRegistryAge, writer.Now = store.GetKnownRetiredNodes, store.GetRegistryAge, store.Now
	store.SetMarkerWriter(writer.Write)
	store.SetVersionCheck(writer.CheckNewVersion)
	return writer
}

// SetNodes replaces the registered nodes.
func (w *Writer) SetNodes(nodes []cluster.Node) {
	table := &nodeTable{registered: nodes, ring: NewRing(nodes), removalRing: NewRemovalRing(nodes), addresses: map[video.NodeID]string{}, isKnownDrained: map[video.NodeID]bool{}, mayMissDrain: map[video.NodeID]bool{}}
	for _, node := range nodes {
		if node.Role == cluster.RoleStorage {
			table.addresses[node.ID] = node.Address
			if node.Mode == cluster.ModeDraining {
				table.draining = append(table.draining, node.ID)
			}
			if node.Mode == cluster.ModeDrained && node.MayMissDrain {
				table.mayMissDrain[node.ID] = true
			} else if node.Mode == cluster.ModeDrained {
				table.isKnownDrained[node.ID] = true
			}
			if node.IsUnlisted {
				table.unlisted = append(table.unlisted, node.ID)
			}
			if node.IsRetired {
				table.retired = append(table.retired, node.ID)
			}
		}
	}
	w.nodes.Store(table)
}

// newWrite returns a write whose caller must close done.
func (w *Writer) newWrite(batch catalog.MarkerBatch) *quorumWrite {
	age := w.GetRegistryAge() // It is read first, so the table is no older.
	table := *w.nodes.Load()
	if age > MaxDrainStateAge {
		table.isKnownDrained = nil
	}
	return &quorumWrite{
		MarkerBatch: batch, nodeTable: &table, leased: w.listLeasedNodes(&table), client: w.client,
		isCalled: map[video.NodeID]bool{}, results: make(chan nodeResult), done: make(chan struct{}),
	}
}

// Write implements catalog.MarkerWriter. The next nodes on the ring replace those that fail or are slow.
func (w *Writer) Write(ctx context.Context, batch catalog.MarkerBatch) error {
	write := w.newWrite(batch)
	defer close(write.done)
	ctx = context.WithoutCancel(ctx) // The catalog has committed, so the markers are due in any case.
	for _, home := range batch.Homes {
		write.callNode(ctx, home)
	}
	if !batch.OmitsWitnesses {
		for _, witness := range write.ring.ListWitnesses(batch.VideoID) {
			write.callNode(ctx, video.Copy{Node: witness, Fragment: video.NoFragment})
		}
	}
	ticker := time.NewTicker(hedgeInterval)
	defer ticker.Stop()
	storedCount := 0
	for requiredCount, elapsed := preferredNodeCount, time.Duration(0); storedCount < requiredCount && elapsed < writeTimeout; {
		if write.callFurtherNodes(ctx, preferredNodeCount-storedCount-write.pendingCount); write.pendingCount == 0 {
			break
		}
		select {
		case result := <-write.results:
			write.recordResult(result)
			storedCount = write.countHolders()
		case <-ticker.C:
			requiredCount, elapsed = MaxUnreadNodes+1, elapsed+hedgeInterval
			write.callFurtherNodes(ctx, witnessCount)
		}
	}
	if storedCount <= MaxUnreadNodes {
		return fmt.Errorf("%w (%d nodes for video %q, expected at least %d)", catalog.ErrTooFewMarkers, storedCount, batch.VideoID, MaxUnreadNodes+1)
	}
	if batch.HasHomeQuorum != nil {
		*batch.HasHomeQuorum = write.countHomeHolders() > MaxUnreadNodes
	}
	if batch.RebuiltIncarnation != nil {
		*batch.RebuiltIncarnation = write.getRebuiltIncarnation()
	}
	if slices.ContainsFunc(batch.Markers, func(marker video.Marker) bool { return marker.IsDeleted }) {
		return write.spreadRemoval(ctx)
	} else if batch.Revision != 0 && !batch.OmitsWitnesses {
		if err := write.spreadChange(ctx); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(batch.Markers, func(marker video.Marker) bool { return marker.Availability != nil }) {
		return write.spreadTakedown(ctx, nil)
	} else if batch.MayHideFiles() { // A gateway without metadata proves each read of a file as it proves a start.
		return write.spreadTakedown(ctx, write.isKnownDrained)
	}
	return nil
}

// quorumWrite is the state of one call of Write.
type quorumWrite struct {
	catalog.MarkerBatch
	*nodeTable
	leased       cluster.RetiredNodes
	client       *http.Client
	isCalled     map[video.NodeID]bool
	pendingCount int
	results      chan nodeResult
	done         chan struct{}
	stored       []nodeResult
}

type nodeResult struct {
	node     video.NodeID
	response *control.WriteMarkersResult
	err      error
}

// needsRosterLimit reports whether the catalog has lost its RosterLimit, so that the nodes' rosters must supply it.
func (w *quorumWrite) needsRosterLimit() bool {
	return w.RosterLimit == 0 && w.Incarnation != nil && *w.Incarnation > 0
}

func (w *quorumWrite) recordResult(result nodeResult) {
	if w.pendingCount--; result.err == nil {
		w.stored = append(w.stored, result)
	}
}

func (w *quorumWrite) getRosterLimit() registry.RosterLimit {
	limit := w.RosterLimit
	for _, result := range w.stored {
		if reported := result.response.RosterLimit; reported != nil {
			limit = max(limit, registry.RosterLimit(*reported))
		}
	}
	return limit
}

// countHolders counts the nodes with the markers for which a rebuild would wait.
func (w *quorumWrite) countHolders() (count int) {
	limit := w.getRosterLimit()
	for _, result := range w.stored {
		if limit.Includes(result.node) && (limit > 0 || !w.needsRosterLimit()) && !slices.Contains(w.unlisted, result.node) {
			count++
		}
	}
	return count
}

// countHomeHolders counts the homes that have stored the markers.
func (w *quorumWrite) countHomeHolders() (count int) {
	for _, result := range w.stored {
		if slices.ContainsFunc(w.Homes, func(home video.Copy) bool { return home.Node == result.node }) {
			count++
		}
	}
	return count
}

// getRebuiltIncarnation returns the highest reported value. A rebuild has reserved it on a quorum, so every later one exceeds it.
func (w *quorumWrite) getRebuiltIncarnation() (incarnation uint64) {
	for _, result := range w.stored {
		incarnation = max(incarnation, result.response.RebuiltIncarnation)
	}
	return incarnation
}

func (w *quorumWrite) callFurtherNodes(ctx context.Context, count int) {
	targetCount := w.pendingCount + count
	for node := range w.ring.iterateFrom(w.VideoID) {
		if w.pendingCount >= targetCount {
			return
		}
		w.callNode(ctx, video.Copy{Node: node, Fragment: video.NoFragment})
	}
	// If enough nodes have the markers but are too new for RosterLimit, a rebuild reads the draining ones instead.
	for _, node := range w.draining {
		if w.pendingCount < targetCount && len(w.stored) > MaxUnreadNodes && w.countHolders() <= MaxUnreadNodes {
			w.callNode(ctx, video.Copy{Node: node, Fragment: video.NoFragment})
		}
	}
}

// callNode starts a call, unless the node of target is not registered, is retired or has been called.
func (w *quorumWrite) callNode(ctx context.Context, target video.Copy) {
	address, isRegistered := w.addresses[target.Node]
	if !isRegistered || w.isCalled[target.Node] || slices.Contains(w.retired, target.Node) {
		return
	}
	w.isCalled[target.Node] = true
	w.pendingCount++
	request := &control.WriteMarkersRequest{
		Markers: slices.Clone(w.Markers), Incarnation: w.Incarnation, Revision: &w.Revision, NeedsRosterLimit: w.needsRosterLimit(), NeedsRebuiltIncarnation: w.RebuiltIncarnation != nil,
	}
	for index := range request.Markers {
		request.Markers[index].Key = target.Key(request.Markers[index].Key.Version)
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, writeTimeout)
		defer cancel()
		response, err := control.WriteMarkers.CallNode(ctx, w.client, target.Node, address, request)
		select {
		case w.results <- nodeResult{target.Node, response, err}:
		case <-w.done:
		}
	}()
}
