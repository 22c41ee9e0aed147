package controller

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxInventoryKeys bounds the keys that one survey holds, to about 64 MB plus one node. Beyond it, nodes
	// are compared by digest, and a later survey lists only the buckets that differ.
	maxInventoryKeys      = 2_000_000
	inventoryTimeout      = time.Minute
	concurrentInventories = 64
)

// auditState is the progress of comparing one session of one node with the catalog.
type auditState struct {
	session uint64
	// buckets may differ from the catalog. The audit is complete when it is empty.
	buckets control.BucketSet
	// isNarrowed means that buckets results from a comparison.
	isNarrowed bool
	// isReconciled means that no file of the node waits to be adopted or retired.
	isReconciled bool
	unknownCount int // files of versions that the catalog does not know
}

func (s *auditState) countBuckets() (count int) {
	for _, octet := range s.buckets {
		count += bits.OnesCount8(octet)
	}
	return count
}

func (s *auditState) restart(session uint64) {
	s.session, s.isNarrowed, s.isReconciled = session, false, false
	for index := range s.buckets {
		s.buckets[index] = 0xff
	}
}

// nodeAudit is one node's part of one survey.
type nodeAudit struct {
	state *auditState
	// listsKeys means that the keys in state.buckets are known, and not only the digests.
	listsKeys        bool
	actual, expected control.InventoryDigests
	differing        control.BucketSet
	unknown          control.BucketSet
	unknownCount     int
	hasStrays        bool
}

// inventoryEntry is one file on an audited node.
type inventoryEntry struct {
	version     video.Version
	id          video.CopyID
	node        video.NodeID
	fragment    uint8
	isExplained bool // a record, an intent or a retirement accounts for it
	isStray     bool // its version has a record that does not reference it
	// isUnreadable means that its header is damaged, so it counts as absent where a copy is needed.
	isUnreadable bool
}

func (e *inventoryEntry) getCopy() video.Copy {
	return video.Copy{Node: e.node, Fragment: e.fragment, ID: e.id}
}

// audit compares the inventories of several nodes with one scan of the catalog. The inventories are
// read first, so a file that is created during the scan may look absent; a task checks again.
type audit struct {
	nodes   []*nodeAudit // by NodeID; nil for a node that is not audited
	entries []inventoryEntry
	// mutexes let the shards compare concurrently. Each guards the buckets of one byte of a BucketSet.
	mutexes [len(control.BucketSet{})]sync.Mutex
}

func (a *audit) lockVersion(version video.Version) *sync.Mutex {
	mutex := &a.mutexes[control.GetInventoryBucket(version)/8]
	mutex.Lock()
	return mutex
}

// startAudit reads the inventories of the nodes that are up and whose audit is incomplete.
func (l *leader) startAudit(ctx context.Context, view *fleetView, states map[video.NodeID]*auditState, keyBudget int) *audit {
	result := &audit{nodes: make([]*nodeAudit, len(view.byID))}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentInventories)
	keyCounts, totalCount := map[video.NodeID]int{}, 0
	for id, state := range states {
		if server, bucketCount := view.get(id), state.countBuckets(); server.isUp() && bucketCount > 0 {
			keyCounts[id] = server.status.CopyCount * bucketCount / control.InventoryBucketCount
			totalCount += keyCounts[id]
		}
	}
	remainingBudget := keyBudget
	for id, keyCount := range keyCounts { // The random order gives every node a turn at the budget.
		current, request := &nodeAudit{state: states[id]}, &control.InventoryRequest{}
		if remainingBudget >= 0 && (totalCount <= keyBudget || current.state.isNarrowed) {
			remainingBudget, current.listsKeys, request.Buckets = remainingBudget-keyCount, true, current.state.buckets
		}
		group.Go(func() error {
			inventory, err := callStorage(ctx, l, id, inventoryTimeout, control.GetInventory, request)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			current.actual, result.nodes[id] = inventory.Digests, current
			for index, key := range append(inventory.Keys, inventory.UnreadableKeys...) {
				if key.Fragment < video.TotalFragments {
					result.entries = append(result.entries, inventoryEntry{
						version: key.Version, id: key.ID, node: id, fragment: key.Fragment, isUnreadable: index >= len(inventory.Keys),
					})
				}
			}
			return nil
		})
	}
	l.logFailure(ctx, "reading an inventory", group.Wait())
	slices.SortFunc(result.entries, func(a, b inventoryEntry) int { return bytes.Compare(a.version[:], b.version[:]) })
	return result
}

