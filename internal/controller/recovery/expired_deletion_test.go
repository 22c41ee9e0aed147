package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestUnreadHomesRecoverAnOldVersionOnlyIfItMayBeReadable(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		for id, fileCount := range map[string]int{"deleted": 3, "readable": 4} {
			record := f.uploadVideo(id, 1, -catalog.DeletionRetention-time.Hour)
			for _, home := range record.Homes[fileCount:8] {
				f.nodes[home.Node].files.Delete(home.Key(record.Version))
			}
		}
		f.recoverWithoutNodes(9, 12)
		require.Equal(f, "absent", f.describeVideo("deleted"))
		require.NotEqual(f, "absent", f.describeVideo("readable"))
	})
}
