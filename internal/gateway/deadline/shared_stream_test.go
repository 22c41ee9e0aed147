package deadline

import (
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
