package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

// A rebuild that read only the earlier nodes would not learn of the added ones, and would lose their writes.
func TestAddedNodesCountOnceFiveEarlierNodesKnowThem(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		publisher := &Publisher{}
		f.runPublisher(publisher)
		f.setDownNodes(5, nodeCount)
		for index := range video.TotalFragments {
			f.addNode(fmt.Sprint("added-", index))
		}
		f.runPublisher(publisher)
		require.Len(f, publisher.ListUncountedNodes(publisher.Fleet.GetView()), video.TotalFragments)
		require.ErrorIs(f, catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("early", nodeCount+1))), catalog.ErrTooFewMarkers)

		f.setDownNodes(6, nodeCount)
		f.runPublisher(publisher)
		f.setDownNodes(1, nodeCount)
		require.Empty(f, publisher.ListUncountedNodes(f.pollFleet().GetView()))
		f.uploadVideo("pilot", nodeCount+1, 0)
	})
}
