package rangecache

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/video"
)

const pinTestBytes = 1 << 20

func newPin(fileID byte, start, end int64) video.ByteRange {
	return video.ByteRange{Key: video.CopyKey{Version: video.Version{fileID}, Fragment: video.ReplicaFragment}, Start: start, End: end}
}

func (m *Memory) offerRange(offered video.ByteRange) {
	m.Offer(offered.Key, offered.Start, make([]byte, offered.GetLength()))
}

func (m *Memory) containsRange(stored video.ByteRange) bool {
	return m.CountCached(stored.Key, stored.Start, int(stored.GetLength())) == int(stored.GetLength())
}

func TestPinnedRangesOutlastPopularOnesAndYieldToWindowsInReverseOrder(t *testing.T) {
	const rangeBytes = pinTestBytes / 8
	cache := NewMemory(pinTestBytes)
	pins := []video.ByteRange{newPin(1, 100, rangeBytes), newPin(2, 0, rangeBytes), newPin(1, 2*rangeBytes, 3*rangeBytes)}
	require.Equal(t, pins, cache.PinRanges(append(pins, newPin(3, 0, 2*rangeBytes)), 4*rangeBytes))
	for _, pin := range pins {
		cache.offerRange(pin)
	}
	for fileID := range byte(20) {
		popular := newPin(10+fileID, 0, rangeBytes)
		for range 1 << min(fileID, 8) {
			cache.Record(popular.Key, 0, rangeBytes)
		}
		cache.offerRange(popular)
	}
	for keptCount := len(pins); keptCount >= 0; keptCount-- {
		cache.SetLimit(int64(keptCount) * rangeBytes)
		for index, pin := range pins {
			require.Equal(t, index < keptCount, cache.containsRange(pin), "kept_count=%d index=%d", keptCount, index)
		}
	}
	cache.SetLimit(pinTestBytes)
	require.Equal(t, []int64{0, pinTestBytes}, []int64{cache.TakeLowestLimit(), cache.TakeLowestLimit()})
}

func TestFullCacheAdmitsOnlyThePinnedPartOfAWindow(t *testing.T) {
	cache := NewMemory(pinTestBytes)
	for fileID := range byte(8) {
		popular := newPin(10+fileID, 0, pinTestBytes/8)
		for range 5 {
			cache.Record(popular.Key, 0, pinTestBytes/8)
		}
		cache.offerRange(popular)
	}
	cache.PinRanges([]video.ByteRange{newPin(1, 1500, 3100), newPin(1, 3000, 5000)}, pinTestBytes)
	window := newPin(1, 0, 10_000)
	cache.offerRange(window)
	require.Equal(t, []int{0, 3500}, []int{cache.CountCached(window.Key, 1499, 100), cache.CountCached(window.Key, 1500, 8000)})
}

func TestRandomPinsAndLimitsKeepTheAccounts(t *testing.T) {
	cache, random := NewMemory(pinTestBytes), rand.New(rand.NewPCG(1, 1))
	drawRange := func() video.ByteRange {
		start := random.Int64N(pinTestBytes / 4)
		return newPin(byte(random.IntN(8)), start, start+1+random.Int64N(pinTestBytes/16))
	}
	for step := range 2000 {
		switch cache.offerRange(drawRange()); step % 50 {
		case 0:
			var pins []video.ByteRange
			for range 40 {
				pins = append(pins, drawRange())
			}
			cache.PinRanges(pins, pinTestBytes)
		case 25:
			cache.SetLimit(random.Int64N(pinTestBytes))
		}
		require.LessOrEqual(t, cache.GetUsedBytes(), cache.limitBytes)
	}
	cache.SetLimit(0)
	require.Equal(t, []int{0, 0, 0}, []int{int(cache.usedBytes), len(cache.list), len(cache.granules)})
}

func TestOnlyFarMoreRequestedRangesCountAsHot(t *testing.T) {
	const rangeBytes = pinTestBytes / 8
	cache := NewMemory(pinTestBytes)
	requestRange := func(requested video.ByteRange, count int) {
		for range count {
			cache.Record(requested.Key, 0, rangeBytes)
		}
		cache.offerRange(requested)
	}
	pin := newPin(1, 0, rangeBytes)
	cache.PinRanges([]video.ByteRange{pin}, pinTestBytes)
	requestRange(newPin(2, 0, rangeBytes), 3)
	requestRange(newPin(3, 0, rangeBytes), 12)
	requestRange(newPin(4, 0, rangeBytes), 40)
	require.EqualValues(t, 2*rangeBytes, cache.SumHotBytes(), "beside a pin without requests")
	requestRange(pin, 6)
	require.EqualValues(t, rangeBytes, cache.SumHotBytes())
}
