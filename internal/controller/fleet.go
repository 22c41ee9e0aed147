package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// settleDelay suspends repairs for down nodes when most nodes have just left or returned,
	// because the others are about to follow.
	settleDelay      = 10 * time.Second
	firstPollTimeout = 500 * time.Millisecond
	maxViewAge       = 100 * time.Millisecond
)

var errNodeDown = errors.New("node is down")

// server is a storage node at one moment. The zero value is a node that is not registered.
type server struct {
	cluster.Node
	liveness
	status control.StorageStatus // from the last answered poll
	// session increases whenever the node's files may have changed without the controller's knowledge.
	session uint64
	// confirmedRevision is the newest Node.Revision that the node has received.
	confirmedRevision int64
	// calls ends when the node is found down, which cancels the calls in progress.
	calls context.Context
}

func (s *server) isUp() bool        { return s.health == healthUp }
func (s *server) isAvailable() bool { return s.health >= healthUnknown }

func (s *server) canStore(byteCount int64) bool {
	return s.isUp() && s.Mode == cluster.ModeActive && s.status.FreeBytes > byteCount
}

// fleetView is an immutable snapshot of the storage nodes.
type fleetView struct {
	byID       []server
	registered []*server
	upCount    int
	// failingCount is the number of nodes whose last poll failed. It rises before any is found down.
	failingCount int
	isSettling   bool // see settleDelay
	createdAt    time.Time
}

func (v *fleetView) get(id video.NodeID) *server {
	if int(id) >= len(v.byID) {
		id = 0
	}
	return &v.byID[id]
}

func (v *fleetView) getName(id video.NodeID) string {
	if name := v.get(id).Name; name != "" {
		return name
	}
	return fmt.Sprintf("removed-node-%d", id)
}

// isMostlyDown reports that the controller is more likely cut off than the nodes are dead.
func (v *fleetView) isMostlyDown() bool { return 2*v.failingCount > len(v.registered) }

// polledServer is the mutable state behind a server. fleet.mutex guards it.
type polledServer struct {
	server
	ctx         context.Context // ends when the node leaves the registry
	stop        context.CancelFunc
	cancelCalls context.CancelCauseFunc
}

// fleet tracks the registered storage nodes.
type fleet struct {
	repairDelay time.Duration // of running time, like settleDelay
	clock       *runningClock
	mutex       sync.Mutex
	servers     map[video.NodeID]*polledServer
	view        *fleetView // nil after a change of membership or health
	// wasMostlyDown is the last view's isMostlyDown, which changed at changedAt.
	wasMostlyDown bool
	changedAt     instant
}

func newFleet(repairDelay time.Duration, clock *runningClock) *fleet {
	return &fleet{repairDelay: repairDelay, clock: clock, servers: map[video.NodeID]*polledServer{}}
}

// setNodes applies the registry and returns the servers that need a poller.
func (f *fleet) setNodes(ctx context.Context, nodes []cluster.Node) (added []*polledServer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.servers
	f.servers, f.view = map[video.NodeID]*polledServer{}, nil
	for _, registration := range nodes {
		if registration.Role != cluster.RoleStorage {
			continue
		}
		polled := previous[registration.ID]
		if polled == nil {
			polled = &polledServer{server: server{liveness: newLiveness(f.clock.read())}}
			polled.ctx, polled.stop = context.WithCancel(ctx)
			polled.calls, polled.cancelCalls = context.WithCancelCause(polled.ctx)
			added = append(added, polled)
		}
		polled.Node = registration
		f.servers[registration.ID] = polled
		delete(previous, registration.ID)
	}
	for _, removed := range previous {
		removed.stop()
	}
	return added
}

func (f *fleet) getView() *fleetView {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.clock.read()
	if f.view != nil && now.Sub(f.view.createdAt) < maxViewAge {
		return f.view
	}
	var lastID video.NodeID
	for id := range f.servers {
		lastID = max(lastID, id)
	}
	view := &fleetView{byID: make([]server, lastID+1), createdAt: now.Time}
	for id := range view.byID {
		polled := f.servers[video.NodeID(id)]
		if polled == nil {
			continue
		}
		view.byID[id] = polled.server
		view.registered = append(view.registered, &view.byID[id])
		if polled.isUp() {
			view.upCount++
		}
		if polled.failureCount > 0 {
			view.failingCount++
		}
	}
	if view.isMostlyDown() != f.wasMostlyDown {
		f.wasMostlyDown, f.changedAt = view.isMostlyDown(), now
	}
	view.isSettling = !f.changedAt.IsZero() && now.getRunningTimeSince(f.changedAt) < settleDelay
	for _, server := range view.registered {
		if server.health == healthDown && !view.isMostlyDown() && !view.isSettling && now.getRunningTimeSince(server.lastAnswerAt) >= f.repairDelay {
			server.health = healthLost
		}
	}
	f.view = view
	return view
}

// waitForFirstPolls returns when no more nodes are coming up. It keeps the first plan of a term
// from showing healthy nodes as down.
func (f *fleet) waitForFirstPolls(ctx context.Context) {
	upCount, start := 0, time.Now()
	for progressAt := start; ctx.Err() == nil && time.Since(progressAt) < firstPollTimeout && time.Since(start) < pollTimeout; {
		view := f.getView()
		if view.upCount == len(view.registered) {
			return
		}
		if view.upCount > upCount {
			upCount, progressAt = view.upCount, time.Now()
		}
		wait.Sleep(ctx, firstPollTimeout/10)
	}
}

// recordPoll stores the outcome of a poll that delivered the registration of the given revision.
func (f *fleet) recordPoll(polled *polledServer, revision int64, status *control.StorageStatus, err error) (before, after server) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	before = polled.server
	polled.recordPoll(f.clock.read(), err)
	if err == nil {
		if !before.isUp() || status.InventoryID != before.status.InventoryID {
			polled.session++
		}
		polled.status, polled.confirmedRevision = *status, revision
	}
	if polled.health != before.health || polled.session != before.session {
		f.view = nil
	}
	if polled.health == healthDown {
		polled.cancelCalls(errNodeDown)
	} else if before.health == healthDown {
		polled.calls, polled.cancelCalls = context.WithCancelCause(polled.ctx)
	}
	return before, polled.server
}
