package replicas

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
)

var testTime = time.Unix(1_900_000_000, 0)

func addStarts(p *popularity, now time.Time, id string, count uint32) []string {
	viewing := &model.Viewing{Starts: map[string]uint32{id: count}}
	viewing.Profile.AddStart(time.Minute)
	viewing.Profile.AddSegment(time.Minute, model.RunClass{Count: 2, Rank: 1}, 0, video.SegmentDuration)
	return slices.Collect(maps.Keys(p.addViewing(now, viewing, minRisingViews)))
}

func TestSavedCountsAreRestoredAndOnlyChangedPagesAreWritten(t *testing.T) {
	saved, restored := &popularity{}, &popularity{}
	saved.setDisk(hardDisk)
	addStarts(saved, testTime, "live", 5)
	counts := &api.ViewCounts{PeriodSeconds: 86400, BitrateShares: []api.BitrateShare{{Bitrate: 5e6, Share: 1}}}
	for index := range 500 {
		counts.Views = append(counts.Views, api.VideoViews{ID: fmt.Sprint("video-", index), Views: float64(index)})
	}
	saved.loadViewCounts(testTime, counts)
	saved.loadViewCounts(testTime, counts)
	for isComplete := false; !isComplete; {
		var parts map[string][]byte
		parts, isComplete = saved.takeUnsavedParts(800)
		require.LessOrEqual(t, len(parts), 101)
		for name, part := range parts {
			require.NoError(t, restored.restorePart(name, part))
		}
	}
	require.Equal(t, saved.summary, restored.summary)
	require.Equal(t, []float64{5, 700, 0}, []float64{restored.counts.getViews("live"), restored.counts.getViews("video-100"), restored.counts.getViews("other")})

	addStarts(restored, testTime, "video-100", 1)
	addStarts(restored, testTime, "live", 1)
	parts, _ := restored.takeUnsavedParts(saveBatchBytes)
	require.Len(t, parts, 2, "the summary and one page")

	restored.decayCounts(viewLifetime)
	require.InEpsilon(t, 701/math.E, restored.counts.getViews("video-100"), 1e-5)
	require.InEpsilon(t, 12/math.E, restored.summary.Profile.RunSeconds[model.RunClass{Count: 2, Rank: 1}][0], 1e-5)
}

func TestFullPageAdmitsANewVideoInPlaceOfTheLowest(t *testing.T) {
	var counts viewCounts
	page, _ := counts.findPage("new")
	for index := range maxPageEntries {
		page.entries = append(page.entries, countEntry{uint32(index), float32(3 + index)})
	}
	counts.updateViews("new", func(float64) float64 { return 2 })
	require.Zero(t, counts.getViews("new"))
	counts.updateViews("new", func(views float64) float64 { return views + 1 })
	require.InDelta(t, 4, counts.getViews("new"), 0)
	require.Len(t, page.entries, maxPageEntries)
	require.Equal(t, countEntry{1, 4}, page.entries[0])
}

func TestNewVideoGetsAShareOfTheViewsThatItMissed(t *testing.T) {
	const videoCount, hourCount = 100, 1000
	p := &popularity{}
	for hour := range time.Duration(hourCount) {
		addStarts(p, testTime.Add(hour*time.Hour), "old", 3)
	}
	require.Less(t, len(p.summary.History), 80)
	for _, missedHours := range []time.Duration{0, 500, hourCount} {
		expected := replica.PriorViews + newVideoFactor*3*float64(missedHours)/videoCount
		require.InEpsilon(t, expected, p.estimateViews(&video.Record{ID: "new", CreatedAt: testTime.Add(missedHours * time.Hour)}, videoCount), 0.1)
	}
}

func TestRisingVideoIsReportedAtEachDoubling(t *testing.T) {
	p := &popularity{}
	var reportedAt []int
	for count := 1; count < 100; count++ {
		if len(addStarts(p, testTime, "rising", 1)) > 0 {
			reportedAt = append(reportedAt, count)
		}
	}
	require.Equal(t, []int{16, 32, 64}, reportedAt)
}

func FuzzDecodePage(f *testing.F) {
	f.Add((&countPage{entries: []countEntry{{1, 2}, {5, 0.5}}}).encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := decodePage(encoded); err == nil {
			require.Equal(t, string(encoded), string(page.encode()))
			require.GreaterOrEqual(t, page.views, 0.0)
		}
	})
}
