package catalog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/schema"
)

func TestRefusalIsNotRecordedInAShardThatWasEmptied(t *testing.T) {
	for _, isAfterCheck := range []bool{false, true} {
		client, ctx := startEmptyCatalog(t, 1), WithAttempt(t.Context(), NewAttempt("key", time.Time{}))
		require.NoError(t, client.shards[0].SetValue(ctx, schema.ShardCountKey, schema.EncodeValue(1)))
		_, err := client.ResumeWrite(ctx, "pilot")
		require.NoError(t, err)
		if emptyShard := func() { require.NoError(t, client.shards[0].SetValue(ctx, schema.ShardCountKey, "")) }; isAfterCheck {
			client.CallAfterReads(1, emptyShard)
		} else {
			emptyShard()
		}
		require.ErrorIs(t, client.RecordResponse(ctx, "pilot"), errHistoryChanged)
	}
}
