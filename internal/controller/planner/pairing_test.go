package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

// forecastGrowth returns the steady-state load over the present one, for 100 viewers of a ladder of whom
// videoMissCount read its video from a disk, and audioMissCount its audio. No cache is expected to last.
func forecastGrowth(videoMissCount, audioMissCount int) float64 {
	const viewerCount, segmentCount = 100, 1_000_000
	now := time.Unix(1e9, 0)
	tracker := demand.NewTracker(func() time.Time { return now })
	placement := &video.Placement{Record: video.Record{ID: "film", SegmentCount: segmentCount, ObjectCount: 2 * segmentCount, Duration: segmentCount * video.SegmentDuration}}
	runs := []video.Run{{Segments: video.ObjectRange{Count: segmentCount}}, {Segments: video.ObjectRange{First: segmentCount, Count: segmentCount}, IsAuxiliary: true}}
	for viewer := range viewerCount {
		for runIndex, missCount := range []int{videoMissCount, audioMissCount} {
			delivery := demand.Delivery{ObjectIndex: runIndex * segmentCount, Runs: runs, PlayedAt: now}
			if viewer < missCount {
				delivery.Work = model.DiskWork{Operations: 1, Bytes: []int64{2_500_000, 64_000}[runIndex], WindowLength: 1, IsReplica: true}
			}
			tracker.RecordDelivery(placement, delivery)
		}
	}
	p := &Planner{videos: videoTable{byVersion: map[video.Version]*videoState{}}}
	p.fleet.unit = readUnit{perByte: 1e-6}
	for range 2 {
		p.videos.update(Input{Now: now, Demand: []model.Demand{tracker.TakeReport()}}, 1, p.fleet.unit)
	}
	p.videos.states[0].placement, p.videos.age = placement, 1
	p.updateCommitments()
	return p.totals.steadyStateLoad / p.totals.presentLoad
}

func TestForecastDoesNotPriceCachedAudioAsVideo(t *testing.T) {
	require.InEpsilon(t, 1, forecastGrowth(100, 100), 0.03)
	require.InEpsilon(t, 2, forecastGrowth(50, 50), 0.03)
	require.InEpsilon(t, 1+maxAuxiliaryCostRatio, forecastGrowth(100, 0), 0.03)
	require.InEpsilon(t, 10*(1+maxAuxiliaryCostRatio), forecastGrowth(10, 0), 0.1)
}
