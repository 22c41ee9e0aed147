package markerstore

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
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

func TestLateClockShortensNoRetention(t *testing.T) {
	now := time.Now()
	nodeTime := now.AddDate(-1, 0, 0)
	order := uint64(now.UnixNano())
	for name, marker := range map[string]video.Marker{
		"deletion": {IsDeleted: true, CommitOrder: order},
		"removal":  {IsDeleted: true, RemovalOrder: order},
		"patterns": {PatternChange: &video.PatternChange{Order: now.UnixNano()}},
	} {
		t.Run(name, func(t *testing.T) {
			// The marker precedes the first poll, or was stored by v0.6.0.
			marker.WrittenAt = nodeTime.Unix()
			store := newStoreWithTwoDisks(t)
			for age, isExpired := range map[time.Duration]bool{catalog.DeletionRetention - time.Hour: false, catalog.DeletionRetention + time.Hour: true} {
				store.config.Now = func() time.Time { return now.Add(age) }
				store.SetClusterTime(now.Add(age))
				require.Equal(t, isExpired, store.isExpired(&marker), "age=%s", age)
			}
		})
	}
}

func TestNodeWithoutTheClusterTimeExpiresNoMarker(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	store.config.Now = func() time.Time { return time.Now().AddDate(1, 0, 0) }
	require.False(t, store.isExpired(&video.Marker{IsDeleted: true, WrittenAt: time.Now().Unix()}))
}

func TestLateClockShortensNoRetentionOfDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithTwoDisks(t)
		require.NoError(t, os.WriteFile(filepath.Join(store.config.Directories[0], "markers.log"), []byte("\ndamaged\r"), 0o600))
		compactLog := func() (isDamaged bool) {
			require.NoError(t, store.compactLog(t.Context(), store.logs[0]))
			isDamaged, err := store.logs[0].Scan(t.Context(), func(*video.Marker) {})
			require.NoError(t, err)
			return isDamaged
		}
		store.config.Now = func() time.Time { return time.Now().AddDate(-1, 0, 0) }
		require.True(t, compactLog())
		store.SetClusterTime(time.Now())
		time.Sleep(30 * compactionInterval) // without a poll
		require.True(t, compactLog())

		store.config.Now = time.Now
		time.Sleep(catalog.DeletionRetention - time.Hour)
		store.SetClusterTime(time.Now())
		require.True(t, compactLog())
		time.Sleep(2 * time.Hour)
		store.SetClusterTime(time.Now())
		require.False(t, compactLog())
	})
}

func TestRemovalMarkerOfAnAbortedUploadExpires(t *testing.T) {
	store := newStoreWithTwoDisks(t)
	marker := &video.Marker{IsDeleted: true, RemovalOrder: math.MaxInt64, WrittenAt: time.Now().Unix()}
	for age, isExpired := range map[time.Duration]bool{catalog.DeletionRetention - time.Hour: false, catalog.DeletionRetention + time.Hour: true} {
		store.config.Now = func() time.Time { return time.Now().Add(age) }
		store.SetClusterTime(time.Now().Add(age))
		require.Equal(t, isExpired, store.isExpired(marker), "age=%s", age)
	}
}
