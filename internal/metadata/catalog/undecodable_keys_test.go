package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/schema"
)

func TestUndecodableKeysStopNoTakedown(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client := catalogtest.Open(t, credentials)
	client.EnablePurgeNotices(time.Second)
	commitNewVersion(t, client, "pilot")
	catalogtest.PutRawValue(t, credentials, "invalid", "purge/0", "removal/x")
	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	require.Equal(t, []string{catalog.EventVideoDeleted}, listDueEvents(t, client))
	_, _, err := client.ListRestrictions(ctx, 0, catalog.RemovalCursor{Revision: 1})
	require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)

	catalogtest.PutRawValue(t, credentials, "invalid", "deleted/other")
	var visitedIDs, skippedKeys []string
	ctx = schema.SkipUndecodableKeys(ctx, func(failure *schema.DecodeError) { skippedKeys = append(skippedKeys, failure.Key) })
	require.NoError(t, client.ScanWitnessMarkers(ctx, 0, func(string) bool { return true }, func(id string, _ []video.Marker) { visitedIDs = append(visitedIDs, id) }))
	require.Contains(t, visitedIDs, "pilot")
	require.Contains(t, skippedKeys, "deleted/other")
}
