package recovery_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

// removeCommitMarkers leaves the logs of the stopped nodes as if no upload had reached its commit.
func (f *fixture) removeCommitMarkers() {
	ctx := f.t.Context()
	for _, path := range f.listFiles("storage-*", "markers.log") {
		var kept []video.Marker
		_, err := markerlog.New(filepath.Dir(path)).Scan(ctx, func(marker *video.Marker) {
			if len(marker.Record) == 0 {
				kept = append(kept, *marker)
			}
		})
		require.NoError(f.t, err)
		require.NoError(f.t, os.Remove(path))
		log := markerlog.New(filepath.Dir(path))
		group, err := log.Append(ctx, kept)
		require.NoError(f.t, err)
		require.NoError(f.t, log.Sync(ctx, group, func(syncLog func()) error {
			syncLog()
			return nil
		}))
	}
}

func TestAdoptedOverwriteKeepsItsPeriod(t *testing.T) {
	f := startFixture(t, 12)
	original := f.uploadVideo("pilot")
	backupPath := f.writeBackup()
	embargo := api.Period{From: time.Date(2090, 1, 1, 0, 0, 0, 0, time.UTC)}
	adopted := f.uploadContent("pilot", make([]byte, 10*segmentBytes), client.UploadOptions{SegmentBytes: segmentBytes, Period: embargo})
	stopped := f.ReplaceCatalog(t, backupPath)
	f.removeCommitMarkers()
	f.RestartAndWait(t, stopped...)
	f.expected["pilot"] = original
	f.waitUntilRecovered(video.TotalFragments)
	f.RequireCatalogCommand(t, "adopt", "--all")
	record, err := f.client.GetVideo(t.Context(), "pilot")
	require.NoError(t, err)
	require.Equal(t, adopted.Version, record.Version)
	require.Equal(t, http.StatusForbidden, f.getStatusCode(record.PlaybackPath))
}
