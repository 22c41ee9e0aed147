package recovery

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/metadata/election"
	"github.com/sovira/vodstore/internal/storage/markerlog"
)

func TestDeposedPublisherRemovesNoLaterNodeFromTheRoster(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(f *fixture) {
		deposed := &Publisher{Catalog: f.catalog, Fleet: f.pollFleet()}
		f.electController()
		f.addNode("added")
		f.publishMarkers()
		require.Contains(f, slices.Collect(maps.Values(markerlog.New(f.nodes[1].directory).ReadRoster().Names)), "added")
		err := deposed.publish(f.Context(), deposed.Fleet.GetView())
		require.Contains(f, slices.Collect(maps.Values(markerlog.New(f.nodes[1].directory).ReadRoster().Names)), "added")
		require.ErrorIs(f, err, election.ErrDeposed)
	})
}
