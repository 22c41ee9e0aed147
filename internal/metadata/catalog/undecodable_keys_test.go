package catalog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestUndecodableKeysStopNoTakedown(t *testing.T) {
	credentials, ctx := catalogtest.StartCredentials(t, 1), t.Context()
	client := catalogtest.Open(t, credentials)
	client.EnablePurgeNotices(time.Second)
	commitNewVersion(t, client, "pilot")
	catalogtest.PutRawValue(t, credentials, "invalid", "purge/0", "removal/x")
	require.NoError(t, client.DeleteVideo(ctx, "pilot"))
	require.Equal(t, []string{catalog.EventVideoDeleted}, listDueEvents(ctx, t, client, time.Now().Add(time.Hour)))
	_, _, err := client.ListRemovals(ctx, 0, 1)
	require.ErrorIs(t, err, catalog.ErrRemovalsUnknown)
}
