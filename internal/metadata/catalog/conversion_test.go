package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestConversionLosesRaces(t *testing.T) {
	cluster, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client, other := catalogtest.Open(t, cluster), catalogtest.Open(t, cluster)
	prepareConversion := func(t *testing.T, id string) (origin, converted *video.Record) {
		origin, converted = catalogtest.NewRecord(id, 1), catalogtest.NewRecord(id, 2)
		require.NoError(t, catalogtest.Commit(ctx, other, origin))
		converted.Origin = origin.Version
		return origin, converted
	}

	t.Run("no race", func(t *testing.T) {
		origin, converted := prepareConversion(t, "kept")
		unchanged := video.Precondition{IfMatch: origin.Version.FormatEntityTag()}
		require.NoError(t, client.SetPublicPatterns(ctx, origin.ID, unchanged, []string{"*.jpg"}))
		require.NoError(t, catalogtest.Commit(ctx, client, converted))
		requireCurrent(t, client, converted)
		require.Equal(t, origin.CreatedAt, converted.CreatedAt)
		patterns, err := client.GetPublicPatterns(ctx, converted.Reference())
		require.NoError(t, err)
		require.Equal(t, []string{"*.jpg"}, patterns)
		lostOverwrite := &video.Record{}
		lostOverwrite.OrderAfter(origin, time.Unix(0, 0))
		require.IsIncreasing(t, []uint64{origin.GetCommitOrder(), converted.GetCommitOrder(), lostOverwrite.GetCommitOrder()})
		require.NoError(t, client.DeleteVideoIf(ctx, origin.ID, unchanged))
	})
	t.Run("overwrite before the commit", func(t *testing.T) {
		_, converted := prepareConversion(t, "overwritten")
		winner := catalogtest.NewRecord(converted.ID, 1)
		require.NoError(t, catalogtest.Commit(ctx, other, winner))
		require.ErrorIs(t, catalogtest.Commit(ctx, client, converted), video.ErrPreconditionFailed)
		requireCurrent(t, client, winner)
	})
	t.Run("delete between the commit's read and its write", func(t *testing.T) {
		_, converted := prepareConversion(t, "deleted")
		require.NoError(t, client.BeginUpload(ctx, converted.Reference(), converted.Homes[:]))
		client.InterceptNextWrite(catalog.ErrUnavailable, func(send func() bool) {
			require.NoError(t, other.DeleteVideo(ctx, converted.ID))
			require.False(t, send())
		})
		require.ErrorIs(t, catalogtest.CommitIntent(ctx, client, converted, time.Hour), video.ErrPreconditionFailed)
	})
	for name, precondition := range map[string]video.Precondition{"unconditional": {}, "conditional": {IfMatch: "*"}} {
		t.Run("commit between the read and the write of a delete: "+name, func(t *testing.T) {
			_, converted := prepareConversion(t, name)
			client.InterceptNextWrite(catalog.ErrUnavailable, func(send func() bool) {
				require.NoError(t, catalogtest.Commit(ctx, other, converted))
				require.False(t, send())
			})
			require.NoError(t, client.DeleteVideoIf(ctx, name, precondition))
			current, retained, err := client.ListVersions(ctx, name)
			require.NoError(t, err)
			require.Nil(t, current)
			require.Empty(t, retained)
		})
	}
	t.Run("other content", func(t *testing.T) {
		_, converted := prepareConversion(t, "damaged")
		converted.SHA256[0]++
		require.ErrorContains(t, catalogtest.Commit(ctx, client, converted), "SHA-256")
	})
}
