package catalog_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestDeleteEndsPlaybackFirstAndPurgesInFewTransactions(t *testing.T) {
	const versionCount = 300
	client, ctx := catalogtest.Start(t, 1), t.Context()
	var references []video.Reference
	for range versionCount {
		record := catalogtest.NewRecord("pilot", 1)
		require.NoError(t, catalogtest.Commit(ctx, client, record))
		references = append(references, record.Reference())
	}
	_, firstRevision, err := client.ListRestrictions(ctx, 0, 0)
	require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)

	interruption := errors.New("interrupted after the first write")
	client.InterceptNextWrite(interruption, func(send func() bool) { require.True(t, send()) })
	require.ErrorIs(t, client.DeleteVideo(ctx, "pilot"), interruption)
	_, err = client.GetVideo(ctx, "pilot")
	require.ErrorIs(t, err, kv.ErrNotFound)

	require.ErrorIs(t, client.DeleteVideo(ctx, "pilot"), kv.ErrNotFound)
	removed, lastRevision, err := client.ListRestrictions(ctx, 0, firstRevision)
	require.NoError(t, err)
	require.Len(t, removed, len(references))
	for _, reference := range references {
		require.Contains(t, removed, catalog.Restriction{Reference: reference})
	}
	require.Less(t, lastRevision-firstRevision, int64(versionCount/5), "transactions")
}