// findEntries returns the files of one version.
func (a *audit) findEntries(version video.Version) []inventoryEntry {
	// slices.BinarySearchFunc would copy the flags of other versions, which other shards are writing.
	first := sort.Search(len(a.entries), func(index int) bool { return bytes.Compare(a.entries[index].version[:], version[:]) >= 0 })
	end := first
	for end < len(a.entries) && a.entries[end].version == version {
		end++
	}
	return a.entries[first:end]
}

// explain marks the files of a version for which accounts is true.
func (a *audit) explain(version video.Version, accounts func(video.Copy) bool) {
	defer a.lockVersion(version).Unlock()
	entries := a.findEntries(version)
	for index := range entries {
		entries[index].isExplained = entries[index].isExplained || accounts(entries[index].getCopy())
	}
}

// getNode returns the audit of a node, or nil.
func (a *audit) getNode(id video.NodeID) *nodeAudit {
	if int(id) >= len(a.nodes) {
		return nil
	}
	return a.nodes[id]
}

// postpone keeps a bucket open for each copy of an intent that is not known to exist. The node may
// have lost the file after acknowledging it, and the intent can still be committed.
func (a *audit) postpone(version video.Version, copies []video.Copy) {
	defer a.lockVersion(version).Unlock()
	bucket, entries := control.GetInventoryBucket(version), a.findEntries(version)
	for _, intended := range copies {
		if node := a.getNode(intended.Node); node != nil && node.state.buckets.Contains(bucket) && !claimEntry(entries, intended) {
			node.differing.Add(bucket)
		}
	}
}

// claimEntry marks the file of a needed copy as explained, and reports whether it exists and is readable.
func claimEntry(entries []inventoryEntry, target video.Copy) bool {
	index := slices.IndexFunc(entries, func(entry inventoryEntry) bool { return isSameFile(entry.getCopy(), target) })
	if index < 0 {
		return false
	}
	entries[index].isExplained = true
	return !entries[index].isUnreadable
}

// compare returns the placement's copies that their nodes lack, and the version's other files.
func (a *audit) compare(placement *video.Placement) (absent, strays []video.Copy) {
	defer a.lockVersion(placement.Version).Unlock()
	bucket, entries := control.GetInventoryBucket(placement.Version), a.findEntries(placement.Version)
	for _, copies := range [][]video.Copy{placement.Homes[:], placement.Extras} {
		for _, referenced := range copies {
			node := a.getNode(referenced.Node)
			if node == nil {
				continue
			}
			if !node.listsKeys {
				node.expected.Add(referenced.Key(placement.Version))
			} else if !claimEntry(entries, referenced) && node.state.buckets.Contains(bucket) {
				node.differing.Add(bucket)
				absent = append(absent, referenced)
			}
		}
	}
	for index := range entries {
		if entry := &entries[index]; !entry.isExplained {
			entry.isStray = true
			strays = append(strays, entry.getCopy())
		}
	}
	return absent, strays
}

func (a *audit) hasUnknownEntries() bool {
	return slices.ContainsFunc(a.entries, func(entry inventoryEntry) bool { return !entry.isExplained && !entry.isStray })
}

// finish narrows each node's audit to the buckets that still differ. Call it after a complete scan.
func (a *audit) finish() {
	for _, entry := range a.entries {
		node, bucket := a.nodes[entry.node], control.GetInventoryBucket(entry.version)
		switch {
		case entry.isExplained:
		case entry.isStray:
			node.differing.Add(bucket)
			node.hasStrays = true
		default:
			node.unknown.Add(bucket)
			node.unknownCount++
		}
	}
	for _, node := range a.nodes {
		if node == nil {
			continue
		}
		state := node.state
		// Unknown files are kept. Their buckets are listed again until their number is stable.
		isSettled := node.unknownCount == state.unknownCount && node.differing == control.BucketSet{}
		for bucket := range control.InventoryBucketCount {
			isDifferent := !node.listsKeys && state.buckets.Contains(bucket) && node.actual[bucket] != node.expected[bucket]
			if isDifferent || !isSettled && node.unknown.Contains(bucket) {
				node.differing.Add(bucket)
			}
		}
		state.buckets, state.isNarrowed = node.differing, true
		if node.listsKeys {
			state.isReconciled, state.unknownCount = !node.hasStrays, node.unknownCount
		} else if state.countBuckets() == 0 {
			state.isReconciled, state.unknownCount = true, 0
		}
	}
}
