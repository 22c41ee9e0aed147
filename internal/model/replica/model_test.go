package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const testLength = 10 * time.Minute

func newDisk(byteScale float64) model.Disk {
	return model.Disk{Positioning: model.Service{Shift: 0.012}, SecondsPerByte: 1 / (196e6 * byteScale)}
}

// newRuns returns 6 and 2 Mbit/s, and audio.
func newRuns(byteScale float64) (runs []video.Run) {
	for index, size := range []float64{3072e3, 1024e3, 65536} {
		runs = append(runs, video.Run{Segments: video.ObjectRange{First: uint32(1000 * index), Count: 150}, SegmentBytes: uint32(size * byteScale), IsAuxiliary: index == 2})
	}
	return runs
}

func getGain(m *Model, objectIndex int) float64 {
	ranges := m.AppendRanges(nil, newRuns(1), testLength)
	return ranges[slices.IndexFunc(ranges, func(part Range) bool { return part.Objects.Contains(objectIndex) })].Gain
}

func TestRangesPartitionEachRun(t *testing.T) {
	m, random := NewModel(newDisk(1), &model.ViewingProfile{}, nil), rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		run := video.Run{Segments: video.ObjectRange{First: 7, Count: 1 + random.Uint32N(1<<random.IntN(20))}, SegmentBytes: 1 + random.Uint32N(1<<random.IntN(26))}
		ranges := m.AppendRanges(nil, []video.Run{run}, time.Duration(run.Segments.Count)*time.Duration(random.Int64N(30e9)))
		end := 7
		for _, part := range ranges {
			require.True(t, int(part.Objects.First) == end && part.Objects.Count > 0 && part.Gain > 0 && part.CacheGain > 0, "%+v of %+v", part, run)
			end = part.Objects.End()
		}
		require.Equal(t, run.Segments.End(), end)
		require.LessOrEqual(t, len(ranges), fixedRangeCount+maxRangeCount)
	}
}

func TestSavedTimeDoesNotDependOnTheByteScale(t *testing.T) {
	const byteScale = 1.0 / 1024
	scaled := NewModel(newDisk(byteScale), &model.ViewingProfile{}, nil).AppendRanges(nil, newRuns(byteScale), testLength)
	for index, part := range NewModel(newDisk(1), &model.ViewingProfile{}, nil).AppendRanges(nil, newRuns(1), testLength) {
		require.InEpsilon(t, part.Gain*float64(part.Bytes), scaled[index].Gain*float64(scaled[index].Bytes), 1e-9)
	}
}

func TestTrafficOverridesTheOperatorsSharesAndThePrior(t *testing.T) {
	const high, low, audio = 0, 1000, 2000
	var profile model.ViewingProfile
	prior := NewModel(newDisk(1), &profile, nil)
	require.IsDecreasing(t, []float64{getGain(prior, audio+30), getGain(prior, low), getGain(prior, low+30), getGain(prior, high+30), getGain(prior, high+100)})
	require.InEpsilon(t, 0.75, getGain(prior, audio+100)/getGain(prior, low), 0.05, "late audio saves almost as much as the first segment")

	shares := []api.BitrateShare{{Bitrate: 5e6, Share: 95}, {Bitrate: 1e5, Share: 5}}
	listed := NewModel(newDisk(1), &profile, shares)
	require.Greater(t, getGain(listed, high+30), getGain(listed, low+30))

	// Every viewer skips to the end, on the low rung.
	for range 20_000 {
		profile.AddStart(testLength)
		for position := 256 * time.Second; position < testLength; position += video.SegmentDuration {
			profile.AddSegment(testLength, model.ClassifyRun(newRuns(1), 1), position, video.SegmentDuration)
		}
	}
	learned := NewModel(newDisk(1), &profile, shares)
	require.Greater(t, getGain(learned, low+100), 10*max(getGain(learned, low+30), getGain(learned, high+100)))
}
