package simulator_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/workload"
	"github.com/sovira/vodstore/internal/tools/simulator"
)

func TestAdmittedStreamsSurviveASurgeOfHigherBitrates(t *testing.T) {
	t.Parallel()
	const bitrateFactor, videoCount, surgeViewerCount, viewerCount = 20, 60, 800.0, 950
	var premieres string
	for index := range videoCount {
		premieres += fmt.Sprintf("{name: surge-%d, at: 1s, ramp: 4s, share: %f, length: 1h},", index, surgeViewerCount/viewerCount/videoCount)
	}
	input := loadFile(t, "outage-site", "premieres: ["+premieres+"]", fmt.Sprint("viewers: ", viewerCount), "duration: 3m",
		"cluster: {gateways: 1, zones: 0, storage_cache_bytes: 20MB}",
		"fleet: [{servers: 12, fastest: 46ms, shift_fraction: 0.75, bytes_per_second: 200kB}]",
		"{behavior: {retries: 0}, faults: [{name: paused, at: 20s, action: pause, target: storage}]}")
	audience := workload.New(input)
	for _, surging := range audience.PremiereVideos {
		surging.Renditions[0].SegmentBytes *= bitrateFactor
	}
	result, err := simulator.RunWorkload(input, audience)
	require.NoError(t, err)
	admittedCount := 0
	for _, window := range result.Windows {
		if strings.HasPrefix(window.Name, "surge") {
			admittedCount += int(window.Summary.Starts - window.Counts.Refusals)
		}
	}
	t.Logf("%d admitted of the surge, stall ratio %.5f", admittedCount, result.Windows[0].Summary.StallRatio)
	require.Less(t, result.Windows[0].Summary.StallRatio, 0.01)
	require.Greater(t, admittedCount, 5)
}
