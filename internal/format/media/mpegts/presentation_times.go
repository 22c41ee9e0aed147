package mpegts

import (
	"cmp"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/media/track"
)

// pictureOrder is the result of track.OrderCounter for one sample.
type pictureOrder struct {
	order        int64
	sampleIndex  int32
	hasTimestamp bool
}

// interpolatePresentationTimes sorts pictures, and spaces those without a timestamp evenly between the others, or frameTicks
// apart at both ends. It returns false, and changes no sample, if the timestamps contradict the order.
func interpolatePresentationTimes(samples []track.Sample, pictures []pictureOrder, frameTicks int64) bool {
	slices.SortStableFunc(pictures, func(x, y pictureOrder) int { return cmp.Compare(x.order, y.order) })
	decodeTimes := make([]int64, len(samples))
	for index := 1; index < len(samples); index++ {
		decodeTimes[index] = decodeTimes[index-1] + int64(samples[index-1].Duration)
	}
	getTime := func(rank int) int64 {
		index := pictures[rank].sampleIndex
		return decodeTimes[index] + int64(samples[index].CompositionOffset)
	}
	var timedRanks []int
	for rank, picture := range pictures {
		if picture.hasTimestamp {
			timedRanks = append(timedRanks, rank)
		}
	}
	if len(timedRanks) == 0 || !slices.IsSortedFunc(timedRanks, func(x, y int) int { return cmp.Compare(getTime(x), getTime(y)) }) {
		return false
	}
	for rank, picture := range pictures {
		position, isTimed := slices.BinarySearch(timedRanks, rank)
		if isTimed {
			continue
		}
		previous, next := timedRanks[max(position-1, 0)], timedRanks[min(position, len(timedRanks)-1)]
		ticks := int64(rank-previous) * frameTicks
		if previous < next {
			ticks = int64(rank-previous) * (getTime(next) - getTime(previous)) / int64(next-previous)
		}
		offset := getTime(previous) + ticks - decodeTimes[picture.sampleIndex]
		samples[picture.sampleIndex].CompositionOffset = int32(min(max(offset, math.MinInt32), math.MaxInt32))
	}
	return true
}
