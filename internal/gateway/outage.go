package gateway

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
)

// outageState is what a gateway needs to serve without a majority of the metadata members.
type outageState struct{}

// prepareOutages must precede every read of the catalog.
func (g *gateway) prepareOutages(int64, prometheus.Registerer) {}

func (g *gateway) pollMarkers(ctx context.Context) {
	g.versions.Takedowns.PollMarkers(ctx, g.node.Client, g.listRegisteredNodes)
}
