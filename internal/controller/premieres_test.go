package controller

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestPremiereLoaderFollowsChangesAndTracksOnlyNearPremieres(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	loader, now := c.electLeader().planning.premieres, time.Now()
	listVersions := func(at time.Time) (versions []video.Version) {
		require.NoError(t, loader.refresh(t.Context(), at))
		for _, premiere := range *loader.resolved.Load() {
			versions = append(versions, premiere.Version)
		}
		return versions
	}
	require.Empty(t, listVersions(now))
	near, far := c.upload("near", 1), c.upload("far", 1)
	for id, delay := range map[string]time.Duration{"near": time.Minute, "absent": time.Minute, "far": 24 * time.Hour} {
		require.NoError(t, c.catalog.PutPremiere(t.Context(), video.Premiere{VideoID: id, StartsAt: now.Add(delay), ExpectedViewers: 1}))
	}
	require.Equal(t, []video.Version{near.Version}, listVersions(now))
	require.Equal(t, []video.Version{c.upload("near", 1).Version}, listVersions(now))
	require.NoError(t, c.catalog.DeletePremiere(t.Context(), "near"))
	require.Empty(t, listVersions(now))
	require.NoError(t, loader.catalog.TakePremiereChanges(t.Context(), func(repeated video.Premiere, _ int64) { t.Errorf("change %+v is read again", repeated) }))
	require.Equal(t, []video.Version{far.Version}, listVersions(now.Add(24*time.Hour-premiereHorizon)))
}

func TestPremiereLoaderRemovesThePremiereOfAnAbandonedAnnouncement(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	loader, startsAt := c.electLeader().planning.premieres, time.Now().Add(24*time.Hour)
	newPremiere := func(id string) video.Premiere {
		return video.Premiere{VideoID: id, StartsAt: startsAt, ExpectedViewers: 1, VideoCreatedAt: c.upload(id, 1).CreatedAt}
	}
	require.NoError(t, c.catalog.PutPremiere(t.Context(), newPremiere("kept")))
	delayed, err := cbor.Marshal(newPremiere("deleted"))
	require.NoError(t, err)
	require.NoError(t, c.catalog.DeleteVideo(t.Context(), "deleted"))
	catalogtest.PutRawValue(t, c.credentials, "\x02"+string(delayed), "p/deleted", "premiere-change/deleted")
	_, err = c.catalog.GetPremiere(t.Context(), "deleted")
	require.NoError(t, err)

	require.NoError(t, loader.refresh(t.Context(), time.Now()))
	premieres, err := c.catalog.ListPremieres(t.Context(), "", 10, time.Now())
	require.NoError(t, err)
	require.Len(t, premieres, 1)
	require.Equal(t, "kept", premieres[0].VideoID)
}
