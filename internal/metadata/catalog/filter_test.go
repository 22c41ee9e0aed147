package catalog_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/backup"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/catalog/catalogtest"
)

func loadNumberedVideos(t testing.TB, client *catalog.Catalog, count int) (sortedIDs []string) {
	var records []*video.Record
	for index := range count {
		sortedIDs = append(sortedIDs, fmt.Sprintf("Nature-Episode-%07d", index))
		records = append(records, catalogtest.NewRecord(sortedIDs[index], 1))
	}
	require.NoError(t, backup.LoadRecords(t.Context(), client, slices.Values(records)))
	return sortedIDs
}

func TestContinuedFiltersScanEveryIDOnce(t *testing.T) {
	client, random := catalogtest.Start(t, 3), rand.New(rand.NewPCG(1, 2))
	ids := loadNumberedVideos(t, client, 1000)
	for range 20 {
		text := fmt.Sprint(10 + random.IntN(200))
		isMatch := func(id, _ string) bool { return strings.Contains(id, text) }
		limits := catalog.FilterLimits{MatchCount: 1 + random.IntN(30), ScannedCount: 1 + random.IntN(1200), Duration: time.Duration(random.IntN(2)) * time.Hour}
		actual, scannedCount := []string{}, 0
		for after := ""; scannedCount == 0 || after != ""; {
			result, err := client.FilterVideos(t.Context(), after, isMatch, limits)
			require.NoError(t, err)
			require.LessOrEqual(t, len(result.Matches), limits.MatchCount)
			if limits.Duration == 0 {
				require.Less(t, result.ScannedCount, len(ids)/2)
			}
			for _, match := range result.Matches {
				actual = append(actual, match.ID)
			}
			if after, scannedCount = result.NextAfter, scannedCount+result.ScannedCount; after != "" {
				require.Equal(t, ids[scannedCount-1], after)
			}
		}
		require.Equal(t, len(ids), scannedCount)
		require.Equal(t, slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !isMatch(id, "") }), actual, "text=%q limits=%+v", text, limits)
	}
}

func BenchmarkFilterVideos(b *testing.B) {
	const videoCount = 400_000
	client := catalogtest.Start(b, 4)
	loadNumberedVideos(b, client, videoCount)
	query, err := video.ParseQuery("penguins")
	require.NoError(b, err)
	for b.Loop() {
		result, err := client.FilterVideos(b.Context(), "", query.MatchesVideo, catalog.FilterLimits{MatchCount: 1, ScannedCount: 2 * videoCount, Duration: time.Hour})
		require.NoError(b, err)
		require.Equal(b, videoCount, result.ScannedCount)
	}
	b.ReportMetric(float64(b.N*videoCount)/b.Elapsed().Seconds(), "IDs/s")
}
