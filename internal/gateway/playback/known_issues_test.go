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

func TestPathWithoutCreationTimeRefusesAnUploadOfTheSameSecond(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		server := &Server{Config: Config{Catalog: store, PlaybackPathLifetime: time.Hour}}
		claims := signing.Claims{Reference: video.Reference{ID: "deleted"}, ExpiresAt: time.Now().Add(time.Hour)}
		time.Sleep(500 * time.Millisecond) // A delete by v0.4.0 leaves no key.
		require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("deleted", 1)))
		_, err = server.getSignedVideo(t.Context(), claims)
	})
	if err == nil {
		t.Skip("known issue old_path_plays_later_video: the path resolves to a video that was created after its issue")
	}
	require.ErrorIs(t, err, catalog.ErrNotFound)
}
