package report

import (
	"maps"
	"math"
	"slices"
	"time"
)

const bucketRatio = 1.01

// Never is the delay of a start or seek that was refused or did not complete.
const Never = time.Duration(math.MaxInt64)

// Histogram counts durations in buckets 1% apart: bucket b ends at 1.01^b microseconds.
type Histogram struct {
	Buckets    map[int]int64 `json:"buckets,omitempty"`
	NeverCount int64         `json:"never_count,omitempty"`
}

func findBucket(duration time.Duration) int {
	return int(math.Ceil(math.Log(max(1, duration.Seconds()*1e6)) / math.Log(bucketRatio)))
}

func getBucketEnd(bucket int) time.Duration {
	return time.Duration(math.Pow(bucketRatio, float64(bucket)) * 1e3)
}

func (h *Histogram) addToBucket(bucket int, count int64) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	h.Buckets[bucket] += count
}

// Add counts one duration, which may be Never.
func (h *Histogram) Add(duration time.Duration) {
	if duration == Never {
		h.NeverCount++
	} else {
		h.addToBucket(findBucket(duration), 1)
	}
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	h.NeverCount += other.NeverCount
	for bucket, count := range other.Buckets {
		h.addToBucket(bucket, count)
	}
}

// CountAbove returns the number of durations in the buckets that end after limit.
func (h *Histogram) CountAbove(limit time.Duration) int64 {
	total := h.NeverCount
	for bucket, count := range h.Buckets {
		if getBucketEnd(bucket) > limit {
			total += count
		}
	}
	return total
}

// Count returns the number of durations.
func (h *Histogram) Count() int64 { return h.CountAbove(0) }

// Quantile returns the nearest-rank quantile, rounded up by at most 1%, or 0 without samples.
func (h *Histogram) Quantile(probability float64) time.Duration {
	rank := int64(math.Ceil(probability*float64(h.Count()) - 1e-9))
	if rank == 0 {
		return 0
	}
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rank -= h.Buckets[bucket]; rank <= 0 {
			return getBucketEnd(bucket)
		}
	}
	return Never
}
