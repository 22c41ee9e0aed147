package controller

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
	"github.com/sovira/vodstore/internal/rpc/node"
)

func TestFirstPlanOfAStandbyHasBudgets(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	gateway, gatewayMux := &fakeGateway{id: 1, videos: []video.Reference{c.upload("pilot", 1).Reference()}}, http.NewServeMux()
	control.PollGateway.Handle(gatewayMux, gateway.report)
	control.NotifyGateway.Handle(gatewayMux, gateway.receive)
	c.addPeer("gateway", cluster.RoleGateway, gatewayMux)

	shadow, standbyMux := &shadowPlanner{settings: c.settings, catalog: c.catalog, logger: slog.New(slog.DiscardHandler)}, http.NewServeMux()
	var lastStep atomic.Pointer[planningStep]
	var stepCount atomic.Int32
	control.ProbeNodes.Handle(standbyMux, func(context.Context, *control.ProbeRequest) (*control.ProbeResult, error) {
		return &control.ProbeResult{}, nil
	})
	control.Procedure[control.GatewayReport, control.Empty](repeatReport).Handle(standbyMux, func(_ context.Context, report *control.GatewayReport) (*control.Empty, error) {
		shadow.addDemand(report.Demand)
		return &control.Empty{}, nil
	})
	repeatStep.Handle(standbyMux, func(_ context.Context, step *planningStep) (*control.Empty, error) {
		if stepCount.Load() < 3 {
			shadow.applyStep(t.Context(), step)
			if shadow.loads.Wait(); len(step.Input.Demand) > 0 {
				lastStep.Store(step)
				stepCount.Add(1)
			}
		}
		return &control.Empty{}, nil
	})
	c.addPeer("standby", cluster.RoleController, standbyMux)
	c.startLeader()
	require.Eventually(t, func() bool { return stepCount.Load() == 3 }, time.Minute, 10*time.Millisecond)

	step := lastStep.Load()
	step.Input.Now, step.Input.IsShadow = time.Now(), false
	require.Equal(t, 1, shadow.takePlanner(step.Fence).Step(step.Input).Plan.Admission.GatewayCount)
	require.Zero(t, shadow.takePlanner(step.Fence).Step(step.Input).Plan.Admission.GatewayCount, "a new planner lacks the placements")

	shadow.applyStep(t.Context(), step)
	shadow.loads.Wait()
	require.False(t, shadow.isCurrent(cluster.Fence{Incarnation: step.Fence.Incarnation + 1}), "a rebuild can lower generations")
}

// A read completes a pending write, so a standby needs the present registry for its markers. A former leader would use that of its term.
func TestStandbyLoadsThePlacementOfAPendingWrite(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	c.catalog.SetMarkerWriter(func(context.Context, catalog.MarkerBatch) error { return catalog.ErrTooFewMarkers })
	record := catalogtest.NewRecord("pilot", 1)
	require.NoError(t, c.catalog.BeginUpload(t.Context(), record.Reference(), record.Homes[:]))
	require.ErrorIs(t, catalogtest.CommitIntent(t.Context(), c.catalog, record, time.Hour), catalog.ErrTooFewMarkers)
	leadership, err := c.catalog.Campaign(t.Context(), cluster.Node{Name: "leader"})
	require.NoError(t, err)
	c.runUntilCleanup(func(ctx context.Context) { _ = leadership.Maintain(ctx) })

	base := &node.Node{
		Name: "standby", Role: cluster.RoleController, Credentials: c.credentials, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Mux: http.NewServeMux(), Client: control.NewHTTPClient(c.credentials.NewTLSConfig()), ReadWallClock: time.Now,
	}
	base.Address = c.serve(base.Mux)
	standby := New(base, catalogtest.OpenWithoutWriteTimeout(t, c.credentials), c.settings)
	c.runUntilCleanup(func(ctx context.Context) { _ = standby.RunTerms(ctx) })
	require.Eventually(t, func() bool {
		return mover.VisitPlacements(t.Context(), standby.catalog, []video.Reference{record.Reference()}, func(int, *video.Placement) {}) == nil
	}, convergenceTimeout, 100*time.Millisecond)
}
