package metadata_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/rpc/control"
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

// After a forced election, the replacements hold the survivor's outdated log, and restart like intact members.
func TestForcedRecoveryClosesShardsAfterARestart(t *testing.T) {
	t.Parallel()
	g := startMemberGroup(t, 3, 2)
	g.kill(0, 1, 2)
	g.start(0)
	g.waitUntil(time.Minute, "member 0 answers", func(statuses []kv.MemberStatus) bool { return statuses[0].Err == nil })
	_, err := control.ForceRecovery.Call(t.Context(), g.httpClient, g.identity.Members[0].Address, &control.ForceRecoveryRequest{IsPreparation: true})
	require.NoError(t, err)
	g.kill(0)
	g.startAndWait(0, 1, 2)
	for shardIndex := range g.identity.ShardCount {
		isSuspended, err := g.client.IsDeletionSuspended(t.Context(), shardIndex)
		require.NoError(t, err)
		require.True(t, isSuspended, "shard %d", shardIndex)
	}
}
