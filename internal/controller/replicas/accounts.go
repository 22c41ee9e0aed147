package replicas

import (
	"maps"
	"math/rand/v2"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

// accounts tracks the usage of the replicas between passes. It is safe for concurrent use.
type accounts struct {
	mutex sync.Mutex
	// used is the last scan's result plus the changes since that scan began, plus pending. A change
	// that the scan has seen too counts twice until the next one.
	used, pending, sinceScan usageTable
	random                   *rand.Rand
}

func (a *accounts) startScan() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sinceScan = usageTable{}
}

func (a *accounts) finishScan(scanned usageTable) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used = scanned
	for _, table := range []usageTable{a.pending, a.sinceScan} {
		for node, added := range table.nodes {
			a.used.addUsage(node, added, 1)
		}
	}
}

// getCommitted returns the usage without the pending replicas.
func (a *accounts) getCommitted() nodeUsage {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.used.total.add(a.pending.total, -1)
}

func (a *accounts) copyUsage() usageTable {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return usageTable{maps.Clone(a.used.nodes), a.used.total}
}

// reserveNode returns the node for next, which must be passed to endReservation, or 0 if there is no room.
func (a *accounts) reserveNode(view *health.View, typicalDisk model.Disk, placement *video.Placement, next addition, added nodeUsage, budgetBytes int64) video.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if addedBytes := next.countAddedBytes(placement); addedBytes > 0 && a.used.total.bytes+addedBytes > budgetBytes {
		return 0
	}
	node := nodeChooser{view, typicalDisk, &a.used, &a.pending, a.random}.chooseNode(placement, next.target, added)
	if node != 0 {
		a.addReservation(node, added)
	}
	return node
}

// reserveMove is reserveNode for the target of a move. It reports whether the move improves the balance.
func (a *accounts) reserveMove(capacities capacityTable, next move, moved nodeUsage) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isUseful := capacities.improvesBalance(&a.used, next.stored.Node, next.target, moved)
	if isUseful {
		a.addReservation(next.target, moved)
	}
	return isUseful
}

// addReservation requires the mutex.
func (a *accounts) addReservation(node video.NodeID, added nodeUsage) {
	a.used.addUsage(node, added, 1)
	a.pending.addUsage(node, added, 1)
}

func (a *accounts) endReservation(node video.NodeID, added nodeUsage, isCommitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pending.addUsage(node, added, -1); isCommitted {
		a.sinceScan.addUsage(node, added, 1)
	} else {
		a.used.addUsage(node, added, -1)
	}
}

func (a *accounts) recordRemoval(node video.NodeID, removed nodeUsage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used.addUsage(node, removed, -1)
	a.sinceScan.addUsage(node, removed, -1)
}
