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
	_, first, err := client.ListRestrictions(ctx, 0, catalog.RemovalCursor{})
	require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)

	getRevision := func() int64 {
		response, err := client.Shards[0].Get(ctx, "absent")
		require.NoError(t, err)
		return response.Header.Revision
	}
	firstRevision := getRevision()
	interruption := errors.New("interrupted after the first write")
	client.InterceptNextWrite(interruption, func(send func() bool) { require.True(t, send()) })
	require.ErrorIs(t, client.DeleteVideo(ctx, "pilot"), interruption)
	_, err = client.GetVideo(ctx, "pilot")
	require.ErrorIs(t, err, kv.ErrNotFound)

	require.ErrorIs(t, client.DeleteVideo(ctx, "pilot"), kv.ErrNotFound)
	removed, _, err := client.ListRestrictions(ctx, 0, first)
	require.NoError(t, err)
	require.Len(t, removed, len(references))
	for _, reference := range references {
		require.Contains(t, removed, catalog.Restriction{Reference: reference})
	}
	require.Less(t, getRevision()-firstRevision, int64(versionCount/5), "transactions")
}
