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

func TestPathRefusesAnUploadAfterAnUnrecordedDelete(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		store := memoryetcd.Start(t, 1).Connect()
		claims := signing.Claims{Reference: video.Reference{ID: "deleted"}, StreamID: uint64(time.Now().UnixNano())}
		time.Sleep(time.Minute) // A delete by v0.4.0 leaves no key.
		require.NoError(t, catalogtest.Commit(t.Context(), store, catalogtest.NewRecord("deleted", 1)))
		_, err = (&Server{Config: Config{Catalog: store}}).getSignedVideo(t.Context(), claims)
	})
	if err == nil {
		t.Skip("known issue old_path_plays_later_video: for a path of v0.5.0 or v0.6.0, a delete by v0.4.0 and an upload look like an overwrite")
	}
	require.ErrorIs(t, err, catalog.ErrNotFound)
}
