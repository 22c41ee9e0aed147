package planner

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/demand"
)

func TestOnlyViewersOnDisksDetermineTheDepartureRate(t *testing.T) {
	// Of 400 viewers of each video, one leaves the first in each second, and is replaced.
	measureRate := func(works [2]model.DiskWork) float64 {
		var viewers pausedViewers
		now := time.Unix(1e9, 0)
		tracker := demand.NewTracker(func() time.Time { return now })
		var placements [2]*video.Placement
		for index := range placements {
			placements[index] = &video.Placement{Record: video.Record{Version: video.NewVersion(), SegmentCount: 900, Duration: time.Hour}}
		}
		for second := range 240 {
			now = now.Add(time.Second)
			for index, firstID := range [2]int{second, 1e6} {
				for id := firstID + (second-firstID)&3; id < firstID+400; id += 4 {
					tracker.BeginRequest(placements[index], demand.SegmentRequest{StreamID: uint64(id), IsFirst: true, Remaining: time.Hour, ArrivedAt: now, PlayedAt: now.Add(time.Minute)})
					tracker.RecordDelivery(placements[index], demand.Delivery{PlayedAt: now, Work: works[index]})
				}
			}
			report := tracker.TakeReport()
			viewers.update([]receivedReport{{Demand: report}}, []model.Demand{report}, now, 1, 1)
		}
		return viewers.departures.getUsualRate()
	}
	miss := model.DiskWork{Operations: video.DataFragments}
	assert.InEpsilon(t, 1.0/400, measureRate([2]model.DiskWork{miss, {}}), 0.1, "a cached crowd stays")
	assert.Less(t, measureRate([2]model.DiskWork{{}, miss}), 0.1/400, "viewers leave a cached video")
}

func TestNewPlannerSoonKnowsTheDepartureRate(t *testing.T) {
	var measured departures
	for range 25 {
		measured.update(20, 10_000, 100, 1)
	}
	assert.InEpsilon(t, 0.002, measured.getContinuingRate(), 0.2)
}
