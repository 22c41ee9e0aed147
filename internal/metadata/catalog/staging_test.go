package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestCommitIsRecognizedWithoutItsIntent(t *testing.T) {
	client, ctx := catalogtest.Start(t, 1), t.Context()
	committed, uncommitted := catalogtest.NewRecord("pilot", 1), catalogtest.NewRecord("pilot", 1)
	require.NoError(t, catalogtest.Commit(ctx, client, committed))
	require.NoError(t, client.ExpireUpload(ctx, committed.Reference(), time.Now().Add(time.Hour)))

	require.NoError(t, client.RetireUnknownVersion(ctx, uncommitted.Reference(), uncommitted.Homes[:], 1))
	wasCommitted, err := client.WasCommitted(ctx, uncommitted.Reference(), committed.GetMaxPlacementOrder()+1)
	require.NoError(t, err)
	require.False(t, wasCommitted, "the purge of uncommitted files")

	ambiguous := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, client.RetireUnknownVersion(ctx, ambiguous.Reference(), ambiguous.Homes[:], 0))
	require.NoError(t, client.ExpireUpload(ctx, ambiguous.Reference(), time.Now().Add(24*time.Hour)))
	wasCommitted, err = client.WasCommitted(ctx, ambiguous.Reference(), 1)
	require.NoError(t, err)
	require.False(t, wasCommitted, "the purge of files without a commit order, after a later write")

	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	wasCommitted, err = client.WasCommitted(ctx, committed.Reference(), 1)
	require.NoError(t, err)
	require.True(t, wasCommitted, "an erased version")
}
