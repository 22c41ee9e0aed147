package playback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/signing"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/testutil/memoryetcd"
)

func TestPathWithoutCreationTimeFollowsOnlyOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		server := &Server{Config: Config{Catalog: store, PlaybackPathLifetime: time.Hour}}
		commitVersions := func(ids ...string) {
			for _, id := range ids {
				require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord(id, 1)))
			}
		}
		commitVersions("unchanged", "overwritten")
		expiresAt := time.Now().Add(time.Hour)
		time.Sleep(time.Minute)
		commitVersions("overwritten", "deleted") // A delete by v0.4.0 leaves no key.

		for id, expected := range map[string]error{"unchanged": nil, "overwritten": nil, "deleted": catalog.ErrNotFound} {
			_, err := server.getSignedVideo(t.Context(), signing.Claims{Reference: video.Reference{ID: id}, ExpiresAt: expiresAt})
			require.ErrorIs(t, err, expected, id)
		}
	})
}

func TestPathWithoutCreationTimeRefusesAnUploadOfTheSameSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		server := &Server{Config: Config{Catalog: store, PlaybackPathLifetime: time.Hour}}
		claims := signing.Claims{Reference: video.Reference{ID: "deleted"}, ExpiresAt: time.Now().Add(time.Hour)}
		time.Sleep(500 * time.Millisecond) // A delete by v0.4.0 leaves no key.
		require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("deleted", 1)))
		_, err := server.getSignedVideo(t.Context(), claims)
		require.ErrorIs(t, err, catalog.ErrNotFound)
	})
}

func TestPathIssuedBesideV040FollowsOnlyOverwrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, ctx := memoryetcd.Start(t, 1).Connect(), t.Context()
		server := &Server{Config: Config{Catalog: store, PlaybackPathLifetime: time.Hour, GetSigningKeys: func() signing.Keys { return signing.Keys{"key"} }}}
		_, _, err := store.RegisterNode(ctx, cluster.Node{Name: "gateway", Role: cluster.RoleGateway})
		require.NoError(t, err)
		setFormatLevel := func(level uint8) {
			_, err := store.UpdateNode(ctx, "gateway", func(stored *cluster.Node) error {
				stored.FormatLevel = level
				return nil
			})
			require.NoError(t, err)
			store.NewNodeWatcher(func([]cluster.Node) {}).Refresh(ctx)
		}
		paths := map[string]string{}
		signPath := func(id string) *video.Record {
			record := catalogtest.NewRecord(id, 1)
			paths[id], _ = server.SignPlaybackPath(record)
			return record
		}
		setFormatLevel(0)
		require.NoError(t, catalogtest.Commit(ctx, store, signPath("unchanged")))
		require.NoError(t, catalogtest.Commit(ctx, store, signPath("overwritten")))
		signPath("deleted") // A delete by v0.4.0 leaves no key.
		setFormatLevel(cluster.ConversionFormatLevel)
		signPath("purged")
		time.Sleep(time.Millisecond)
		for _, id := range []string{"overwritten", "deleted", "purged"} {
			require.NoError(t, catalogtest.Commit(ctx, store, catalogtest.NewRecord(id, 1)))
		}
		setFormatLevel(cluster.FormatLevel)

		for id, expected := range map[string]error{"unchanged": nil, "overwritten": nil, "purged": nil, "deleted": catalog.ErrNotFound} {
			claims, _, err := server.verifyPath(paths[id])
			require.NoError(t, err)
			_, err = server.getSignedVideo(ctx, claims)
			require.ErrorIs(t, err, expected, id)
		}
	})
}
