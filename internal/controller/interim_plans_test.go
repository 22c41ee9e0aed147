package controller

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
	"github.com/sovira/vodstore/internal/rpc/control"
)

func TestStandbyPublishesBudgetsOnlyBetweenTheLeadersLastStepAndTheElection(t *testing.T) {
	t.Parallel()
	c := startFakeCluster(t, 12, 1)
	gateway, mux := &fakeGateway{id: 1, videos: []video.Reference{c.upload("pilot", 1).Reference()}}, http.NewServeMux()
	notifications := make(chan *control.GatewayPoll, 1000)
	var reportInterval atomic.Int64
	control.PollGateway.Handle(mux, func(ctx context.Context, poll *control.GatewayPoll) (*control.GatewayReport, error) {
		report, err := gateway.report(ctx, poll)
		report.Demand.Interval = time.Duration(reportInterval.Load())
		return report, err
	})
	control.NotifyGateway.Handle(mux, func(_ context.Context, poll *control.GatewayPoll) (*control.Empty, error) {
		notifications <- poll
		return &control.Empty{}, nil
	})
	term, client := c.newIdleLeader(), control.NewHTTPClient(c.credentials.NewTLSConfig())
	c.addPeer("gateway", cluster.RoleGateway, mux)
	shadow := &shadowPlanner{settings: c.settings, catalog: c.catalog, logger: slog.New(slog.DiscardHandler)}
	require.False(t, shadow.publishInterimPlan(t.Context(), client), "without a step")

	shadow.addDemand(model.Demand{Source: gateway.id, Interval: time.Second, Videos: []model.VideoDemand{{Reference: gateway.videos[0], Playing: model.CountUncached(0.25)}}})
	shadow.applyStep(t.Context(), &planningStep{Fence: term.catalog.Fence, Input: term.planning.takeInput(term.fleet.GetView())})
	shadow.loads.Wait()
	shadow.steppedAt = time.Now().Add(time.Minute)
	require.False(t, shadow.publishInterimPlan(t.Context(), client), "after a recent step")

	reportInterval.Store(int64(health.PollInterval))
	shadow.steppedAt = time.Now().Add(-minInterimDelay)
	shadow.publishInterimPlan(t.Context(), client)
	require.False(t, shadow.publishInterimPlan(t.Context(), client), "while the leader polls the gateways")
	require.Empty(t, notifications)

	reportInterval.Store(int64(minInterimDelay))
	require.Eventually(t, func() bool {
		shadow.steppedAt, shadow.interim = time.Now().Add(-minInterimDelay), interimUnchecked
		return shadow.publishInterimPlan(t.Context(), client) && len(notifications) > 0
	}, convergenceTimeout, time.Millisecond)
	poll := <-notifications
	require.Equal(t, term.catalog.Fence, poll.Fence)
	require.Equal(t, 1, poll.Plan.Admission.GatewayCount)

	shadow.takePlanner(term.catalog.Fence)
	require.False(t, shadow.publishInterimPlan(t.Context(), client), "after the election")
}
