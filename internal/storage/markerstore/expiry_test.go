package markerstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestEarlyClockExpiresNoMarker(t *testing.T) {
	writtenAt := time.Now()
	nodeTime := writtenAt.AddDate(1, 0, 0)
	store := New(Config{Now: func() time.Time { return nodeTime }, LocateCopy: func(video.CopyKey) (int, bool) { return 0, false }})
	marker := &video.Marker{IsDeleted: true, WrittenAt: writtenAt.Unix()}
	store.SetClusterTime(writtenAt)
	require.False(t, store.isExpired(marker))
	store.SetClusterTime(nodeTime)
	require.True(t, store.isExpired(marker))
}
