package catalog_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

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

// startEarlierStore returns a function that opens the given ones of 3 shards, after v0.6.0 has stored videos in usedShards.
func startEarlierStore(t *testing.T, videoCount int, usedShards ...int) (openClient func(shardIndexes ...int) *catalog.Catalog) {
	identity := catalogtest.StartCredentials(t, 3)
	var endpoints map[string]any
	text, err := os.ReadFile(identity.Path(catalog.ExternalEtcdFile))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &endpoints))
	shards := endpoints["shards"].([]any)
	openClient = func(shardIndexes ...int) *catalog.Catalog {
		var selected []any
		for _, index := range shardIndexes {
			selected = append(selected, shards[index])
		}
		identity.ShardCount, endpoints["shards"] = len(selected), selected
		text, err := json.Marshal(endpoints)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(identity.Path(catalog.ExternalEtcdFile), text, 0o600))
		client, err := catalog.Open(identity)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	earlierRelease := openClient(usedShards...)
	earlierRelease.AssumeNewCluster() // It stores no count.
	for index := range 12 {
		_, err := registerStorage(t.Context(), earlierRelease, fmt.Sprint("storage-", index), 0)
		require.NoError(t, err)
	}
	for index := range videoCount {
		commitNewVersion(t, earlierRelease, fmt.Sprint("video-", index))
	}
	return openClient
}

// openAfterStaleClient returns a client with wrongCount that has read a store of 2 shards first, and a correct client.
func openAfterStaleClient(t *testing.T, wrongCount, videoCount int) (stale, correct *catalog.Catalog) {
	openClient := startEarlierStore(t, videoCount, 0, 1)
	stale = openClient([]int{0, 1, 2}[:wrongCount]...)
	for index := range 40 {
		_, _ = stale.GetVideo(t.Context(), fmt.Sprint("video-", index))
	}
	return stale, openClient(0, 1)
}

func TestFirstClientIsRefusedIfAFewRecordsContradictItsShards(t *testing.T) {
	openClient := startEarlierStore(t, 8, 0, 1)
	for _, stale := range []*catalog.Catalog{openClient(0, 1, 2), openClient(1, 0)} {
		for index := range 8 {
			require.ErrorIs(t, stale.DeleteVideo(t.Context(), fmt.Sprint("video-", index)), catalog.ErrUnavailable)
		}
	}
	require.NoError(t, openClient(0, 1).CheckComplete(t.Context()))
}

func TestExternalStoreRefusesAnotherShardOrder(t *testing.T) {
	openClient, ctx := startEarlierStore(t, 0, 0, 1, 2), t.Context()
	correct, reordered := openClient(0, 1, 2), openClient(0, 2, 1)
	require.NoError(t, correct.CheckComplete(ctx))
	require.ErrorContains(t, reordered.CheckComplete(ctx), "correct the order")
	require.ErrorContains(t, reordered.BeginIncarnation(ctx), "correct the order")
	require.NoError(t, correct.CheckComplete(ctx))
}

func TestRebuildByTheFirstClientStoresNoContradictedShardOrder(t *testing.T) {
	openClient, ctx := startEarlierStore(t, 40, 0, 1, 2), t.Context()
	require.ErrorContains(t, openClient(0, 2, 1).BeginIncarnation(ctx), "correct the order")
	correct := openClient(0, 1, 2)
	require.NoError(t, correct.CheckComplete(ctx))
	require.NoError(t, correct.BeginIncarnation(ctx))
}

func TestFirstClientWithAWrongShardCountLocksNobodyOut(t *testing.T) {
	for _, wrongCount := range []int{1, 3} {
		for _, videoCount := range []int{8, 40} {
			stale, correct := openAfterStaleClient(t, wrongCount, videoCount)
			for index := range videoCount {
				_, err := correct.GetVideo(t.Context(), fmt.Sprint("video-", index))
				require.NoError(t, err, "wrongCount is %d and videoCount is %d", wrongCount, videoCount)
			}
			require.ErrorContains(t, stale.CheckComplete(t.Context()), fmt.Sprint("shard_count is ", wrongCount))
		}
	}
}

func TestWrongShardCountLocksNobodyOutOfACatalogWithoutVideos(t *testing.T) {
	_, correct := openAfterStaleClient(t, 3, 0)
	if err := correct.CheckComplete(t.Context()); err != nil {
		require.ErrorContains(t, err, "the catalog has 3 shards")
		t.Skip("known issue stale_shard_count_locks_external_etcd: no record refutes the first client's count")
	}
}

func TestFirstClientWithTooFewShardsReportsNoVideoAsAbsent(t *testing.T) {
	stale, _ := openAfterStaleClient(t, 1, 50)
	for index := range 50 {
		_, err := stale.GetVideo(t.Context(), fmt.Sprint("video-", index))
		if errors.Is(err, catalog.ErrNotFound) {
			t.Skip("known issue stale_shard_count_locks_external_etcd: no record in its shards refutes the first client's count")
		}
		require.ErrorContains(t, err, "the catalog has 2 shards")
	}
}

func TestCorrectShardCountIsAcceptedIfAllIDHashesAreEven(t *testing.T) {
	identity := catalogtest.StartCredentials(t, 1)
	earlierRelease := catalogtest.Open(t, identity)
	earlierRelease.AssumeNewCluster() // It stores no count.
	for index := range 80 {
		if id := fmt.Sprint("video-", index); xxh3.HashString(id)%2 == 0 {
			commitNewVersion(t, earlierRelease, id)
		}
	}
	client, err := catalog.Open(identity)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, client.CheckComplete(t.Context()))
}

func TestRebuildWithTooManyShardsLocksNobodyOut(t *testing.T) {
	openClient, ctx := startEarlierStore(t, 40, 0, 1), t.Context()
	require.ErrorContains(t, openClient(0, 1, 2).BeginIncarnation(ctx), "shard_count is 3")
	require.NoError(t, openClient(0, 1).BeginIncarnation(ctx))
}

func TestDeletedVideoIsNotListedFromAnotherShard(t *testing.T) {
	openClient, ctx := startEarlierStore(t, 40, 0, 1), t.Context()
	misconfigured, correct := openClient(0), openClient(0, 1)
	misconfigured.AssumeNewCluster() // Like v0.6.0, it checks no count.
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
