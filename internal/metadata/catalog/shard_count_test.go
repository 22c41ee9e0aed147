package catalog_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestExternalStoreRefusesAnotherShardCount(t *testing.T) {
	identity, ctx := catalogtest.StartCredentials(t, 2), t.Context()
	client := catalogtest.Open(t, identity)
	require.NoError(t, client.BeginIncarnation(ctx))
	catalogtest.CompleteRebuild(t, client)

	var endpoints map[string]any
	text, err := os.ReadFile(identity.Path(catalog.ExternalEtcdFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &endpoints))
	identity.ShardCount, endpoints["shards"] = 1, endpoints["shards"].([]any)[:1]
	text, err = json.Marshal(endpoints)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(identity.Path(catalog.ExternalEtcdFile), text, 0o600))

	stale := catalogtest.Open(t, identity)
	_, lookupErr := stale.GetVideo(ctx, "pilot")
	_, backupErr := stale.WriteBackup(ctx, "cluster", io.Discard)
	_, registrationErr := registerStorage(ctx, stale, "storage-0", 0)
	for _, err := range []error{lookupErr, backupErr, registrationErr, stale.DeleteVideo(ctx, "pilot"), stale.BeginIncarnation(ctx)} {
		require.ErrorContains(t, err, "shard_count is 1")
	}
}

func TestFirstClientWithAWrongShardCountLocksNobodyOut(t *testing.T) {
	for _, wrongCount := range []int{1, 3} {
		identity, ctx := catalogtest.StartCredentials(t, 3), t.Context()
		var endpoints map[string]any
		text, err := os.ReadFile(identity.Path(catalog.ExternalEtcdFile))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &endpoints))
		shards := endpoints["shards"].([]any)
		openClient := func(shardCount int) *catalog.Catalog {
			identity.ShardCount, endpoints["shards"] = shardCount, shards[:shardCount]
			text, err := json.Marshal(endpoints)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(identity.Path(catalog.ExternalEtcdFile), text, 0o600))
			client, err := catalog.Open(identity)
			require.NoError(t, err)
			t.Cleanup(client.Close)
			return client
		}
		earlierRelease := openClient(2)
		earlierRelease.AssumeNewCluster() // It stores no count.
		for index := range 40 {
			commitNewVersion(t, earlierRelease, fmt.Sprint("video-", index))
		}
		stale, correct := openClient(wrongCount), openClient(2)
		for index := range 40 {
			_, _ = stale.GetVideo(ctx, fmt.Sprint("video-", index))
		}
		for index := range 40 {
			_, err = correct.GetVideo(ctx, fmt.Sprint("video-", index))
			require.NoError(t, err, "wrongCount is %d", wrongCount)
		}
		require.ErrorContains(t, stale.CheckComplete(ctx), fmt.Sprint("shard_count is ", wrongCount))
	}
}
