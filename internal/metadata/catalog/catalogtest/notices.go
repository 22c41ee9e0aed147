package catalogtest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

// ClaimNotices claims all notices of a shard, from the change log and from the queue, as if they were due. It resets the client's clock.
func ClaimNotices(t testing.TB, client *catalog.Catalog, shardIndex int) (notices []*catalog.PurgeNotice) {
	t.Helper()
	const retryDelay = 24 * time.Hour
	require.NoError(t, client.AppendNewChanges(t.Context(), shardIndex))
	client.SetClock(func() time.Time { return time.Now().Add(2 * time.Hour) })
	defer client.SetClock(time.Now)
	for hasMore := true; hasMore; {
		logged, more, err := client.ClaimLoggedNotices(t.Context(), shardIndex, 10, retryDelay)
		require.NoError(t, err)
		notices, hasMore = append(notices, logged...), more
	}
	for {
		notice, err := client.ClaimPurgeNotice(t.Context(), shardIndex, client.Now(), func(int) time.Duration { return retryDelay })
		if require.NoError(t, err); notice == nil {
			return notices
		}
		notices = append(notices, notice)
	}
}
