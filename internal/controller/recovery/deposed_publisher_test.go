package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/catalog"
)

func TestDeposedPublisherRemovesNoLaterNodeFromTheRoster(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		deposed := &Publisher{Catalog: f.catalog, Fleet: f.pollFleet()}
		f.electController()
		f.addNode("added")
		f.publishMarkers()
		require.Contains(f, f.nodes[1].ListRosterNames(), "added")
		err := deposed.publish(f.Context(), deposed.Fleet.GetView())
		require.Contains(f, f.nodes[1].ListRosterNames(), "added")
		require.ErrorIs(f, err, catalog.ErrDeposed)
	})
}
