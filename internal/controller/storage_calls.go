package controller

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

// concurrentCalls limits the parallel calls of one scan or one verification.
const concurrentCalls = 32

// pollStorage polls one node until it leaves the registry.
func (l *leader) pollStorage(polled *polledServer) {
	poll := func() {
		l.fleet.mutex.Lock()
		registration := polled.Node
		l.fleet.mutex.Unlock()
		ctx, cancel := context.WithTimeout(polled.ctx, pollTimeout)
		defer cancel()
		status, err := control.PollStorage.Call(ctx, l.client, registration.Address, &control.StoragePoll{Fence: l.catalog.Fence, Node: registration})
		if polled.ctx.Err() != nil {
			return
		}
		before, after := l.fleet.recordPoll(polled, registration.Revision, status, err)
		if before.health != after.health && (before.health == healthDown || after.health == healthDown) {
			l.logger.Warn("storage node changed state", "storage_node", after.Name, "up", after.isUp(), "error", err)
		}
		if err == nil {
			l.reportDamaged(&after)
		}
	}
	poll()
	wait.Sleep(polled.ctx, rand.N(pollInterval)) // spreads the polls of a large fleet over the interval
	wait.Repeat(polled.ctx, pollInterval, poll)
}

// callStorage invokes a procedure, and gives up after timeout or when the node is found down.
func callStorage[Request, Response any](ctx context.Context, l *leader, id video.NodeID, timeout time.Duration,
	procedure control.Procedure[Request, Response], request *Request,
) (*Response, error) {
	view := l.fleet.getView()
	server := view.get(id)
	if !server.isAvailable() {
		return nil, fmt.Errorf("%s: %w", view.getName(id), errNodeDown)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(server.calls, cancel)()
	response, err := procedure.Call(ctx, l.client, server.Address, request)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", server.Name, errors.Join(context.Cause(server.calls), err))
	}
	return response, nil
}
