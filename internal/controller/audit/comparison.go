package audit

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// maxInventoryKeys bounds the keys that one scan holds, to about 64 MB plus one node. Beyond it, nodes
	// are compared by digest, and a later scan lists only the buckets that differ.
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
	// isCounted means that a scan has found every file that the node lacked at the start of the session.
	isCounted bool
	// isReconciled means that no file of the node waits to be adopted or retired.
	isReconciled bool
	// isRetired means that the node is not audited.
	isRetired bool
	unknown   fileSetDigest // of the files of versions that the catalog does not know
	// needsFullScan means that the node has new files that its own records do not account for. A file
	// name has no video ID, so only a scan of all records can tell whether its version exists.
	needsFullScan bool
}

// fileSetDigest identifies a set of files.
type fileSetDigest struct {
	count int
	sum   uint64
}

func (s *auditState) countBuckets() (count int) {
	for _, octet := range s.buckets {
		count += bits.OnesCount8(octet)
	}
	return count
}

func (s *auditState) restart(session uint64) {
	s.isCounted = s.isCounted && s.session == session && !s.isRetired
	s.session, s.isNarrowed, s.isReconciled, s.isRetired = session, false, false, false
	for index := range s.buckets {
		s.buckets[index] = 0xff
	}
}

// nodeAudit is one node's part of one scan.
type nodeAudit struct {
	state *auditState
	// listsKeys means that the keys in state.buckets are known, and not only the digests.
	listsKeys        bool
	actual, expected control.InventoryDigests
	differing        control.BucketSet
	// compared has the buckets in which the finished scan has found every absent copy.
	compared              control.BucketSet
	unknownBuckets        control.BucketSet
	unknown               fileSetDigest
	hasUnreferencedCopies bool
}

// inventoryEntry is one file on an audited node.
type inventoryEntry struct {
	version        video.Version
	id             video.CopyID
	node           video.NodeID
	fragment       uint8
	isReferenced   bool // a record, an intent or a retirement accounts for it
	isUnreferenced bool // its version has a record that does not reference it
	// isUnreadable means that its header is damaged, so it counts as absent where a copy is needed.
	isUnreadable bool
	// isGarbage means that its deletion is due. That may fail, so its bucket is listed until the file is gone.
	isGarbage bool
}

// isUnknown reports whether the scan has not met the file or its version.
func (e *inventoryEntry) isUnknown() bool {
	return !e.isReferenced && !e.isUnreferenced && !e.isGarbage
}

func (e *inventoryEntry) getCopy() video.Copy {
	return video.Copy{Node: e.node, Fragment: e.fragment, ID: e.id}
}

// comparison compares the inventories of several nodes with one scan of the catalog. The inventories are
// read first, so a file that is created during the scan may look absent; its node is asked again.
type comparison struct {
	startedAt time.Time
	nodes     []*nodeAudit // by NodeID; nil for a node that is not audited
	entries   []inventoryEntry
	// mutexes let the shards compare concurrently. Each guards the buckets of one byte of a BucketSet.
	mutexes [len(control.BucketSet{})]sync.Mutex
}

func (c *comparison) lockVersion(version video.Version) *sync.Mutex {
	mutex := &c.mutexes[control.GetInventoryBucket(version)/8]
	mutex.Lock()
	return mutex
}

// newComparison reads the inventories of the nodes that are up and whose audit is incomplete.
// After an error, the result lacks the nodes that failed.
func newComparison(view *health.View, states map[video.NodeID]*auditState, keyBudget int,
	getInventory func(video.NodeID, *control.InventoryRequest) (*control.Inventory, error),
) (*comparison, error) {
	result := &comparison{startedAt: time.Now(), nodes: make([]*nodeAudit, len(view.ByID))}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentInventories)
	keyCounts, totalCount := map[video.NodeID]int{}, 0
	for id, state := range states {
		if server, bucketCount := view.Get(id), state.countBuckets(); server.IsUp() && bucketCount > 0 {
			keyCounts[id] = server.Status.CopyCount * bucketCount / control.InventoryBucketCount
			totalCount += keyCounts[id]
		}
	}
	remainingBudget := keyBudget
	for id, keyCount := range keyCounts { // The random order gives every node a turn at the budget.
		current, buckets := &nodeAudit{state: states[id]}, control.BucketSet{}
		if remainingBudget >= 0 && (totalCount <= keyBudget || current.state.isNarrowed) {
			remainingBudget, current.listsKeys, buckets = remainingBudget-keyCount, true, current.state.buckets
		}
		group.Go(func() error {
			inventory, err := control.ReadInventory(buckets, func(request *control.InventoryRequest) (*control.Inventory, error) { return getInventory(id, request) })
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			current.actual, result.nodes[id] = inventory.Digests, current
			for index, key := range append(inventory.Keys, inventory.UnreadableKeys...) {
				if key.Fragment <= video.ReplicaFragment {
					result.entries = append(result.entries, inventoryEntry{
						version: key.Version, id: key.ID, node: id, fragment: key.Fragment, isUnreadable: index >= len(inventory.Keys),
					})
				}
			}
			return nil
		})
	}
	err := group.Wait()
	slices.SortFunc(result.entries, func(a, b inventoryEntry) int { return bytes.Compare(a.version[:], b.version[:]) })
	return result, err
}

// findEntries returns the files of one version.
func (c *comparison) findEntries(version video.Version) []inventoryEntry {
	// slices.BinarySearchFunc would copy the flags of other versions, which other shards are writing.
	first := sort.Search(len(c.entries), func(index int) bool { return bytes.Compare(c.entries[index].version[:], version[:]) >= 0 })
	end := first
	for end < len(c.entries) && c.entries[end].version == version {
		end++
	}
	return c.entries[first:end]
}

