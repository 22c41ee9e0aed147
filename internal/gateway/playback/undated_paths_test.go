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
