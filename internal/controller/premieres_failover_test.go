package controller

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestAbandonedAnnouncementIsRemovedAfterFailover(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	delayed, err := cbor.Marshal(video.Premiere{VideoID: "deleted", StartsAt: time.Now().Add(24 * time.Hour), ExpectedViewers: 1, VideoCreatedAt: c.upload("deleted", 1).CreatedAt})
	require.NoError(t, err)
	require.NoError(t, c.catalog.DeleteVideo(t.Context(), "deleted"))
	catalogtest.PutRawValue(t, c.credentials, "\x02"+string(delayed), "p/deleted", "premiere-change/deleted")
	loader := c.electLeader().planning.premieres
	// This is the last step of the previous leader.
	require.NoError(t, loader.catalog.TakePremiereChanges(t.Context(), func(video.Premiere, int64) {}))

	require.NoError(t, loader.refresh(t.Context(), time.Now()))
	_, err = c.catalog.GetPremiere(t.Context(), "deleted")
	require.ErrorIs(t, err, kv.ErrNotFound)
}
