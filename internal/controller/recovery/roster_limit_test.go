package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/kv"
)

const unlistedNodeCount = 6

// addUnlistedNodes stops all nodes and adds others, of which the rosters of the former know nothing.
func (f *fixture) addUnlistedNodes() {
	f.setDownNodes(1, nodeCount)
	for index := range unlistedNodeCount {
		f.addNode(fmt.Sprint("unlisted-", index))
	}
	f.attachGateway()
}

func TestUnlistedNodesAcknowledgeNoDeleteDuringARebuild(t *testing.T) {
	t.Parallel()
	for _, hasRoster := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRoster=", hasRoster), func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				f.publishMarkers()
				record := f.uploadVideo("pilot", 1, 0)
				if f.addUnlistedNodes(); hasRoster {
					f.publishMarkers()
				}
				f.replaceCatalog(nil)
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
				f.setDownNodes(6, nodeCount)
				f.registerNodes()
				require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), kv.ErrNotFound)
				f.recoverWithoutNodes(nodeCount+1, nodeCount+unlistedNodeCount)
				f.requireRevoked(record)
				require.EqualValues(f, nodeCount, f.catalog.GetRosterLimit(), "the catalog must open with a limit")
			})
		})
	}
}

func TestFailedWriteOnUnlistedNodesNeverTakesEffect(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		f.publishMarkers()
		f.attachGateway()
		f.publishMarkers()
		record := f.uploadVideo("pilot", 1, 0)
		f.addUnlistedNodes()
		require.ErrorIs(f, f.catalog.DeleteVideo(f.Context(), "pilot"), catalog.ErrTooFewMarkers)
		f.recoverWithoutNodes(nodeCount+1, nodeCount+unlistedNodeCount)
		f.recoverWithoutNodes(0, 0)
		f.requireCurrent(record)
	})
}
