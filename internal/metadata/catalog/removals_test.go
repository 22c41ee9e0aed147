package catalog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// Two catalogs stand for the histories before and after a restart on old disks.
func TestCursorOfALostHistoryMissesNoRemoval(t *testing.T) {
	ctx := t.Context()
	runHistory := func(uploadedIDs []string, deletedIDs ...string) (*catalog.Catalog, catalog.RemovalCursor) {
		store := catalogtest.Start(t, 1)
		for _, id := range uploadedIDs {
			require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord(id, 1)))
		}
		for _, id := range deletedIDs {
			require.NoError(t, store.DeleteVideo(ctx, id))
		}
		_, cursor, err := store.ListRestrictions(ctx, 0, catalog.RemovalCursor{})
		require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)
		return store, cursor
	}
	present, presentCursor := runHistory([]string{"film"}, "film")
	_, cursor := runHistory([]string{"a", "b", "c", "d"})
	restrictions, _, err := present.ListRestrictions(ctx, 0, cursor)
	require.NoError(t, err)
	require.Len(t, restrictions, 1)

	_, cursor = runHistory([]string{"other"}, "other")
	require.Equal(t, presentCursor.Revision, cursor.Revision)
	_, _, err = present.ListRestrictions(ctx, 0, cursor)
	require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)
}
