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

func TestPlaybackRateExcludesBurst(t *testing.T) {
	tracker, now := createTracker()
	placement := createPlacement()
	for index := range 6 {
		tracker.RecordRead(placement, index, now.Add(time.Duration(index)*4*time.Second))
	}
	tracker.RecordRead(placement, 5, now.Add(20*time.Second))
	for second := 1; second <= 24; second++ {
		*now = now.Add(time.Second)
		report := tracker.TakeReport()
		require.Equal(t, time.Second, report.Interval)
		require.Len(t, report.Videos, 1)
		expectedRate := float32(0.25)
		if second > 20 {
			expectedRate = 0.5
		}
		assert.Equal(t, expectedRate, report.Videos[0].PlaybackRate, "second %d", second)
		if second == 1 {
			assert.EqualValues(t, 7, report.Videos[0].Reads)
			assert.Equal(t, model.ObjectReads{Index: 5, Reads: 2}, report.Videos[0].Positions[5])
		}
	}
	*now = now.Add(time.Second)
	assert.Empty(t, tracker.TakeReport().Videos)
	assert.Empty(t, tracker.videos)
}

func TestRetriedReadPlaysOnce(t *testing.T) {
	for _, failedAfter := range []time.Duration{0, 10 * time.Second, 12 * time.Second, 14 * time.Second, 20 * time.Second, time.Hour} {
		tracker, now := createTracker()
		placement, deadline := createPlacement(), now.Add(10*time.Second)
		failed := tracker.RecordRead(placement, 3, deadline)
		*now = now.Add(failedAfter)
		tracker.CancelPlayback(failed)
		tracker.RecordRead(placement, 3, deadline)
		var playedObjects float32
		for range 20 {
			*now = now.Add(time.Second)
			for _, reported := range tracker.TakeReport().Videos {
				playedObjects += reported.PlaybackRate
			}
		}
		assert.EqualValues(t, 1, playedObjects, "failed after %v", failedAfter)
		assert.Zero(t, tracker.pendingReads)
	}
}

func TestTrackerIsBoundedWithoutReports(t *testing.T) {
	tracker, now := createTracker()
	for range maxVideos + 10 {
		tracker.RecordRead(createPlacement(), 0, now.Add(time.Hour))
	}
	assert.Len(t, tracker.videos, maxVideos)
	*now = now.Add(time.Hour)
	tracker.RecordRequest(createPlacement())
	assert.Len(t, tracker.videos, 1)
	assert.Zero(t, tracker.pendingReads)
}

func TestOnlyHotVideosHavePositions(t *testing.T) {
	tracker, now := createTracker()
	hot := createPlacement()
	for range 2 * maxHotVideos {
		tracker.RecordRead(createPlacement(), 0, *now)
		tracker.RecordRead(hot, 7, *now)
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

func TestMissRatioCountsSeparateAudioReads(t *testing.T) {
	for readsPerObject := range 3 {
		tracker, now := createTracker()
		placement := createPlacement()
		for index := range 100 {
			tracker.RecordRequest(placement)
			for range readsPerObject {
				tracker.RecordRead(placement, index, *now)
			}
		}
		assert.InDelta(t, readsPerObject, tracker.GetActivity(placement).MissRatio, 0.03)
	}
}
