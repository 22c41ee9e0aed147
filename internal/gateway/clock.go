package gateway

import (
	"context"
	"time"

	"github.com/sovira/vodstore/internal/gateway/membership"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// listRegisteredNodes returns nil until the registry is loaded.
func (g *gateway) listRegisteredNodes(context.Context) []cluster.Node {
	if loaded := g.registry.Load(); loaded != nil {
		return loaded.Nodes
	}
	return nil
}

// waitForClock delays a write, which may store deadlines, until this gateway knows the cluster's time.
func (g *gateway) waitForClock(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, membership.WaitTimeout)
	defer cancel()
	return g.clock.WaitUntilSynchronized(ctx)
}

// readClock checks the synchronization first, so that it never vouches for a reading of the wall clock.
func (g *gateway) readClock() (now time.Time, isSynchronized bool) {
	isSynchronized = g.clock.IsSynchronized()
	return g.clock.Now(), isSynchronized
}
