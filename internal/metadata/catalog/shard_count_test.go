package catalog_test

import (
	"encoding/json"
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
