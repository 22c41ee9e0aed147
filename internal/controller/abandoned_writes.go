package controller

import (
	"context"
	"sync"
	"time"

	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/platform/wait"
)

// abandonedWriteInterval is the least time for which a pending write is left to its gateway.
const abandonedWriteInterval = time.Second

// publishAbandonedWrites sends the markers that gateways have failed to send, until ctx ends.
func (l *leader) publishAbandonedWrites(ctx context.Context) {
	var group sync.WaitGroup
	for shardIndex := range l.catalog.ShardCount() {
		group.Go(func() {
			var pendingKeys map[string]bool
			for wait.Sleep(ctx, abandonedWriteInterval) {
				var err error
				pendingKeys, err = l.catalog.PublishAbandonedWrites(ctx, shardIndex, pendingKeys)
				loop.LogFailure(ctx, l.logger, "publishing pending writes", err)
			}
		})
	}
	group.Wait()
}
