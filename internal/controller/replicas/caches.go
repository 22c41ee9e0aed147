package replicas

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	assignmentTimeout = 10 * time.Second
	// assignmentFormatLevel is that from which a storage node accepts a control.CacheAssignment.
	assignmentFormatLevel = 5
	// The lowest score in a node's cache is within a factor of cacheSlack of the fleet's threshold.
	cacheSlack = 1.5
	// A node has room for at least minMergedEntryCount merged entries.
	minMergedEntryCount = 64
)

// cacheEntry is a range of a replica. It is compact, because a pass holds millions.
type cacheEntry struct {
	version video.Version
	id      video.CopyID
	start   int64
	bytes   uint32
	score   float32
}

func (e cacheEntry) getEnd() int64 { return e.start + int64(e.bytes) }

func compareFiles(a, b cacheEntry) int {
	return cmp.Or(cmp.Compare(a.id, b.id), slices.Compare(a.version[:], b.version[:]))
}

func comparePositions(a, b cacheEntry) int {
	return cmp.Or(compareFiles(a, b), cmp.Compare(a.start, b.start))
}

func compareRanks(a, b cacheEntry) int {
	if a.score != b.score {
		return cmp.Compare(b.score, a.score)
	}
	return comparePositions(a, b)
}

// cacheList collects the best ranges of one node that fit in capacityBytes.
type cacheList struct {
	entries              []cacheEntry
	bytes, capacityBytes int64
	previous             cacheAssignment
}

// offerRange raises the score of a range that is assigned already. A range from mergedScore up is
// assigned whatever the others are, so it joins such a predecessor, which keeps the list short.
func (l *cacheList) offerRange(entry cacheEntry, mergedScore float64) {
	if l.previous.contains(entry) {
		entry.score *= hysteresis
	}
	if last := len(l.entries) - 1; last >= 0 && float64(min(entry.score, l.entries[last].score)) >= mergedScore {
		predecessor := &l.entries[last]
		if mergedBytes := entry.getEnd() - predecessor.start; compareFiles(*predecessor, entry) == 0 && predecessor.start < entry.start &&
			entry.start <= predecessor.getEnd() && mergedBytes <= min(l.capacityBytes/minMergedEntryCount, math.MaxUint32) {
			l.bytes += mergedBytes - int64(predecessor.bytes)
			predecessor.score += (entry.score - predecessor.score) * float32(entry.bytes) / float32(mergedBytes)
			predecessor.bytes = uint32(mergedBytes)
			return
		}
	}
	if l.entries, l.bytes = append(l.entries, entry), l.bytes+int64(entry.bytes); l.bytes > l.capacityBytes+l.capacityBytes/8 {
		l.truncate()
	}
}

// truncate sorts the entries, the best first, and drops those that do not fit.
func (l *cacheList) truncate() {
	slices.SortFunc(l.entries, compareRanks)
	l.bytes = 0
	l.entries = slices.DeleteFunc(l.entries, func(entry cacheEntry) bool {
		if l.bytes+int64(entry.bytes) > l.capacityBytes {
			return true
		}
		l.bytes += int64(entry.bytes)
		return false
	})
}

// cacheAssignment is the content of one node's memory and flash.
type cacheAssignment struct {
	entries []cacheEntry // ordered by comparePositions
	bytes   int64
	// serial is 0 until this term has ranked the entries, and then changes with them.
	serial int
	// addedBytes are those that the node, in previousSession, had not been assigned before.
	addedBytes      int64
	previousSession uint64
	// The node received it at deliveredAt, in deliveredSession, or that is 0.
	deliveredSession uint64
	deliveredAt      time.Time
}

// contains reports whether the middle of entry is assigned.
func (a cacheAssignment) contains(entry cacheEntry) bool {
	entry.start += int64(entry.bytes / 2)
	index, found := slices.BinarySearchFunc(a.entries, entry, comparePositions)
	return found || index > 0 && compareFiles(a.entries[index-1], entry) == 0 && entry.start < a.entries[index-1].getEnd()
}

// listRanges returns the best first.
func (a cacheAssignment) listRanges() []video.ByteRange {
	ranges := make([]video.ByteRange, len(a.entries))
	for index, entry := range slices.SortedFunc(slices.Values(a.entries), compareRanks) {
		ranges[index] = video.ByteRange{Key: video.CopyKey{Version: entry.version, Fragment: video.ReplicaFragment, ID: entry.id}, Start: entry.start, End: entry.getEnd()}
	}
	return ranges
}

// cacheAssignments is safe for concurrent use.
type cacheAssignments struct {
	mutex  sync.Mutex
	byNode map[video.NodeID]cacheAssignment
}

func (a *cacheAssignments) getAssignment(node video.NodeID) cacheAssignment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byNode[node]
}

