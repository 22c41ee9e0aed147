// Package health tracks what the controller knows of the storage nodes, their disks and their copies.
package health

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/platform/pause"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

const (
	// settleDelay is how long View.IsSettling lasts.
	settleDelay      = 10 * time.Second
	firstPollTimeout = 500 * time.Millisecond
	maxViewAge       = 100 * time.Millisecond
)

// ErrNodeDown fails a call to a node that is down.
var ErrNodeDown = errors.New("node is down")

// errDiskUnavailable ends the calls in progress on a node that loses a disk, since they may be stuck on it.
var errDiskUnavailable = errors.New("a disk of the node has become unavailable")

// PolledServer is the mutable state behind a Server. Fleet.mutex guards it.
type PolledServer struct {
	state       Server
	upSince     time.Time
	ctx         context.Context // ends when the node leaves the registry
	stop        context.CancelFunc
	cancelCalls context.CancelCauseFunc
}

// Fleet tracks the registered storage nodes.
type Fleet struct {
	// GetClusterTime, if set before the first view, replaces the wall clock for the end of a maintenance.
	GetClusterTime func() time.Time
	// GetRegistryRevision, if set before the first poll, supplies control.StoragePoll.RegistryRevision.
	GetRegistryRevision func() int64

	repairDelay time.Duration // of running time, like settleDelay
	clock       *pause.Clock
	fence       cluster.Fence
	client      *http.Client
	logger      *slog.Logger

	mutex   sync.Mutex
	servers map[video.NodeID]*PolledServer
	view    *View // nil after a change of membership or health
	// wasMostlyDown is the last view's IsMostlyDown, which changed at changedAt.
	wasMostlyDown bool
	changedAt     pause.Instant
}

// NewFleet returns a fleet without nodes.
func NewFleet(repairDelay time.Duration, clock *pause.Clock, fence cluster.Fence, client *http.Client, logger *slog.Logger) *Fleet {
	return &Fleet{repairDelay: repairDelay, clock: clock, fence: fence, client: client, logger: logger}
}

// SetNodes applies the registry and returns the servers that need a call of RunPolls.
func (f *Fleet) SetNodes(ctx context.Context, nodes []cluster.Node) (added []*PolledServer) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.servers
	f.servers, f.view = map[video.NodeID]*PolledServer{}, nil
	for _, registration := range nodes {
		if registration.Role != cluster.RoleStorage {
			continue
		}
		polled := previous[registration.ID]
		if polled == nil {
			polled = &PolledServer{state: Server{Liveness: NewLiveness(f.clock.Now())}}
			polled.ctx, polled.stop = context.WithCancel(ctx)
			polled.state.calls, polled.cancelCalls = context.WithCancelCause(polled.ctx)
			added = append(added, polled)
		}
		polled.state.Node = registration
		f.servers[registration.ID] = polled
		delete(previous, registration.ID)
	}
	for _, removed := range previous {
		removed.stop()
	}
	return added
}

// GetView returns a snapshot with the current levels, and statuses at most maxViewAge old.
func (f *Fleet) GetView() *View {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := f.clock.Now()
	if f.view != nil && now.Sub(f.view.CreatedAt) < maxViewAge {
		return f.view
	}
	var lastID video.NodeID
	for id := range f.servers {
		lastID = max(lastID, id)
	}
	view := &View{ByID: make([]Server, lastID+1), CreatedAt: now.Time, repairDelay: f.repairDelay, returningZones: map[string]bool{}}
	if f.GetClusterTime != nil {
		view.clusterTime = f.GetClusterTime()
	}
	for id := range view.ByID {
		polled := f.servers[video.NodeID(id)]
		if polled == nil {
			continue
		}
		view.ByID[id] = polled.state
		view.Registered = append(view.Registered, &view.ByID[id])
		if polled.state.IsUp() {
			view.UpCount++
		}
		if now.Sub(polled.upSince) < settleDelay {
			view.returningZones[polled.state.Zone] = true
		}
		if polled.state.Mode != cluster.ModeDrained || polled.state.IsUp() && polled.state.FailureCount == 0 {
			view.ExpectedCount++
		}
		if polled.state.IsFailing() {
			view.FailingCount++
		}
	}
	if view.IsMostlyDown() != f.wasMostlyDown {
		f.wasMostlyDown, f.changedAt = view.IsMostlyDown(), now
	}
	view.IsSettling = !f.changedAt.IsZero() && now.GetRunningTimeSince(f.changedAt) < settleDelay
	for _, server := range view.Registered {
		server.IsOverdue = server.Level == Down && now.GetRunningTimeSince(server.LastAnswerAt) >= f.repairDelay && !view.IsMostlyDown() && !view.IsSettling
		if server.IsOverdue && !server.IsInMaintenance(view.GetClusterTime()) {
			server.Level = Lost
		}
	}
	view.Topology, f.view = computeTopology(view), view
	return view
}

// WaitForFirstPolls returns when no more nodes are coming up. It keeps the first plan of a term
// from showing healthy nodes as down.
func (f *Fleet) WaitForFirstPolls(ctx context.Context) {
	upCount, start := 0, time.Now()
	for progressAt := start; ctx.Err() == nil && time.Since(progressAt) < firstPollTimeout && time.Since(start) < PollTimeout; {
		view := f.GetView()
		if view.UpCount == len(view.Registered) {
			return
		}
		if view.UpCount > upCount {
			upCount, progressAt = view.UpCount, time.Now()
		}
		wait.Sleep(ctx, firstPollTimeout/10)
	}
}

// PollResult is the outcome of one poll. After an error the other fields are ignored.
type PollResult struct {
	Err               error
	Revision          int64 // of the registration that the poll delivered
	Status            control.StorageStatus
	UnavailableCopies map[int]control.KeySet
}

// RecordPoll stores result and returns the node's new state.
func (f *Fleet) RecordPoll(polled *PolledServer, result PollResult) Server {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	server := &polled.state
	previousLevel, previousSession, previousDiskCount := server.Level, server.Session, len(server.unavailableCopies)
	server.RecordPoll(f.clock.Now(), result.Err)
	if result.Err == nil {
		if previousLevel != Up {
			polled.upSince = time.Now()
		}
		if previousLevel != Up || result.Status.InventoryID != server.Status.InventoryID {
			server.Session++
		}
		server.Status, server.ConfirmedRevision, server.unavailableCopies = result.Status, result.Revision, result.UnavailableCopies
	}
	if server.Level != previousLevel || server.Session != previousSession {
		f.view = nil
	}
	if server.Level == Down {
		polled.cancelCalls(ErrNodeDown)
	} else if previousLevel == Down || len(server.unavailableCopies) > previousDiskCount {
		polled.cancelCalls(errDiskUnavailable)
		server.calls, polled.cancelCalls = context.WithCancelCause(polled.ctx)
	}
	return *server
}
