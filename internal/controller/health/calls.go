package health

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// RunPolls polls one node until it leaves the registry, and calls onAnswer after each answer.
func (f *Fleet) RunPolls(polled *PolledServer, onAnswer func(*Server)) {
	poll := func() {
		f.mutex.Lock()
		before := polled.state
		f.mutex.Unlock()
		result := f.pollServer(polled.ctx, &before)
		if polled.ctx.Err() != nil {
			return
		}
		after := f.RecordPoll(polled, result)
		if before.Level != after.Level && (before.Level == Down || after.Level == Down) {
			f.logger.Warn("storage node changed state", "storage_node", after.Name, "up", after.IsUp(), "error", result.Err)
		}
		if result.Err == nil {
			onAnswer(&after)
		}
	}
	poll()
	wait.Sleep(polled.ctx, rand.N(PollInterval)) // spreads the polls of a large fleet over the interval
	wait.Repeat(polled.ctx, PollInterval, poll)
}

func (f *Fleet) pollServer(ctx context.Context, server *Server) PollResult {
	ctx, cancel := context.WithTimeout(ctx, PollTimeout)
	defer cancel()
	poll := &control.StoragePoll{Fence: f.fence, Node: server.Node}
	if f.GetClusterTime != nil {
		poll.ClusterTime = f.GetClusterTime().Unix()
	}
	if f.GetRegistryRevision != nil {
		poll.RegistryRevision = f.GetRegistryRevision()
	}
	status, err := control.PollStorage.Call(ctx, f.client, server.Address, poll)
	if err != nil {
		return PollResult{Err: err}
	}
	return PollResult{Revision: server.Revision, Status: *status, UnavailableCopies: f.listUnavailableCopies(ctx, server, status)}
}

// listUnavailableCopies asks the node only if its disks have changed since the previous poll. What
// it fails to get is absent from the result, so the next poll asks again.
func (f *Fleet) listUnavailableCopies(ctx context.Context, previous *Server, status *control.StorageStatus) map[int]control.KeySet {
	var known map[int]control.KeySet
	if status.InventoryID == previous.Status.InventoryID {
		known = previous.unavailableCopies
	}
	byDisk := map[int]control.KeySet{}
	for diskIndex, disk := range status.Disks {
		if !disk.State.IsUnavailable() {
			continue
		}
		keys, isKnown := known[diskIndex]
		if !isKnown {
			request := &control.UnavailableCopiesRequest{DiskIndex: &diskIndex}
			if listed, err := control.ListUnavailableCopies.CallNode(ctx, f.client, previous.ID, previous.Address, request); err == nil {
				keys, isKnown = listed.ByDisk[diskIndex]
			}
		}
		if isKnown {
			byDisk[diskIndex] = keys
		}
	}
	return byDisk
}

// Call invokes a procedure of a storage node, and gives up after timeout or when the node is found down.
func Call[Request, Response any](ctx context.Context, f *Fleet, id video.NodeID, timeout time.Duration,
	procedure control.Procedure[Request, Response], request *Request,
) (*Response, error) {
	view := f.GetView()
	server := view.Get(id)
	if !server.IsAvailable() {
		return nil, fmt.Errorf("%s: %w", view.GetName(id), ErrNodeDown)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(server.calls, cancel)()
	response, err := procedure.CallNode(ctx, f.client, id, server.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, errors.Join(context.Cause(server.calls), err))
	}
	return response, nil
}

// GetTransferTimeout bounds a pull or a verification of one copy at the lowest background rate. A
// node that is down ends the call much earlier.
func GetTransferTimeout(objectCount int) time.Duration {
	return 2*time.Minute + time.Duration(objectCount)*2*time.Second
}
