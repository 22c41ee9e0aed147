package controller

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/rpc/control"
)

// keepAliveInterval is shorter than the time after which the client closes an idle connection.
const keepAliveInterval = 20 * time.Second

// keepConnections keeps a standby connected to every node until ctx ends, so that its first plan waits for no handshake.
func (p *Process) keepConnections(ctx context.Context) {
	for delay := health.PollInterval; wait.Sleep(ctx, delay); {
		if delay = health.PollInterval; p.standbyContext.Load() == nil {
			continue
		}
		delay = keepAliveInterval
		nodes, _ := p.catalog.ListNodes(ctx) // The next round repeats what fails.
		var calls errgroup.Group
		calls.SetLimit(loop.ConcurrentCalls)
		for _, node := range nodes {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, health.PollTimeout)
				defer cancel()
				control.IsReady(ctx, p.Client, node.Address)
				return nil
			})
			wait.Sleep(ctx, min(keepAliveInterval/time.Duration(len(nodes)), 10*time.Millisecond))
		}
		_ = calls.Wait() // No call returns an error.
	}
}
