package markerlog

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

func listMarkers(t *testing.T, log *Log) (markers []video.Marker) {
	require.NoError(t, log.Scan(func(marker *video.Marker) { markers = append(markers, *marker) }))
	return markers
}

var testMarkers = []video.Marker{
	{Key: video.CopyKey{Version: video.NewVersion(), Fragment: 3}, VideoID: "pilot", CommitOrder: 7, Record: []byte{1, '\n'}, WrittenAt: 5},
	{Key: video.CopyKey{Version: video.NewVersion(), ID: 9}, VideoID: "finale", IsDeleted: true},
}

func TestCompactRemovesOnlyObsoleteMarkers(t *testing.T) {
	log := New(t.TempDir())
	require.Empty(t, listMarkers(t, log))
	require.NoError(t, log.Append(t.Context(), testMarkers))
	require.NoError(t, log.Sync())
	require.NoError(t, log.Compact(t.Context(), func(marker *video.Marker) bool { return marker.IsDeleted }))
	require.Equal(t, testMarkers[:1], listMarkers(t, log))
	require.NoError(t, log.Append(t.Context(), testMarkers[1:]))
	require.Equal(t, testMarkers, listMarkers(t, log))
}

func FuzzMarkersAfterDamageAreRead(f *testing.F) {
	f.Add(appendLine(nil, &testMarkers[0])[:30])
	f.Add(bytes.Repeat([]byte{0}, 2*readBufferBytes))
	f.Fuzz(func(t *testing.T, damage []byte) {
		log := New(t.TempDir())
		require.NoError(t, os.WriteFile(log.path, damage, 0o600))
		expected := append(listMarkers(t, log), testMarkers...)
		require.NoError(t, log.Append(t.Context(), testMarkers))
		require.Equal(t, expected, listMarkers(t, log))
	})
}

func TestLogStaysDirtyAfterAFailedSync(t *testing.T) {
	log := New(t.TempDir())
	require.NoError(t, log.Append(t.Context(), testMarkers))
	require.NoError(t, os.Rename(log.path, log.path+".saved"))
	require.NoError(t, os.Symlink(log.path, log.path)) // It fails to open with ELOOP.
	require.Error(t, log.Sync())
	require.True(t, log.IsDirty())
	require.NoError(t, os.Rename(log.path+".saved", log.path))
	require.NoError(t, log.Sync())
	require.False(t, log.IsDirty())
}

func TestCompactionRemovesRepetitionsAndDoesNotBlockAppends(t *testing.T) {
	log := New(t.TempDir())
	require.NoError(t, log.Append(t.Context(), []video.Marker{{VideoID: "repeated", WrittenAt: 1}, {VideoID: "repeated", WrittenAt: 2}}))
	require.NoError(t, log.Compact(t.Context(), func(*video.Marker) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.NoError(t, log.Append(ctx, []video.Marker{{VideoID: "concurrent"}}))
		return false
	}))
	var markers []video.Marker
	require.NoError(t, log.Scan(func(marker *video.Marker) { markers = append(markers, *marker) }))
	require.Equal(t, []video.Marker{{VideoID: "repeated", WrittenAt: 2}, {VideoID: "concurrent"}}, markers)
}
