package rangecache

import (
	"math"
	"math/bits"
)

const (
	// requestCount is the counter value of one request for a data fragment.
	requestCount = 16
	// The table has up to countersPerGranule counters for each granule that fits in the cache.
	countersPerGranule = 64
	bucketSize         = 8
)

// counter has exported fields, because a flash cache stores its table.
type counter struct{ Fingerprint, Count uint16 }

// frequencyTable counts requests in bounded memory. A new key replaces the lowest counter of its
// bucket. Unlike in a count-min sketch, the long tail adds nothing to the other keys' counts.
type frequencyTable [][bucketSize]counter

func (t frequencyTable) getBucket(hash uint64) *[bucketSize]counter {
	index, _ := bits.Mul64(hash, uint64(len(t)))
	return &t[index]
}

func (t frequencyTable) getCount(hash uint64) int {
	for _, candidate := range t.getBucket(hash) {
		if candidate.Fingerprint == uint16(hash) {
			return int(candidate.Count)
		}
	}
	return 0
}

func (t frequencyTable) addCount(hash uint64, increment int) {
	bucket, lowest := t.getBucket(hash), 0
	for index, candidate := range bucket {
		if candidate.Fingerprint == uint16(hash) {
			bucket[index].Count = uint16(min(int(candidate.Count)+increment, math.MaxUint16))
			return
		}
		if candidate.Count < bucket[lowest].Count {
			lowest = index
		}
	}
	bucket[lowest] = counter{uint16(hash), uint16(increment)}
}

// decayBucket multiplies the counts of one bucket by 3/4.
func (t frequencyTable) decayBucket(index int) {
	for slot := range t[index] {
		t[index][slot].Count = uint16(int(t[index][slot].Count) * 3 / 4)
	}
}
