package catalog_test

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestEmptyCatalogAnswersOnlyOnceItHasStorageNodes(t *testing.T) {
	client, err := catalog.Open(catalogtest.StartCredentials(t, 2))
	require.NoError(t, err)
	defer client.Close()
	ctx := t.Context()
	for index := range video.TotalFragments {
		_, lookupErr := client.GetVideo(ctx, "pilot")
		_, listingErr := client.ListVideos(ctx, "", "", 1)
		_, backupErr := backup.Write(ctx, client, "cluster", io.Discard)
		_, _, removalsErr := client.ListRestrictions(ctx, 1, catalog.RemovalCursor{})
		for _, err := range []error{lookupErr, listingErr, backupErr, removalsErr, client.DeleteVideo(ctx, "pilot")} {
			require.ErrorIs(t, err, kv.ErrUnavailable)
		}
		_, err := registerStorage(ctx, client, fmt.Sprint("storage-", index), 0)
		require.NoError(t, err)
	}
	_, err = client.GetVideo(ctx, "pilot")
	require.ErrorIs(t, err, kv.ErrNotFound)
}
