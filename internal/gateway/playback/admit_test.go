package playback

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/gateway/admission"
	"github.com/sovira/vodstore/internal/gateway/forwarding"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

func TestLateGatewayLeavesStartsToOthersWhileTheDisksHaveHeadroom(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, f *forwardingFixture) {
		server, tracker := f.sender, demand.NewTracker(time.Now)
		server.admission = admission.NewController(admission.Config{Enabled: true, Tracker: tracker, Now: time.Now})
		setHeadroom := func(planID uint64, headroom float64) {
			limits := model.AdmissionPlan{GatewayCount: 2, Budget: model.StartBudget{Headroom: headroom, Cost: 1, OfferedLoad: 1}}
			server.admission.SetPlan(&model.Plan{ID: planID, Servers: []model.ServerPlan{{Up: true}}, Admission: limits})
		}
		setHeadroom(1, 100)
		require.False(t, server.isFull())
		for index := range byte(10) {
			late := demand.SegmentRequest{ArrivedAt: time.Now().Add(-3 * time.Second), PlayedAt: time.Now().Add(-time.Second)}
			tracker.EndRequest(tracker.BeginRequest(&video.Placement{Record: video.Record{Version: video.Version{index}}}, late))
		}
		require.True(t, server.isFull(), "its load reports make it pass starts to peers")

		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
		require.ErrorIs(t, server.routeStart(httptest.NewRecorder(), request, f.claims, time.Now(), true), forwarding.ErrDeclined)
		request.Header.Set(balancerRetryHeader, "AB")
		var problem *api.Problem
		require.ErrorAs(t, server.routeStart(httptest.NewRecorder(), request, f.claims, time.Now(), false), &problem)
		require.Equal(t, http.StatusMisdirectedRequest, problem.Status)

		setHeadroom(2, 1)
		require.False(t, server.isFull(), "in an overload, another gateway must not admit what this one refuses")
	})
}
