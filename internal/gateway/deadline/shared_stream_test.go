package deadline

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/internal/format/cmcd"
)

func TestReportedBufferDoesNotLiftTheRateLimit(t *testing.T) {
	const requestsPerSecond, seconds = 100, 60
	var stream Stream
	grantedCount := 0
	for index := range requestsPerSecond * seconds {
		request := Request{Start: time.Duration(index%400) * 4 * time.Second, Duration: 4 * time.Second, Report: cmcd.Data{HasDeadline: true, Deadline: 30 * time.Second}}
		if timing := stream.Advance(request, getTime(float64(index)/requestsPerSecond)); !timing.IsExcess && index >= requestsPerSecond*seconds/2 {
			grantedCount++
		}
	}
	require.Less(t, grantedCount, 5*seconds/2)
}

func TestRateReturnsSoonAfterExcessSeeks(t *testing.T) {
	var stream Stream
	for index := range 1000 {
		timing := advanceStream(&stream, float64(index)/10, float64(index*1000), cmcd.Data{})
		require.True(t, timing.IsExcess || index < 100, "seek %d", index)
	}
	require.False(t, advanceStream(&stream, 102.5, 0, cmcd.Data{}).IsExcess)
}

func TestFrequentSeeksOpenFewWindows(t *testing.T) {
	for intervalSeconds, expectedCount := range map[float64]int{0.5: 35, 4: 200} {
		var stream Stream
		windowCount := 0
		for index := range 200 {
			if !advanceStream(&stream, float64(index)*intervalSeconds, float64(index*1000), cmcd.Data{}).IsFrequentSeek {
				windowCount++
			}
		}
		require.InDelta(t, expectedCount, windowCount, 1)
		require.False(t, advanceStream(&stream, 199*intervalSeconds, 199*1000+4, cmcd.Data{Startup: true}).IsFrequentSeek, "the next segment opens a window")
	}
}

func TestRetryOfAStalledViewerIsNoSeek(t *testing.T) {
	var stream Stream
	stalled := cmcd.Data{HasDeadline: true}
	require.False(t, advanceStream(&stream, 0, 400, stalled).IsSeek, "the stream may be starting")
	require.False(t, advanceStream(&stream, 4, 404, stalled).IsSeek)
	require.False(t, advanceStream(&stream, 15, 404, stalled).IsSeek)
	require.True(t, advanceStream(&stream, 16, 800, stalled).IsSeek)
}

// A proxy completes the requests that its player has aborted.
func TestScrubbingBehindAProxyIsNoExcess(t *testing.T) {
	var stream Stream
	for index := range 30 {
		request := Request{Start: time.Duration(index) * 2 * time.Minute, Duration: 4 * time.Second, pendingCount: index}
		require.False(t, stream.Advance(request, getTime(float64(index)/20)).IsExcess, "seek %d", index)
	}
}

func TestParallelRequestsFillALongBuffer(t *testing.T) {
	const parallelCount = 8
	var stream Stream
	random := rand.New(rand.NewPCG(1, 1))
	for first := 0; first < 144; first += parallelCount {
		for _, offset := range random.Perm(parallelCount) {
			request := Request{Start: time.Duration(first+offset) * 4 * time.Second, Duration: 4 * time.Second, pendingCount: parallelCount - 1}
			require.False(t, stream.Advance(request, getTime(float64(first)/20)).IsExcess, "segment %d", first+offset)
		}
	}
}
