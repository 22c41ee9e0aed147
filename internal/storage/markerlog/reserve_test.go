package markerlog

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/sovira/vodstore/internal/format/video"
)

func TestLogKeepsSpaceForLaterMarkers(t *testing.T) {
	directory := t.TempDir()
	requireReserve := func() {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(filepath.Join(directory, fileName), &status))
		require.Less(t, status.Size, int64(4096))
		require.GreaterOrEqual(t, status.Blocks*512, int64(512<<10))
	}
	log, marker := New(directory), video.Marker{VideoID: "pilot"}
	_, err := log.Append(t.Context(), []video.Marker{marker, marker})
	require.NoError(t, err)
	requireReserve()
	require.NoError(t, log.Compact(t.Context(), time.Now(), func(*video.Marker) bool { return false }))
	requireReserve()
}
