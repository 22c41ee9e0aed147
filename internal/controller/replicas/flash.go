package replicas

import (
	"cmp"
	"context"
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
	// assignedFlashFraction of a node's flash is for replicas. Its own cache keeps the rest, for sudden demand.
	assignedFlashFraction = 0.98
	assignmentTimeout     = 10 * time.Second
)

// flashEntry is compact, because a pass holds millions.
type flashEntry struct {
	version      video.Version
	id           video.CopyID
	bytes, score float32
}

// flashList collects the best replicas of one node that fit in capacityBytes.
type flashList struct {
	entries              []flashEntry
	bytes, capacityBytes int64
}

func (l *flashList) addEntry(entry flashEntry) {
	if l.entries, l.bytes = append(l.entries, entry), l.bytes+int64(entry.bytes); l.bytes > l.capacityBytes+l.capacityBytes/8 {
		l.truncate()
	}
}

// truncate sorts the entries, the best first, and drops those that do not fit.
func (l *flashList) truncate() {
	slices.SortFunc(l.entries, func(a, b flashEntry) int {
		return cmp.Or(cmp.Compare(b.score, a.score), cmp.Compare(a.id, b.id))
	})
	l.bytes = 0
	l.entries = slices.DeleteFunc(l.entries, func(entry flashEntry) bool {
		if l.bytes+int64(entry.bytes) > l.capacityBytes {
			return true
		}
		l.bytes += int64(entry.bytes)
		return false
	})
}

// flashAssignment is the content of one node's flash.
type flashAssignment struct {
	keys  []video.CopyKey // the best first; nil until this term has ranked them
	set   control.KeySet
	bytes int64
	// The node received it at deliveredAt, in deliveredSession, or that is 0.
	deliveredSession uint64
	deliveredAt      time.Time
}

// flashAssignments is safe for concurrent use.
type flashAssignments struct {
	mutex  sync.Mutex
	byNode map[video.NodeID]flashAssignment
}

func (a *flashAssignments) getAssignment(node video.NodeID) flashAssignment {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.byNode[node]
}

// setLists assigns the best entries of each list that reach minScore.
func (a *flashAssignments) setLists(lists map[video.NodeID]*flashList, minScore float64) {
	for node, list := range lists {
		list.entries = slices.DeleteFunc(list.entries, func(entry flashEntry) bool { return float64(entry.score) < minScore })
		list.truncate()
		next := flashAssignment{keys: make([]video.CopyKey, len(list.entries)), bytes: list.bytes}
		for index, entry := range list.entries {
			next.keys[index] = video.CopyKey{Version: entry.version, Fragment: video.ReplicaFragment, ID: entry.id}
		}
		next.set = control.NewKeySet(next.keys)
		a.mutex.Lock()
		if previous := a.byNode[node]; previous.keys == nil || !slices.Equal(previous.set, next.set) {
			a.byNode[node] = next
		}
		a.mutex.Unlock()
	}
}

func (a *flashAssignments) markDelivered(server *health.Server, set control.KeySet) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if current := a.byNode[server.ID]; slices.Equal(current.set, set) {
		current.deliveredSession, current.deliveredAt = server.Session, time.Now()
		a.byNode[server.ID] = current
	}
}

// sumBytes counts a whole assignment as pending until a poll that began after its delivery has been answered.
func (a *flashAssignments) sumBytes(view *health.View) (assignedBytes, pendingBytes, deferredBytes int64) {
	for _, server := range view.Registered {
		if !server.IsUp() || server.Status.FlashBytes == 0 {
			continue
		}
		assignment := a.getAssignment(server.ID)
		if assignedBytes += assignment.bytes; assignment.deliveredSession == server.Session && server.LastAnswerAt.Sub(assignment.deliveredAt) > health.PollTimeout {
			pendingBytes, deferredBytes = pendingBytes+server.Status.FlashPendingBytes, deferredBytes+server.Status.FlashDeferredBytes
		} else {
			pendingBytes += assignment.bytes
		}
	}
	return assignedBytes, pendingBytes, deferredBytes
}

// restoreFlashAssignments extends the hysteresis to the assignments of earlier terms, so that a failover rewrites no flash.
func (o *Optimizer) restoreFlashAssignments(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(loop.ConcurrentCalls)
	for _, server := range o.config.Fleet.GetView().Registered {
		if !server.IsUp() || server.Status.FlashBytes == 0 || o.flash.getAssignment(server.ID).keys != nil {
			continue
		}
		group.Go(func() error {
			set, err := health.Call(ctx, o.config.Fleet, server.ID, assignmentTimeout, control.ListAssignedCopies, &control.Empty{})
			if err == nil {
				o.flash.mutex.Lock()
				defer o.flash.mutex.Unlock()
				o.flash.byNode[server.ID] = flashAssignment{set: *set}
			}
			return err
		})
	}
	loop.LogFailure(ctx, o.config.Logger, "reading the assignments of flash", group.Wait())
}

// deliverFlashAssignments sends each new assignment, and repeats it after a node's restart, until ctx ends.
func (o *Optimizer) deliverFlashAssignments(ctx context.Context) {
	wait.Repeat(ctx, health.PollInterval, func() {
		var group errgroup.Group
		group.SetLimit(loop.ConcurrentCalls)
		for _, server := range o.config.Fleet.GetView().Registered {
			assignment := o.flash.getAssignment(server.ID)
			if assignment.keys == nil || !server.IsUp() || assignment.deliveredSession == server.Session {
				continue
			}
			group.Go(func() error {
				request := &control.FlashAssignment{Fence: o.config.Catalog.Fence, Node: server.ID, Keys: assignment.keys}
				_, err := health.Call(ctx, o.config.Fleet, server.ID, assignmentTimeout, control.AssignFlash, request)
				if err == nil {
					o.flash.markDelivered(server, assignment.set)
				}
				return err
			})
		}
		loop.LogFailure(ctx, o.config.Logger, "assigning replicas to flash", group.Wait())
	})
}
