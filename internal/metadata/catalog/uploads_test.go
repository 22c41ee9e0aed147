package catalog_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func requireRetired(t *testing.T, client *catalog.Catalog, record *video.Record, expected []video.Copy) {
	t.Helper()
	retired, err := client.ListRetiredCopies(t.Context(), record.Reference())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, retired)
}

func requireCurrent(t *testing.T, client *catalog.Catalog, expected *video.Record) {
	t.Helper()
	current, err := client.GetVideo(t.Context(), expected.ID)
	require.NoError(t, err)
	require.Equal(t, *expected, current.Record)
}

func TestCommitRetiresReplacedTargets(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	record := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
	failed := record.Homes[3]
	record.Homes[3].Node = 1
	require.ErrorContains(t, catalogtest.CommitIntent(ctx, client, record, time.Hour), "distinct node")
	record.Homes[3].Node = 40
	require.ErrorContains(t, catalogtest.CommitIntent(ctx, client, record, time.Hour), "not in the intent")
	require.NoError(t, client.UpdateUpload(ctx, record.Reference(), record.Homes[:]))
	require.NoError(t, catalogtest.CommitIntent(ctx, client, record, time.Hour))
	require.ErrorIs(t, client.AbortUpload(ctx, record.Reference()), catalog.ErrUploadCommitted)
	requireCurrent(t, client, record)
	requireRetired(t, client, record, []video.Copy{failed})
}

func TestExpiredUploadCannotCommit(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	record := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
	require.NoError(t, client.ExpireUpload(ctx, record.Reference(), time.Now()))
	requireRetired(t, client, record, nil)
	require.NoError(t, client.ExpireUpload(ctx, record.Reference(), time.Now().Add(time.Minute)))
	require.ErrorIs(t, client.UpdateUpload(ctx, record.Reference(), nil), catalog.ErrUploadAborted)
	require.ErrorIs(t, catalogtest.CommitIntent(ctx, client, record, time.Hour), catalog.ErrUploadAborted)
	require.NoError(t, client.ExpireUpload(ctx, record.Reference(), time.Now().Add(time.Hour)))
	require.ErrorIs(t, catalogtest.CommitIntent(ctx, client, record, time.Hour), kv.ErrNotFound)
	requireRetired(t, client, record, record.Homes[:])
}

func TestUnknownOutcomes(t *testing.T) {
	cluster, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client, other := catalogtest.Open(t, cluster), catalogtest.Open(t, cluster)

	t.Run("commit applied, then overwritten", func(t *testing.T) {
		first, second := catalogtest.NewRecord("a", 1), catalogtest.NewRecord("a", 1)
		require.NoError(t, client.BeginUpload(ctx, first.Reference(), first.Homes[:]))
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			require.True(t, send())
			require.NoError(t, catalogtest.Commit(ctx, other, second))
		})
		require.NoError(t, catalogtest.CommitIntent(ctx, client, first, time.Hour))
		requireCurrent(t, client, second)
	})
	t.Run("commit applied, but over the quota", func(t *testing.T) {
		record := catalogtest.NewRecord("quota", 1)
		require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
		client.InterceptNextWrite(rpctypes.ErrGRPCNoSpace, func(send func() bool) { require.True(t, send()) })
		require.NoError(t, catalogtest.CommitIntent(ctx, client, record, time.Hour))
		requireCurrent(t, client, record)
	})
	t.Run("commit delayed beyond its retry and a delete", func(t *testing.T) {
		record := catalogtest.NewRecord("b", 1)
		require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
		var sendDelayed func() bool
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) { sendDelayed = send })
		require.NoError(t, catalogtest.CommitIntent(ctx, client, record, time.Hour))
		require.NoError(t, client.DeleteVideo(ctx, record.ID))
		require.False(t, sendDelayed())
	})
	t.Run("commit delayed beyond an abort", func(t *testing.T) {
		record := catalogtest.NewRecord("c", 1)
		require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			require.NoError(t, other.AbortUpload(ctx, record.Reference()))
			require.False(t, send())
		})
		require.ErrorIs(t, catalogtest.CommitIntent(ctx, client, record, time.Hour), catalog.ErrUploadAborted)
	})
	for id, isApplied := range map[string]bool{"delete-applied": true, "delete-lost": false} {
		t.Run(id+", then uploaded again", func(t *testing.T) {
			first, second := catalogtest.NewRecord(id, 1), catalogtest.NewRecord(id, 1)
			require.NoError(t, catalogtest.Commit(ctx, other, first))
			client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
				require.Equal(t, isApplied, isApplied && send())
				require.NoError(t, catalogtest.Commit(ctx, other, second))
			})
			require.NoError(t, client.DeleteVideo(ctx, id))
			requireRetired(t, client, first, first.Homes[:])
			if isApplied {
				requireCurrent(t, client, second)
				return
			}
			// The upload replaced first, so it is ordered before the delete, which was still in progress.
			_, err := client.GetVideo(ctx, id)
			require.ErrorIs(t, err, kv.ErrNotFound)
			requireRetired(t, client, second, second.Homes[:])
		})
	}
}

func TestConcurrentOverwritesKeepEveryVersionUntilDelete(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	records := make([]*video.Record, 20)
	var group sync.WaitGroup
	for index := range records {
		records[index] = catalogtest.NewRecord("pilot", 1)
		group.Go(func() { assert.NoError(t, catalogtest.Commit(ctx, client, records[index])) })
	}
	group.Wait()
	extras := []video.Copy{{Node: 30, Fragment: 2, ID: video.NewCopyID(), Range: video.ObjectRange{First: 4, Count: 8}}}
	for _, record := range records {
		require.NoError(t, client.SetExtras(ctx, record.Reference(), extras))
	}
	var scannedCount int
	require.NoError(t, client.ScanPlacements(ctx, 0, func(placement *video.Placement) error {
		scannedCount++
		require.Equal(t, extras, placement.Extras)
		return nil
	}))
	require.Equal(t, len(records), scannedCount)
	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	for _, record := range records {
		requireRetired(t, client, record, slices.Concat(record.Homes[:], extras))
	}
}
