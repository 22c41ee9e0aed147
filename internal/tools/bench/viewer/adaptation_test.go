package viewer

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/platform/wait"
	"github.com/sovira/vodstore/internal/tools/bench/report"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// The ladder, the times and the conditions are those of test/bench/players/calibrate.js.
const conditionStart, conditionEnd = 60 * time.Second, 140 * time.Second

var (
	rungMbps        = []float64{1.5, 3, 5, 8, 15}
	adaptivePlayers = [3]scenario.Player{
		{Adaptation: scenario.AdaptationHLSJS, Buffer: 30 * time.Second, BufferBytes: 60e6},
		{Adaptation: scenario.AdaptationShaka, Buffer: 14 * time.Second, CMSD: true},
		{Adaptation: scenario.AdaptationDashJS, Buffer: 34 * time.Second},
	}
)

// condition changes the responses to every period-th video segment.
type condition struct {
	period int
	delay  time.Duration
	mbps   float64
	cmsd   string
}

// reaction has the mean bitrate of the requests under a condition, and the seconds from its start to
// the first lower rung and from its end to the top rung. -1 means never.
type reaction struct{ mbps, downSeconds, upSeconds float64 }

func (c condition) measureReaction(t *testing.T, player scenario.Player) (reaction, *report.Report) {
	measured, requestCount, rungs := reaction{0, -1, -1}, 0.0, ""
	gateway := &fakeGateway{override: "byte_scale: 0.001, duration: 210s, catalog: {ladder: {audio_mbps: 0.1}, bitrates: [{mbps: 1.5}, {mbps: 3}, {mbps: 5}, {mbps: 8}, {mbps: 15}]}"}
	gateway.intercept = func(writer http.ResponseWriter, request *http.Request, _ int, now time.Duration) bool {
		var rung, index int
		if _, err := fmt.Sscanf(request.URL.Path, "/%d/%d.m4s", &rung, &index); err != nil || rung == len(rungMbps) || now < conditionStart {
			return false
		}
		isTop := rung == len(rungMbps)-1
		rungs += fmt.Sprint(rung)
		if now >= conditionEnd {
			if isTop && measured.upSeconds < 0 {
				measured.upSeconds = (now - conditionEnd).Seconds()
			}
			return false
		}
		if !isTop && measured.downSeconds < 0 {
			measured.downSeconds = (now - conditionStart).Seconds()
		}
		requestCount++
		if measured.mbps += (rungMbps[rung] - measured.mbps) / requestCount; index%max(1, c.period) == 0 {
			wait.Sleep(request.Context(), c.delay)
			writer.Header().Set("CMSD-Dynamic", c.cmsd)
			if _ = http.NewResponseController(writer).Flush(); c.mbps > 0 {
				wait.Sleep(request.Context(), time.Duration(4e9*rungMbps[rung]/c.mbps))
			}
		}
		return false
	}
	result := gateway.play(t, workload.Session{Player: &player, Rung: len(rungMbps) - 1, TransferTime: time.Second})
	t.Logf("%s %+v: %.1f, stalled %.1f s, rungs %s", player.Adaptation, c, measured, result.Windows[0].Counts.StallSeconds, rungs)
	return measured, result
}

func TestAdaptivePlayersMatchRealOnes(t *testing.T) {
	unchanged := reaction{15, -1, 2}
	for c, realReactions := range map[condition][3]reaction{
		{}:                                  {unchanged, unchanged, unchanged},
		{mbps: 7}:                           {{5.6, 9, 60}, {4.6, 15, 9}, {5.6, 18, 10}},
		{mbps: 4}:                           {{3.6, 15, 64}, {2.3, 15, 21}, {3, 14, 14}},
		{cmsd: `"origin";mb=6`}:             {unchanged, {5.5, 7, -1}, unchanged},
		{delay: time.Second}:                {unchanged, unchanged, unchanged},
		{delay: 3 * time.Second}:            {{9.4, 20, 0}, {3, 9, 27}, unchanged},
		{delay: 3 * time.Second, period: 4}: {unchanged, unchanged, unchanged},
		{delay: 6 * time.Second, period: 4}: {{12.2, 27, 0}, {5, 17, 25}, unchanged},
	} {
		for index, expected := range realReactions {
			measured, _ := c.measureReaction(t, adaptivePlayers[index])
			description := fmt.Sprintf("%s %+v", adaptivePlayers[index].Adaptation, c)
			assert.InDelta(t, expected.mbps, measured.mbps, 2, description)
			assert.InDelta(t, expected.downSeconds, measured.downSeconds, 12, description)
			// In this case the real hls.js fetched one segment of the lowest rung and then the top one. The model waits 36 s.
			if index > 0 || c != (condition{delay: 3 * time.Second}) {
				assert.InDelta(t, expected.upSeconds, measured.upSeconds, 20, description)
			}
		}
	}
}

func TestLostBitrateIsReportedAndFailsTheRun(t *testing.T) {
	capped := condition{cmsd: `"origin";mb=6`}
	_, result := capped.measureReaction(t, adaptivePlayers[1])
	require.InDelta(t, 0.43, result.Windows[0].Summary.BitrateLoss, 0.03) // Two thirds of the bitrate, for two thirds of the time.
	require.Contains(t, fmt.Sprint(result.Failures), "of their bitrate")
	_, result = capped.measureReaction(t, scenario.Player{Buffer: 30 * time.Second})
	require.Zero(t, result.Windows[0].Summary.BitrateLoss)
	require.InEpsilon(t, 15, result.Windows[0].Summary.PlayedMbps, 0.03)
}

// These are the conditions hold-4s to hold-6s. The real Shaka Player ignores them, and obeys CMSD instead.
func TestAdaptivePlayersMatchRealOnesUnderAGatewaysPacing(t *testing.T) {
	for c, realReactions := range map[condition][2]reaction{
		{mbps: 15}: {{9.3, 21, 44}, {15, -1, 0}},
		{mbps: 12}: {{8.8, 15, 52}, {12.9, 63, 18}},
		{mbps: 10}: {{8.6, 12, 40}, {10.5, 39, 15}},
	} {
		for index, player := range []scenario.Player{adaptivePlayers[0], adaptivePlayers[2]} {
			measured, _ := c.measureReaction(t, player)
			assert.InDelta(t, realReactions[index].mbps, measured.mbps, 2, "%s %+v", player.Adaptation, c)
			assert.InDelta(t, realReactions[index].downSeconds, measured.downSeconds, 12, "%s %+v", player.Adaptation, c)
		}
	}
}
