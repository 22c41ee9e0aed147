package catalog

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/etcdtest"
)

func TestReceiptInAnEmptyCatalogDoesNotPreventARestore(t *testing.T) {
	source, target, ctx := startEmptyCatalog(t, 1), startEmptyCatalog(t, 1), t.Context()
	var backup bytes.Buffer
	_, err := source.WriteBackup(ctx, "cluster", &backup)
	require.NoError(t, err)
	require.NoError(t, target.RecordResponse(WithAttempt(ctx, NewAttempt("key", time.Time{})), SettingsID))
	_, err = target.RestoreBackup(ctx, "cluster", &backup)
	require.NoError(t, err)
}

func TestPremieresAreUnavailableUntilTheBackupIsLoaded(t *testing.T) {
	for _, isRestoring := range []bool{false, true} {
		client, ctx := startEmptyCatalog(t, 1), t.Context()
		if client.confirmsShards = true; isRestoring {
			require.NoError(t, client.beginRestore(ctx, encodeValue("marker")))
		}
		_, lookupErr := client.GetPremiere(ctx, "pilot")
		_, listingErr := client.ListPremieres(ctx, "", 1, time.Time{})
		for _, err := range []error{lookupErr, listingErr, client.DeletePremiere(ctx, "pilot")} {
			require.ErrorIs(t, err, ErrUnavailable)
		}
	}
}

func TestShardCountOfAStaleClientDoesNotOverrideTheMembers(t *testing.T) {
	client := startEmptyCatalog(t, 2)
	require.NoError(t, client.shards[0].setValue(t.Context(), shardCountKey, encodeValue(1)))
	require.NoError(t, client.CheckComplete(t.Context()))
	require.NoError(t, client.BeginIncarnation(t.Context()))
}

func TestBackupCountsEachKeyOnce(t *testing.T) {
	client := startEmptyCatalog(t, 1)
	for _, key := range []string{publicPrefix + "a/1", publicPrefix + "a/2"} {
		require.NoError(t, client.shards[0].setValue(t.Context(), key, strings.Repeat("a", 400<<10)))
	}
	summary, err := client.WriteBackup(t.Context(), "cluster", &bytes.Buffer{})
	require.NoError(t, err)
	require.EqualValues(t, 2, summary.KeyCount)
}

func TestReadsFailIfTheCatalogIsReplacedAfterTheirCheck(t *testing.T) {
	ctx := t.Context()
	for name, readCatalog := range map[string]func(*Catalog) (any, error){
		"videos":       func(c *Catalog) (any, error) { return c.ListVideos(ctx, "", "", 1) },
		"backup":       func(c *Catalog) (any, error) { return c.WriteBackup(ctx, "cluster", &bytes.Buffer{}) },
		"premiere":     func(c *Catalog) (any, error) { return c.GetPremiere(ctx, "pilot") },
		"premieres":    func(c *Catalog) (any, error) { return c.ListPremieres(ctx, "", 1, time.Time{}) },
		"cancellation": func(c *Catalog) (any, error) { return nil, c.DeletePremiere(ctx, "pilot") },
	} {
		t.Run(name, func(t *testing.T) {
			client := startEmptyCatalog(t, 1)
			client.confirmsShards = true
			require.NoError(t, client.shards[0].setValue(ctx, shardCountKey, encodeValue(1)))
			client.CallAfterReads(1, func() { require.NoError(t, client.shards[0].setValue(ctx, shardCountKey, "")) })
			_, err := readCatalog(client)
			require.ErrorIs(t, err, ErrUnavailable)
		})
	}
}

func TestEmptiedShardStaysClosedToANewProcess(t *testing.T) {
	endpoints, ctx := etcdtest.Start(t, 2), t.Context()
	openCatalog := func() *Catalog {
		client, err := Open(endpoints)
		require.NoError(t, err)
		t.Cleanup(client.Close)
		return client
	}
	first := openCatalog()
	require.NoError(t, first.reserveNodeIDs(ctx, video.TotalFragments))
	require.NoError(t, first.CheckComplete(ctx))
	require.NoError(t, openCatalog().CheckComplete(ctx))

	require.NoError(t, first.shards[1].setValue(ctx, shardCountKey, "")) // its only key
	restarted := openCatalog()
	require.ErrorIs(t, restarted.CheckComplete(ctx), ErrShardLost)
	_, err := restarted.WriteBackup(ctx, "cluster", &bytes.Buffer{})
	require.ErrorContains(t, err, "shard 1")
	_, err = restarted.shards[0].readComplete(ctx)
	require.NoError(t, err)
	require.NoError(t, restarted.BeginIncarnation(ctx))
	require.ErrorIs(t, restarted.CheckComplete(ctx), ErrRebuilding)
}
