package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

// expireMarkersWithoutCopies compacts the logs as their nodes do after catalog.DeletionRetention.
func (f *fixture) expireMarkersWithoutCopies() {
	for _, node := range f.nodes {
		require.NoError(f, markerlog.New(node.directory).Compact(f.Context(), time.Now(), func(marker *video.Marker) bool {
			_, isStored := node.files.Load(marker.Key)
			return !isStored
		}))
	}
}

func TestDiscardsLoseNoUploadWhoseMarkerFourHomesHaveMissed(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(1, 4)
		record := f.uploadVideo("pilot", 1, 0)
		f.recoverWithoutNodes(5, 8)
		f.expireMarkersWithoutCopies()
		f.recoverWithoutNodes(9, 12)
		require.Equal(f, record.Homes, f.requireCurrent(record).Homes)
	})
}
