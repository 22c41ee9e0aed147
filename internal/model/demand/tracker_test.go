package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

func createPlacement() *video.Placement {
	return &video.Placement{Record: video.Record{ID: "clip", Version: video.NewVersion(), SegmentCount: 150, ObjectCount: 150, Duration: 10 * time.Minute}}
}

func createTracker() (*Tracker, *time.Time) {
	now := time.Unix(1e9, 0)
	return NewTracker(func() time.Time { return now }), &now
}

func createMiss(objectIndex int, playedAt time.Time) Delivery {
	return Delivery{ObjectIndex: objectIndex, Work: model.DiskWork{Operations: video.DataFragments, WindowLength: 1}, PlayedAt: playedAt}
}

func TestPlayingTrafficExcludesBurst(t *testing.T) {
	tracker, now := createTracker()
	placement := createPlacement()
	for index := range 6 {
		tracker.RecordDelivery(placement, createMiss(index, now.Add(time.Duration(index)*4*time.Second)))
	}
	tracker.RecordDelivery(placement, createMiss(5, now.Add(20*time.Second)))
	for second := range 24 {
		report := tracker.TakeReport()
		require.Len(t, report.Videos, 1)
		assert.Equal(t, model.CountUncached(0.25*float64(1+second/20)), report.Videos[0].Playing, "second %d", second)
		if second == 0 {
			assert.Equal(t, model.CountUncached(7), report.Videos[0].Delivered)
			assert.Equal(t, model.ObjectReads{Index: 5, Reads: 2}, report.Videos[0].Positions[5])
		}
		*now = now.Add(time.Second)
	}
	assert.Zero(t, tracker.TakeReport().Videos[0].Playing)
	assert.Empty(t, tracker.videos)
}

func TestWindowIsSpreadOverItsPlayback(t *testing.T) {
	tracker, now := createTracker()
	placement := createPlacement()
	tracker.RecordDelivery(placement, Delivery{Work: model.DiskWork{Operations: 8, Bytes: 6400, WindowLength: 16}, PlayedAt: *now})
	tracker.RecordDelivery(placement, Delivery{ObjectIndex: 15, PlayedAt: now.Add(time.Minute)})
	tracker.RecordDelivery(placement, Delivery{Work: model.DiskWork{Operations: 8}, PlayedAt: now.Add(time.Minute), IsExcess: true})
	*now = now.Add(62 * time.Second)
	assert.Equal(t, model.Traffic{Requests: 0.25, Misses: 0.25, Operations: 0.125, Bytes: 100}, tracker.TakeReport().Videos[0].Playing)
}

func TestTrackerIsBoundedWithoutReports(t *testing.T) {
	tracker, now := createTracker()
	for range maxVideos + 10 {
		tracker.RecordDelivery(createPlacement(), createMiss(0, now.Add(time.Minute)))
	}
	assert.Len(t, tracker.videos, maxVideos)
	*now = now.Add(time.Hour)
	tracker.RecordAttempt(createPlacement())
	assert.Len(t, tracker.videos, 1)
	assert.Zero(t, tracker.wheel.pendingCount)
}

func TestOnlyHotVideosHavePositions(t *testing.T) {
	tracker, now := createTracker()
	hot := createPlacement()
	for range 2 * maxHotVideos {
		tracker.RecordDelivery(createPlacement(), createMiss(0, *now))
		tracker.RecordDelivery(hot, createMiss(7, *now))
	}
	videos := tracker.TakeReport().Videos
	assert.Equal(t, hot.Reference(), videos[0].Reference)
	assert.Equal(t, []model.ObjectReads{{Index: 7, Reads: 2 * maxHotVideos}}, videos[0].Positions)
	assert.Nil(t, videos[maxHotVideos].Positions)
}

func TestEstimateViewerRate(t *testing.T) {
	placement := createPlacement()
	placement.ObjectCount = 153
	assert.InDelta(t, 0.25, EstimateViewerRate(placement), 1e-9)
	placement.ObjectCount = 5 * 150
	assert.InDelta(t, 0.5, EstimateViewerRate(placement), 1e-9)
}

func TestOnlyUnfinishedRegularStreamsDepart(t *testing.T) {
	for name, test := range map[string]struct {
		request                     SegmentRequest
		requestCount                int
		expectedActive, expectedNet int
	}{
		"pause":         {SegmentRequest{IsFirst: true, Remaining: time.Minute}, 10, 1, 1},
		"end":           {SegmentRequest{IsFirst: true}, 10, 1, 0},
		"resume":        {SegmentRequest{}, 10, 1, -1},
		"miss of a CDN": {SegmentRequest{IsFirst: true, Remaining: time.Minute}, 1, 0, 0},
	} {
		tracker, now := createTracker()
		placement, mostActive, netDepartures := createPlacement(), 0, 0
		for second := range 70 {
			if second%4 == 0 && second/4 < test.requestCount {
				test.request.ArrivedAt, test.request.PlayedAt = *now, now.Add(time.Minute)
				tracker.EndRequest(tracker.BeginRequest(placement, test.request))
			}
			*now = now.Add(time.Second)
			counts := tracker.TakeReport().Streams
			mostActive, netDepartures = max(mostActive, counts.Active), netDepartures+counts.NetDepartures
		}
		assert.Equal(t, []int{test.expectedActive, test.expectedNet}, []int{mostActive, netDepartures}, name)
		assert.Empty(t, tracker.streams, name)
	}
}

func TestDeparturesAfterAStartOrBeforeTheEndAreNotSettled(t *testing.T) {
	for name, test := range map[string]struct {
		request                     SegmentRequest
		requestCount, expectedCount int
	}{
		"after 40 s":    {SegmentRequest{IsFirst: true, Remaining: 30 * time.Minute}, 10, 0},
		"after 2 min":   {SegmentRequest{IsFirst: true, Remaining: 30 * time.Minute}, 30, 1},
		"resumed":       {SegmentRequest{Remaining: 30 * time.Minute}, 10, 1},
		"final credits": {SegmentRequest{IsFirst: true, Remaining: 3 * time.Minute}, 30, 0},
	} {
		tracker, now := createTracker()
		placement, count := createPlacement(), 0
		placement.Duration = time.Hour
		for second := range 150 {
			if second%4 == 0 && second/4 < test.requestCount {
				test.request.ArrivedAt, test.request.PlayedAt = *now, now.Add(time.Minute)
				tracker.EndRequest(tracker.BeginRequest(placement, test.request))
			}
			*now = now.Add(time.Second)
			count += tracker.TakeReport().Streams.SettledDepartures
		}
		assert.Equal(t, test.expectedCount, count, name)
	}
}

// The planner compares the delivered work with the disks' foreground time.
func TestExcessReadsAreNotReported(t *testing.T) {
	tracker, now := createTracker()
	tracker.RecordDelivery(createPlacement(), Delivery{Work: model.DiskWork{Operations: 8}, PlayedAt: *now, IsExcess: true})
	assert.Empty(t, tracker.TakeReport().Videos)
}
