package playback

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestLatenessIsCountedOnceWhileTheViewerWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := latenessMeter{seconds: prometheus.NewCounter(prometheus.CounterOpts{Name: "late"}), dueAt: map[*loadTiming]time.Time{}}
		var request loadTiming
		var report reportBuilder
		request.PlayedAt = time.Now().Add(3 * time.Second)
		meter.beginRequest(&request)
		for _, expected := range []float64{0, 1, 2} {
			time.Sleep(2 * time.Second)
			meter.countOpenRequests()
			require.InDelta(t, expected, report.takeIncrease(meter.seconds), 1e-9)
		}
		time.Sleep(time.Second)
		meter.endRequest(&request)
		time.Sleep(time.Second)
		meter.countOpenRequests()
		require.InDelta(t, 1, report.takeIncrease(meter.seconds), 1e-9)
	})
}