// visitEntries visits the files of a version that are among copies.
func (c *comparison) visitEntries(version video.Version, copies []video.Copy, visit func(*inventoryEntry)) {
	defer c.lockVersion(version).Unlock()
	entries := c.findEntries(version)
	for index := range entries {
		if slices.ContainsFunc(copies, entries[index].getCopy().IsSameFile) {
			visit(&entries[index])
		}
	}
}

// markReferencedEntries marks the files of a version that are among copies as referenced.
func (c *comparison) markReferencedEntries(version video.Version, copies []video.Copy) {
	c.visitEntries(version, copies, func(entry *inventoryEntry) { entry.isReferenced = true })
}

// markGarbageEntries marks the files of a version that are among copies as due for deletion.
func (c *comparison) markGarbageEntries(version video.Version, copies []video.Copy) {
	c.visitEntries(version, copies, func(entry *inventoryEntry) { entry.isGarbage = true })
}

// getNode returns the audit of a node, or nil.
func (c *comparison) getNode(id video.NodeID) *nodeAudit {
	if int(id) >= len(c.nodes) {
		return nil
	}
	return c.nodes[id]
}

// keepIntentsOpen keeps a bucket open for each copy of an intent that is not known to exist. The node may
// have lost the file after acknowledging it, and the intent can still be committed.
func (c *comparison) keepIntentsOpen(version video.Version, copies []video.Copy) {
	defer c.lockVersion(version).Unlock()
	bucket, entries := control.GetInventoryBucket(version), c.findEntries(version)
	for _, intended := range copies {
		if node := c.getNode(intended.Node); node != nil && node.state.buckets.Contains(bucket) && !markNeededEntry(entries, intended) {
			node.differing.Add(bucket)
		}
	}
}

// markNeededEntry marks the file of a needed copy as referenced, and reports whether it exists and is readable.
func markNeededEntry(entries []inventoryEntry, target video.Copy) bool {
	index := slices.IndexFunc(entries, func(entry inventoryEntry) bool { return entry.getCopy().IsSameFile(target) })
	if index < 0 {
		return false
	}
	entries[index].isReferenced = true
	return !entries[index].isUnreadable
}

// comparePlacement returns the placement's copies that their nodes lack, and the version's other files.
func (c *comparison) comparePlacement(placement *video.Placement) (absent, unreferenced []video.Copy) {
	defer c.lockVersion(placement.Version).Unlock()
	bucket, entries := control.GetInventoryBucket(placement.Version), c.findEntries(placement.Version)
	for _, copies := range [][]video.Copy{placement.Homes[:], placement.Extras} {
		for _, referenced := range copies {
			node := c.getNode(referenced.Node)
			if node == nil {
				continue
			}
			if !node.listsKeys {
				node.expected.Add(referenced.Key(placement.Version))
			} else if !markNeededEntry(entries, referenced) && node.state.buckets.Contains(bucket) {
				node.differing.Add(bucket)
				absent = append(absent, referenced)
			}
		}
	}
	for index := range entries {
		if entry := &entries[index]; !entry.isReferenced {
			entry.isUnreferenced = true
			unreferenced = append(unreferenced, entry.getCopy())
		}
	}
	return absent, unreferenced
}

// isCompared reports whether the scan has found the version's absent copies on a node. Call it after finish.
func (c *comparison) isCompared(id video.NodeID, version video.Version) bool {
	node := c.getNode(id)
	return node != nil && node.compared.Contains(control.GetInventoryBucket(version))
}

func (c *comparison) hasUnknownEntries() bool {
	return slices.ContainsFunc(c.entries, func(entry inventoryEntry) bool { return entry.isUnknown() })
}

// finish narrows each node's audit to the buckets that still differ. Call it after a successful
// scan, which read all records if isFull.
func (c *comparison) finish(isFull bool) {
	for _, entry := range c.entries {
		node, bucket := c.nodes[entry.node], control.GetInventoryBucket(entry.version)
		switch {
		case entry.isGarbage:
			node.differing.Add(bucket)
		case entry.isReferenced:
		case entry.isUnreferenced:
			node.differing.Add(bucket)
			node.hasUnreferencedCopies = true
		default:
			node.unknownBuckets.Add(bucket)
			node.unknown.count++
			node.unknown.sum += control.HashKey(entry.getCopy().Key(entry.version))
		}
	}
	for _, node := range c.nodes {
		if node == nil {
			continue
		}
		state := node.state
		// Unknown files are kept. Their buckets are listed again until they are stable.
		isSettled := node.unknown == state.unknown && node.differing == control.BucketSet{}
		for bucket := range control.InventoryBucketCount {
			isDifferent := !node.listsKeys && state.buckets.Contains(bucket) && node.actual[bucket] != node.expected[bucket]
			if isDifferent || !isSettled && node.unknownBuckets.Contains(bucket) {
				node.differing.Add(bucket)
			}
			if state.buckets.Contains(bucket) && !isDifferent {
				node.compared.Add(bucket)
			}
		}
		state.buckets, state.isNarrowed = node.differing, true
		state.isCounted = state.isCounted || node.listsKeys || state.countBuckets() == 0
		if state.needsFullScan = !isFull && node.unknown.count > 0 && node.unknown != state.unknown; state.needsFullScan {
			state.isReconciled = false
		} else if node.listsKeys {
			state.isReconciled, state.unknown = !node.hasUnreferencedCopies, node.unknown
		} else if state.countBuckets() == 0 {
			state.isReconciled, state.unknown = true, fileSetDigest{}
		}
	}
}