// setLists assigns the best entries of each list that reach minScore.
func (a *cacheAssignments) setLists(lists map[video.NodeID]*cacheList, minScore float64) {
	isSameRange := func(a, b cacheEntry) bool { return comparePositions(a, b) == 0 && a.bytes == b.bytes }
	for node, list := range lists {
		list.entries = slices.DeleteFunc(list.entries, func(entry cacheEntry) bool { return float64(entry.score) < minScore })
		list.truncate()
		entries := slices.SortedFunc(slices.Values(list.entries), comparePositions)
		list.entries = nil
		a.mutex.Lock()
		if previous := a.byNode[node]; previous.serial == 0 || !slices.EqualFunc(previous.entries, entries, isSameRange) {
			next := cacheAssignment{entries: entries, bytes: list.bytes, serial: previous.serial + 1, previousSession: previous.deliveredSession}
			for _, entry := range entries {
				if !previous.contains(entry) {
					next.addedBytes += int64(entry.bytes)
				}
			}
			a.byNode[node] = next
		}
		a.mutex.Unlock()
	}
}

func (a *cacheAssignments) markDelivered(server *health.Server, serial int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current := a.byNode[server.ID]; current.serial == serial {
		current.deliveredSession, current.deliveredAt = server.Session, time.Now()
		a.byNode[server.ID] = current
	}
}

// cacheProgress sums the nodes that are up.
type cacheProgress struct {
	flashBytes, flashPendingBytes, flashDeferredBytes int64
	memoryBytes, memoryPendingBytes                   int64
}

// sumProgress counts the new part of an assignment as pending until a poll that began after its delivery has been answered.
func (a *cacheAssignments) sumProgress(view *health.View) (sums cacheProgress) {
	for _, server := range view.Registered {
		if !acceptsAssignment(server) {
			continue
		}
		assignment, status := a.getAssignment(server.ID), &server.Status
		flashPendingBytes, memoryPendingBytes := status.FlashPendingBytes, status.MemoryPendingBytes
		if assignment.deliveredSession != server.Session || server.LastAnswerAt.Sub(assignment.deliveredAt) <= health.PollTimeout {
			unconfirmedBytes := assignment.bytes
			if assignment.previousSession == server.Session {
				unconfirmedBytes = assignment.addedBytes
			}
			flashPendingBytes, memoryPendingBytes = max(flashPendingBytes, unconfirmedBytes), max(memoryPendingBytes, unconfirmedBytes)
		} else {
			sums.flashDeferredBytes += status.FlashDeferredBytes
		}
		sums.memoryBytes, sums.memoryPendingBytes = sums.memoryBytes+status.AssignedMemoryBytes, sums.memoryPendingBytes+min(memoryPendingBytes, status.MemoryBytes)
		if status.FlashBytes > 0 {
			sums.flashBytes, sums.flashPendingBytes = sums.flashBytes+min(assignment.bytes, status.FlashBytes), sums.flashPendingBytes+flashPendingBytes
		}
	}
	return sums
}

func acceptsAssignment(server *health.Server) bool {
	return server.IsUp() && server.FormatLevel >= assignmentFormatLevel
}

// restoreAssignments extends the hysteresis to the assignments of earlier terms, so that a failover rewrites no flash.
func (o *Optimizer) restoreAssignments(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(loop.ConcurrentCalls)
	for _, server := range o.getView().Registered {
		if !acceptsAssignment(server) || o.fleet.Load().getCacheBytes(server) == 0 || o.caches.getAssignment(server.ID).serial > 0 {
			continue
		}
		group.Go(func() error {
			list, err := health.Call(ctx, o.config.Fleet, server.ID, assignmentTimeout, control.ListAssignedRanges, &control.RangeQuery{})
			if err != nil {
				return err
			}
			entries := make([]cacheEntry, len(list.Ranges))
			for index, assigned := range list.Ranges {
				entries[index] = cacheEntry{version: assigned.Key.Version, id: assigned.Key.ID, start: assigned.Start, bytes: uint32(assigned.GetLength())}
			}
			slices.SortFunc(entries, comparePositions)
			o.caches.mutex.Lock()
			defer o.caches.mutex.Unlock()
			o.caches.byNode[server.ID] = cacheAssignment{entries: entries}
			return nil
		})
	}
	loop.LogFailure(ctx, o.config.Logger, "reading the assignments of memory and flash", group.Wait())
}

// deliverAssignments sends each new assignment, and repeats it after a node's restart, until ctx ends.
func (o *Optimizer) deliverAssignments(ctx context.Context) {
	wait.Repeat(ctx, health.PollInterval, func() {
		var group errgroup.Group
		group.SetLimit(loop.ConcurrentCalls)
		for _, server := range o.getView().Registered {
			assignment := o.caches.getAssignment(server.ID)
			if assignment.serial == 0 || !acceptsAssignment(server) || assignment.deliveredSession == server.Session {
				continue
			}
			group.Go(func() error {
				request := &control.CacheAssignment{Fence: o.config.Catalog.Fence, Node: server.ID, Ranges: assignment.listRanges()}
				_, err := health.Call(ctx, o.config.Fleet, server.ID, assignmentTimeout, control.AssignCaches, request)
				if err == nil {
					o.caches.markDelivered(server, assignment.serial)
				}
				return err
			})
		}
		loop.LogFailure(ctx, o.config.Logger, "assigning replicas to memory and flash", group.Wait())
	})
}
