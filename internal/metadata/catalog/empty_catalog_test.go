package catalog_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
	"github.com/sovira/vodstore/internal/metadata/registry"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

func TestReceiptInAnEmptyCatalogDoesNotPreventARestore(t *testing.T) {
	source, target, ctx := catalog.StartEmptyCatalog(t, 1), catalog.StartEmptyCatalog(t, 1), t.Context()
	var archive bytes.Buffer
	_, err := backup.Write(ctx, source, "cluster", &archive)
	require.NoError(t, err)
	require.NoError(t, target.RecordResponse(catalog.WithAttempt(ctx, catalog.NewAttempt("key", time.Time{})), catalog.SettingsID))
	_, err = backup.Restore(ctx, target, "cluster", &archive)
	require.NoError(t, err)
}

func TestPremieresAreUnavailableUntilTheBackupIsLoaded(t *testing.T) {
	for _, isRestoring := range []bool{false, true} {
		client, ctx := catalog.StartEmptyCatalog(t, 1), t.Context()
		if client.ConfirmShards(); isRestoring {
			require.NoError(t, client.Shards[0].SetValue(ctx, schema.RestoreKey, schema.EncodeValue("marker")))
			require.NoError(t, client.Shards[0].SetValue(ctx, schema.ReconcileKey, schema.EncodeValue(uint64(0))))
		}
		_, lookupErr := client.GetPremiere(ctx, "pilot")
		_, listingErr := client.ListPremieres(ctx, "", 1, time.Time{})
		for _, err := range []error{lookupErr, listingErr, client.DeletePremiere(ctx, "pilot")} {
			require.ErrorIs(t, err, kv.ErrUnavailable)
		}
	}
}

func TestShardCountOfAStaleClientDoesNotOverrideTheMembers(t *testing.T) {
	client := catalog.StartEmptyCatalog(t, 2)
	require.NoError(t, client.Shards[0].SetValue(t.Context(), schema.ShardCountKey, schema.EncodeValue(1)))
	require.NoError(t, client.CheckComplete(t.Context()))
	require.NoError(t, client.BeginIncarnation(t.Context()))
}

func TestBackupCountsEachKeyOnce(t *testing.T) {
	client := catalog.StartEmptyCatalog(t, 1)
	for _, key := range []string{schema.PublicPrefix + "a/1", schema.PublicPrefix + "a/2"} {
		require.NoError(t, client.Shards[0].SetValue(t.Context(), key, strings.Repeat("a", 400<<10)))
	}
	summary, err := backup.Write(t.Context(), client, "cluster", &bytes.Buffer{})
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.KeyCount)
}

func TestReadsFailIfTheCatalogIsReplacedAfterTheirCheck(t *testing.T) {
	ctx := t.Context()
	for name, readCatalog := range map[string]func(*catalog.Catalog) (any, error){
		"videos":       func(c *catalog.Catalog) (any, error) { return c.ListVideos(ctx, "", "", 1) },
		"backup":       func(c *catalog.Catalog) (any, error) { return backup.Write(ctx, c, "cluster", &bytes.Buffer{}) },
		"premiere":     func(c *catalog.Catalog) (any, error) { return c.GetPremiere(ctx, "pilot") },
		"premieres":    func(c *catalog.Catalog) (any, error) { return c.ListPremieres(ctx, "", 1, time.Time{}) },
		"cancellation": func(c *catalog.Catalog) (any, error) { return nil, c.DeletePremiere(ctx, "pilot") },
	} {
		t.Run(name, func(t *testing.T) {
			client := catalog.StartEmptyCatalog(t, 1)
			client.ConfirmShards()
			require.NoError(t, client.Shards[0].SetValue(ctx, schema.ShardCountKey, schema.EncodeValue(1)))
			client.CallAfterReads(1, func() { require.NoError(t, client.Shards[0].SetValue(ctx, schema.ShardCountKey, "")) })
			_, err := readCatalog(client)
			require.ErrorIs(t, err, kv.ErrUnavailable)
		})
	}
}

func TestEmptiedShardStaysClosedToANewProcess(t *testing.T) {
	endpoints, ctx := etcdtest.Start(t, 2), t.Context()
	openCatalog := func() *catalog.Catalog {
		client, err := catalog.Open(endpoints)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	first := openCatalog()
	require.NoError(t, first.Shards[0].SetValue(ctx, schema.NodeIDBaseKey, schema.EncodeValue(video.TotalFragments)))
	require.NoError(t, first.CheckComplete(ctx))
	require.NoError(t, openCatalog().CheckComplete(ctx))

	require.NoError(t, first.Shards[1].SetValue(ctx, schema.ShardCountKey, "")) // its only key
	restarted := openCatalog()
	require.ErrorIs(t, restarted.CheckComplete(ctx), catalog.ErrShardLost)
	_, err := backup.Write(ctx, restarted, "cluster", &bytes.Buffer{})
	require.ErrorContains(t, err, "shard 1")
	require.NoError(t, restarted.CheckShardComplete(ctx, 0))
	require.NoError(t, restarted.BeginIncarnation(ctx))
	require.ErrorIs(t, restarted.CheckComplete(ctx), registry.ErrRebuilding)
}
