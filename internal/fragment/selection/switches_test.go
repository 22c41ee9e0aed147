package selection

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model"
)

// playStreams lets 200 streams request ranks at positions from firstPosition, in steps of stride.
func playStreams(m *SwitchModel, firstPosition, stride int, ranks ...uint8) (forecasts []SwitchForecast) {
	for stream := range uint32(200) {
		forecasts = nil
		for index, rank := range ranks {
			request := RungRequest{ReaderID: 2*stream + 1, Class: model.RunClass{Count: 3, Rank: rank}, Position: firstPosition + index*stride, IsStarting: true}
			forecasts = append(forecasts, m.RecordRequest(request))
		}
	}
	return forecasts
}

func planLength(forecast SwitchForecast, remainingCount int, sizeFactor float64) int {
	run := Run{Switches: forecast}
	for index := range remainingCount + 1 {
		run.Offsets = append(run.Offsets, int64(index)*1e6)
	}
	return ComputeWindowLength(BlockReport{
		Positioning: 12 * time.Millisecond, SecondsPerByte: 1 / 200e6, WindowLimits: WindowLimits{SizeFactor: sizeFactor, LeaveProbability: 0.03},
	}, run)
}

func TestWindowsEndWhereClimbingPlayersSwitch(t *testing.T) {
	for _, firstPosition := range []int{0, 500} {
		forecasts := playStreams(&SwitchModel{}, firstPosition, 1, 0, 0, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2)
		require.Equal(t, 2, planLength(forecasts[0], 100, math.Inf(1)))
		require.Equal(t, 3, planLength(forecasts[2], 100, math.Inf(1)))
		require.Equal(t, 8, planLength(forecasts[5], 100, math.Inf(1)), "the transfer limit")
		require.Equal(t, 4, planLength(forecasts[5], 100, 4*math.Sqrt(1e6)), "the memory limit")
		require.Equal(t, 1, planLength(forecasts[5], 1, math.Inf(1)))
	}
}

func TestIncompleteAndParallelStreamsTeachNoSwitches(t *testing.T) {
	var m SwitchModel
	expected := playStreams(&SwitchModel{}, 0, 1, 0)[0]
	require.Equal(t, expected, playStreams(&m, 0, 3, 0, 1, 0, 1)[0])
	for stream := range uint32(200) {
		for index := range 20 {
			m.RecordRequest(RungRequest{ReaderID: 2*stream + 1001, Class: model.RunClass{Count: 3, Rank: uint8(1 - index%2)}, Position: index / 2, IsStarting: true})
		}
	}
	require.Equal(t, expected, m.RecordRequest(RungRequest{ReaderID: 9999, Class: model.RunClass{Count: 3}, IsStarting: true}))
}

func TestErraticPlayersLeaveWindowsOfSeveralBlocks(t *testing.T) {
	forecasts := playStreams(&SwitchModel{}, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1, 0, 1)
	require.Greater(t, planLength(forecasts[15], 100, math.Inf(1)), 2)
}

func TestMaxLengthShortensNoWindowThatIsHeld(t *testing.T) {
	run := Run{Offsets: []int64{0, 100, 200, 300, 400, 500, 600}, MaxLength: 2}
	report := newDiskReport(OnDisk, 0)
	report.SizeFactor, report.HeldBlocks = math.Inf(1), 5
	require.Equal(t, 2, PlanWindow([]Candidate{{Report: report}}, run))
	report.Location = InMemory
	require.Equal(t, 5, PlanWindow([]Candidate{{Report: report}}, run))
}
