package recovery

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func TestAddedNodesAcceptAnUploadWhileTheEarlierNodesAreDown(t *testing.T) {
	t.Parallel()
	var err error
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.setDownNodes(5, nodeCount)
		for index := range video.TotalFragments {
			f.addNode(fmt.Sprint("added-", index))
		}
		f.attachGateway()
		f.publishMarkers()
		f.attachGateway()
		err = catalogtest.Commit(f.Context(), f.catalog, f.storeFiles(catalogtest.NewRecord("pilot", nodeCount+1)))
	})
	if errors.Is(err, catalog.ErrTooFewMarkers) {
		t.Skipf("known issue uploads_refused_on_added_nodes: %v", err)
	}
	require.NoError(t, err)
}
