package maintenance_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/client"
)

// BenchmarkRepair kills one of 16 idle nodes that use their real disks. Run it with -benchtime 1x.
func BenchmarkRepair(b *testing.B) {
	for _, size := range []struct{ videoCount, segmentCount, segmentBytes int }{{40, 20, 2_500_000}, {1000, 4, 8192}} {
		b.Run(fmt.Sprintf("segment_bytes=%d", size.segmentBytes), func(b *testing.B) {
			f := startFixture(b, 16, "--repair-delay=0s")
			content := make([]byte, size.segmentCount*size.segmentBytes)
			_, _ = rand.Read(content)
			for index := range size.videoCount {
				_, err := f.client.Upload(b.Context(), fmt.Sprint(index), bytes.NewReader(content), int64(len(content)), client.UploadOptions{SegmentBytes: size.segmentBytes})
				require.NoError(b, err)
			}
			lostCount := len(f.listFiles("storage-0", ""))
			f.Kill("storage-0")
			var detectedAt time.Time
			require.EventuallyWithT(b, func(t *assert.CollectT) {
				status, err := f.client.GetStatus(b.Context())
				require.NoError(t, err)
				if status.Storage.UpCount == status.Storage.NodeCount {
					detectedAt = time.Now()
				}
				require.EqualValues(t, lostCount, status.Repairs.Completed)
			}, convergenceTimeout, 20*time.Millisecond)
			copyRate := float64(lostCount) / time.Since(detectedAt).Seconds()
			b.ReportMetric(copyRate, "copies/s")
			b.ReportMetric(copyRate*float64(len(content))/8/1e6, "rebuilt-MB/s")
		})
	}
}

// BenchmarkFailover measures the time from pausing the leader until a gateway reports another.
func BenchmarkFailover(b *testing.B) {
	f := startFixture(b, 12)
	for b.Loop() {
		status, err := f.client.GetStatus(b.Context())
		require.NoError(b, err)
		require.NoError(b, f.Signal(status.Controller, syscall.SIGSTOP))
		f.waitForStatus(func(t *assert.CollectT, next *api.Status) { require.NotEqual(t, status.Controller, next.Controller) })
		b.StopTimer()
		require.NoError(b, f.Signal(status.Controller, syscall.SIGCONT))
		time.Sleep(2 * time.Second) // until it has noticed its successor
		b.StartTimer()
	}
}
