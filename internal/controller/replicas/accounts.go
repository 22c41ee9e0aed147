package replicas

import (
	"math/rand/v2"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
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
	a.used.addTable(a.pending)
	a.used.addTable(a.sinceScan)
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
	return a.used.clone()
}

// reserveNode returns the node for next, which must be passed to endReservation, or 0 if there is no room.
func (a *accounts) reserveNode(view *health.View, capacities capacityTable, placement *video.Placement, next addition, added replicaUsage, budgetBytes int64) video.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if addedBytes := next.countAddedBytes(placement); addedBytes > 0 && a.used.total.bytes+addedBytes > budgetBytes {
		return 0
	}
	node := nodeChooser{view, capacities, &a.used, &a.pending, a.random}.chooseNode(placement, next.target, added)
	if node != 0 {
		a.addReservation(node, added)
	}
	return node
}

// reserveMove is reserveNode for the target of a move. It reports whether the move improves the balance.
func (a *accounts) reserveMove(capacities capacityTable, next move, moved replicaUsage) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isUseful := capacities.improvesBalance(&a.used, next.stored.Node, next.target, moved)
	if isUseful {
		a.addReservation(next.target, moved)
	}
	return isUseful
}

// addReservation requires the mutex.
func (a *accounts) addReservation(node video.NodeID, added replicaUsage) {
	a.used.addUsage(node, added, 1)
	a.pending.addUsage(node, added, 1)
}

func (a *accounts) endReservation(node video.NodeID, added replicaUsage, isCommitted bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.pending.addUsage(node, added, -1); isCommitted {
		a.sinceScan.addUsage(node, added, 1)
	} else {
		a.used.addUsage(node, added, -1)
	}
}

func (a *accounts) recordRemoval(node video.NodeID, removed replicaUsage) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.used.addUsage(node, removed, -1)
	a.sinceScan.addUsage(node, removed, -1)
}
