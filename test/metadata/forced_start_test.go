package metadata_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNoShardAnswersAsCompleteDuringAForcedRecovery(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	g.kill(0, 1)
	g.emptyDisk(0, 1)
	g.start(0)
	g.requireUnavailable()

	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for shardIndex := range g.identity.ShardCount {
		readers.Go(func() {
			for t.Context().Err() == nil {
				if isSuspended, err := g.client.IsDeletionSuspended(t.Context(), shardIndex); err == nil {
					assert.True(t, isSuspended, "the first answer of shard %d", shardIndex)
					return
				}
			}
		})
	}
	g.requireCatalogCommand("recover", "--accept-data-loss")
	readers.Wait()
}
