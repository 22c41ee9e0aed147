package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/fragment/markers"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/model/cluster"
)

func TestUsedRequestOutlastsTheRemovalOfItsNodesAndTheCatalog(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.uploadVideo("pilot", 1, 0)
		holders := markers.NewRing(f.registered).ListWitnesses("pilot")
		f.setUpNodes(holders)
		require.NoError(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Time{}), "pilot"))
		f.setDownNodes(0, 0)
		for _, id := range holders {
			f.setNodeMode(id, cluster.ModeDraining)
		}
		f.runPublisher(&Publisher{})
		for _, id := range holders {
			f.removeNode(id)
		}
		f.setUpNodes(f.listOtherNodes(holders))
		f.runPublisher(&Publisher{})
		f.recoverCatalog(nil)
		require.ErrorIs(f, f.catalog.DeleteVideo(f.newAttemptContext("key", time.Time{}), "pilot"), catalog.ErrOutcomeUnknown)
	})
}
