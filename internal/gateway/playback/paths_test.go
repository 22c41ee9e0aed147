package playback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

func TestPathOfAnEarlierReleaseFollowsOnlyProvenOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newLinkServer(t)
		store, ctx := server.Catalog, t.Context()
		commitVersion := func() video.Record {
			time.Sleep(time.Minute)
			require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord("film", 1)))
			placement, err := store.GetVideo(ctx, "film")
			require.NoError(t, err)
			return placement.Record
		}
		lookUp := func(createdAt time.Time) error {
			_, err := server.getSignedVideo(ctx, signing.Claims{Reference: video.Reference{ID: "film"}, StreamID: uint64(createdAt.UnixNano())})
			return err
		}
		deletedCreatedAt := time.Now() // A delete by v0.4.0 leaves no key.
		time.Sleep(time.Minute)
		first := *catalogtest.NewRecord("film", 1)
		require.NoError(t, store.AdoptVersion(ctx, first)) // As one of v0.4.0, it has no FirstCreatedAt.
		newPath, _ := server.SignPlaybackPath(&first)
		require.ErrorIs(t, lookUp(deletedCreatedAt), kv.ErrNotFound)
		require.NoError(t, lookUp(first.CreatedAt))
		require.Zero(t, commitVersion().FirstCreatedAt)
		require.NoError(t, lookUp(first.CreatedAt))
		require.NoError(t, store.PurgeVersion(ctx, first.Reference()))
		require.ErrorIs(t, lookUp(first.CreatedAt), kv.ErrNotFound)
		require.ErrorContains(t, lookUp(time.Unix(0, 0)), "request a new one")

		claims, _, err := server.verifyPath(newPath, time.Time{})
		require.NoError(t, err)
		_, err = server.getSignedVideo(ctx, claims)
		require.NoError(t, err, "a path of this release needs no proof")
	})
}
