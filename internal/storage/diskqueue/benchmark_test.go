package diskqueue

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/sovira/vodstore/internal/model/cluster"
)

// BenchmarkInjectedRate reports a saturated queue's rate as a fraction of channels / mean.
func BenchmarkInjectedRate(b *testing.B) {
	for _, injection := range []cluster.Injection{
		{Channels: 1, ShiftMS: 0.2}, {Channels: 1, ShiftMS: 1.5}, {Channels: 1, ShiftMS: 5}, {Channels: 16, ShiftMS: 2, ExpMeanMS: 3},
	} {
		meanMS := injection.ShiftMS + injection.ExpMeanMS
		b.Run(fmt.Sprintf("channels=%d,mean=%gms", injection.Channels, meanMS), func(b *testing.B) {
			queue := newInjectedQueue(injection)
			var started atomic.Int64
			var clients sync.WaitGroup
			for range 128 {
				clients.Go(func() {
					for started.Add(1) <= int64(b.N) {
						assert.NoError(b, queue.Run(b.Context(), Operation{}, func(*Access) {}))
					}
				})
			}
			clients.Wait()
			b.ReportMetric(float64(b.N)*meanMS/1000/float64(injection.Channels)/b.Elapsed().Seconds(), "of-roofline")
		})
	}
}
