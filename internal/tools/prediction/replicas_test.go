package prediction

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/model/replica"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

func TestStartsOfATrialKeepTheLibraryWithinItsReplicaBudget(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/hard-disk-library.yaml")
	require.NoError(t, err)
	generated, views := workload.New(s), map[*workload.Video]float64{}
	layout := RankReplicas(s, generated)
	var sampleBytes, libraryBytes float64
	for index, count := range generated.DrawScaledViewCounts().Views {
		member := generated.Videos[index]
		views[member] = replica.PriorViews + count.Views
		sampleBytes += float64(member.CountStoredBytes())
		libraryBytes += member.Weight * float64(member.CountStoredBytes())
	}
	// The controller spends the converted budget on the sample, without knowing the weights.
	computeLibraryFraction := func() (fraction float64) {
		slices.SortFunc(layout.ranges, func(a, b rankedRange) int { return cmp.Compare(views[b.video]*b.Gain, views[a.video]*a.Gain) })
		remainingBytes := layout.ExtraCopyFraction * sampleBytes
		for _, next := range layout.ranges {
			if remainingBytes -= float64(next.Bytes); remainingBytes < 0 {
				break
			}
			fraction += next.video.Weight * float64(next.Bytes) / libraryBytes
		}
		return fraction
	}
	require.InDelta(t, s.Cluster.ExtraCopyFraction, computeLibraryFraction(), 0.0005, "after the set-up")
	for _, session := range generated.ListSessions(workload.Shard{Count: 1}, time.Hour) {
		views[session.Video]++
	}
	require.InDelta(t, s.Cluster.ExtraCopyFraction, computeLibraryFraction(), 0.0005, "after an hour of starts")
}
