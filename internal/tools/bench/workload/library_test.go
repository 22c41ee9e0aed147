package workload

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/tools/bench/scenario"
)

func loadLibrary(t *testing.T) *Workload {
	s, err := scenario.Load("../../../../scenarios/hard-disk-library.yaml", "viewers_per_disk: 80")
	require.NoError(t, err)
	return New(s)
}

func TestLibraryHasThePopularityOfFortyMillionVideos(t *testing.T) {
	library := loadLibrary(t)
	startCounts, lastStarts := map[*Video]float64{}, map[*Video]time.Duration{}
	var startCount, coldCount, libraryBytes float64
	for _, session := range library.ListSessions(Shard{Count: 1}, time.Hour) {
		if lastStart, wasStarted := lastStarts[session.Video]; session.Arrival > 10*time.Minute {
			startCounts[session.Video]++
			if startCount++; !wasStarted || session.Arrival-lastStart > 250*time.Second {
				coldCount++
			}
		}
		lastStarts[session.Video] = session.Arrival
	}
	require.Greater(t, coldCount/startCount, 0.75)
	for _, member := range library.Videos {
		libraryBytes += member.Weight * float64(member.CountStoredBytes())
	}
	var byteShare, startShare float64
	for rank, member := range library.Videos {
		byteShare += member.Weight * float64(member.CountStoredBytes()) / libraryBytes
		if startShare += startCounts[member] / startCount; rank >= 10 {
			require.InDelta(t, SumZipfWeights(byteShare*40e6, 0.8)/SumZipfWeights(40e6, 0.8), startShare, 0.015, "rank %d", rank)
		}
	}
}

func TestViewCountsAreANoisySample(t *testing.T) {
	library := loadLibrary(t)
	counts := library.DrawViewCounts()
	require.Equal(t, counts, library.DrawViewCounts())
	var sum, squareSum float64
	for index, member := range library.Videos {
		ratio := counts.Views[index].Views / (15 * 40e6 / 75 * member.StartShare / member.Weight)
		sum, squareSum = sum+ratio, squareSum+(ratio-1)*(ratio-1)
	}
	require.InDelta(t, 0.97, sum/float64(len(counts.Views)), 0.03)
	require.Greater(t, math.Sqrt(squareSum/float64(len(counts.Views))), 0.5)
}
