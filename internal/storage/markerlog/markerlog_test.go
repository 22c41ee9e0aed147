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
	markers, _ = scanLog(t, log)
	return markers
}

func scanLog(t *testing.T, log *Log) (markers []video.Marker, isDamaged bool) {
	isDamaged, err := log.Scan(t.Context(), func(marker *video.Marker) { markers = append(markers, *marker) })
	require.NoError(t, err)
	return markers, isDamaged
}

func appendMarkers(t *testing.T, log *Log, markers []video.Marker) *SyncGroup {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	group, err := log.Append(ctx, markers)
	require.NoError(t, err)
	return group
}

func runSync(sync func()) error {
	sync()
	return nil
}

var testMarkers = []video.Marker{
	{Key: video.CopyKey{Version: video.NewVersion(), Fragment: 3}, VideoID: "pilot", CommitOrder: 7, Record: []byte{1, '\n'}, WrittenAt: 5},
	{Key: video.CopyKey{Version: video.NewVersion(), ID: 9}, VideoID: "finale", IsDeleted: true},
}

func TestCompactRemovesOnlyObsoleteMarkers(t *testing.T) {
	log := New(t.TempDir())
	require.Empty(t, listMarkers(t, log))
	appendMarkers(t, log, testMarkers)
	require.NoError(t, log.Compact(t.Context(), time.Now(), func(marker *video.Marker) bool { return marker.IsDeleted }))
	require.Equal(t, testMarkers[:1], listMarkers(t, log))
	appendMarkers(t, log, testMarkers[1:])
	require.Equal(t, testMarkers, listMarkers(t, log))
}

func FuzzMarkersAfterDamageAreRead(f *testing.F) {
	f.Add(appendLine(nil, &testMarkers[0])[:30])
	f.Add(bytes.Repeat([]byte{0}, 2*readBufferBytes))
	f.Fuzz(func(t *testing.T, damage []byte) {
		log := New(t.TempDir())
		require.NoError(t, os.WriteFile(log.path, damage, 0o600))
		expected := append(listMarkers(t, log), testMarkers...)
		appendMarkers(t, log, testMarkers)
		require.Equal(t, expected, listMarkers(t, log))
	})
}

func TestAppendsShareOneSyncAndItsError(t *testing.T) {
	log := New(t.TempDir())
	first, second := appendMarkers(t, log, testMarkers), appendMarkers(t, log, testMarkers)
	require.ErrorIs(t, log.Sync(t.Context(), first, func(func()) error { return os.ErrClosed }), os.ErrClosed)
	require.NoError(t, os.Rename(log.path, log.path+".saved"))
	require.NoError(t, os.Symlink(log.path, log.path)) // It fails to open with ELOOP.
	require.Error(t, log.Sync(t.Context(), first, runSync))
	require.NoError(t, os.Rename(log.path+".saved", log.path))
	require.Error(t, log.Sync(t.Context(), second, runSync), "a second fsync does not report the lost writeback")
	require.NoError(t, log.Sync(t.Context(), appendMarkers(t, log, testMarkers), runSync))
}

func TestCompactionRemovesRepetitionsAndDoesNotBlockAppends(t *testing.T) {
	log := New(t.TempDir())
	appendMarkers(t, log, []video.Marker{{VideoID: "repeated", WrittenAt: 1}, {VideoID: "repeated", WrittenAt: 2}})
	require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool {
		appendMarkers(t, log, []video.Marker{{VideoID: "concurrent"}})
		return false
	}))
	require.Equal(t, []video.Marker{{VideoID: "repeated", WrittenAt: 2}, {VideoID: "concurrent"}}, listMarkers(t, log))
}
