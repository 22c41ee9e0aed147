package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestConditionalWritesAndRollbacksUnderRaces(t *testing.T) {
	cluster, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client, other := catalogtest.Open(t, cluster), catalogtest.Open(t, cluster)
	commitVersion := func(t *testing.T, id string) *video.Record {
		record := catalogtest.NewRecord(id, 1)
		require.NoError(t, catalogtest.Commit(ctx, other, record))
		return record
	}
	beginUpload := func(t *testing.T, id string) *video.Record {
		record := catalogtest.NewRecord(id, 1)
		require.NoError(t, client.BeginUpload(ctx, record.Reference(), record.Homes[:]))
		return record
	}

	t.Run("creation overtaken between its read and its write", func(t *testing.T) {
		record := beginUpload(t, "created")
		var winner *video.Record
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			winner = commitVersion(t, record.ID)
			require.False(t, send())
		})
		_, err := client.CommitUploadWithOptions(ctx, record, catalog.CommitOptions{Precondition: video.Precondition{IfNoneMatch: "*"}})
		require.ErrorIs(t, err, video.ErrPreconditionFailed)
		requireCurrent(t, client, winner)
	})
	t.Run("conditional commit with a lost response", func(t *testing.T) {
		first, record := commitVersion(t, "lost"), beginUpload(t, "lost")
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) { require.True(t, send()) })
		options := catalog.CommitOptions{Precondition: video.Precondition{IfMatch: first.Version.FormatEntityTag()}, RetainReplacedFor: time.Hour}
		for range 2 {
			replaced, err := client.CommitUploadWithOptions(ctx, record, options)
			require.NoError(t, err)
			require.Equal(t, first.Reference(), replaced.Reference())
		}
	})
	t.Run("conditional delete overtaken by an upload", func(t *testing.T) {
		commitVersion(t, "deleted")
		second := commitVersion(t, "deleted")
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			commitVersion(t, second.ID)
			require.False(t, send())
		})
		require.ErrorIs(t, client.DeleteVideoIf(ctx, second.ID, video.Precondition{IfMatch: second.Version.FormatEntityTag()}), video.ErrPreconditionFailed)
		_, retained, err := client.ListVersions(ctx, second.ID)
		require.NoError(t, err)
		require.Len(t, retained, 2)
	})
	t.Run("rollback applied, then overwritten", func(t *testing.T) {
		first, second := commitVersion(t, "overwritten"), commitVersion(t, "overwritten")
		var third *video.Record
		client.InterceptNextWrite(kv.ErrUnavailable, func(send func() bool) {
			require.True(t, send())
			third = commitVersion(t, first.ID)
		})
		_, replaced, err := client.RollBack(ctx, first.Reference(), video.Precondition{}, time.Hour)
		require.NoError(t, err)
		require.Equal(t, second.Version, replaced.Version)
		requireCurrent(t, client, third)
	})
	t.Run("purge overtaken by a rollback", func(t *testing.T) {
		first := commitVersion(t, "purged")
		commitVersion(t, first.ID)
		_, retained, err := client.ListVersions(ctx, first.ID)
		require.NoError(t, err)
		restored, _, err := other.RollBack(ctx, first.Reference(), video.Precondition{}, time.Hour)
		require.NoError(t, err)
		require.NoError(t, client.PurgeVersions(ctx, retained...))
		require.ErrorIs(t, client.PurgeVersion(ctx, first.Reference()), catalog.ErrVersionCurrent)
		require.Greater(t, restored.Generation, first.Generation)
		first.Generation = restored.Generation
		requireCurrent(t, client, first)
	})
}

func TestAdoptedVersionsAreListedNewestFirst(t *testing.T) {
	client := catalogtest.Start(t, 1)
	commitNewVersion(t, client, "pilot")
	var expected, actual []video.Version
	for index := range 8 {
		record := catalogtest.NewRecord("pilot", 1)
		record.CreatedAt = record.CreatedAt.Add(-time.Duration(index+1) * time.Hour)
		record.Generation = uint64(record.CreatedAt.UnixNano())
		require.NoError(t, client.AdoptVersion(t.Context(), *record))
		expected = append(expected, record.Version)
	}
	_, retained, err := client.ListVersions(t.Context(), "pilot")
	require.NoError(t, err)
	for _, record := range retained {
		actual = append(actual, record.Version)
	}
	require.Equal(t, expected, actual)
}
