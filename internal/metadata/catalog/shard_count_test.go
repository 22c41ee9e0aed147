package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestDeletedVideoIsNotListedFromAnotherShard(t *testing.T) {
	identity, ctx := catalogtest.StartCredentials(t, 2), t.Context()
	correct := catalogtest.Open(t, identity)
	identity.ShardCount = 1 // Like a member of v0.6.0, the store checks no count.
	misconfigured := catalogtest.Open(t, identity)
	for index := range 40 {
		commitNewVersion(t, correct, fmt.Sprint("video-", index))
	}
	id := "misplaced"
	for correct.GetShardIndex(id) == 0 {
		id += "0"
	}
	commitNewVersion(t, misconfigured, id)
	commitNewVersion(t, correct, id)
	require.NoError(t, correct.DeleteVideo(ctx, id))
	listed, err := correct.ListVideos(ctx, "", id, 10)
	require.NoError(t, err)
	require.Empty(t, listed)
	listed, err = correct.ListVideos(ctx, "", "", 1) // The misplaced record fills the first page of shard 0.
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.Equal(t, "video-0", listed[0].ID)
}
