package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/sovira/vodstore/api"
)

func TestDiskTimeIsDividedByCause(t *testing.T) {
	// In each of 40 s, 250 segments play, and players fetch 625 kB, of which caches serve 125.
	recorder := newSmoothRecorder(t, 0, 1)
	recorder.RecordBytes(time.Second, 25_000_000)
	recorder.RecordUnplayedBytes(time.Second, 5_000_000)
	result := recorder.Report()
	result.DiskCount, result.Cluster = 5, &Cluster{Samples: []Sample{{Seconds: -1, AdmissionUsage: 2}, {Seconds: 1, AdmissionUsage: 0.9}, {Seconds: 2, AdmissionUsage: 0.7}}}
	for _, utilization := range []float64{1, 0.6, 0.8, 0.9, 0.7} {
		result.Cluster.Servers = append(result.Cluster.Servers, Server{
			Estimated:   api.ServiceModel{BytesPerSecond: 200_000, HiccupProbability: 0.01, HiccupMS: 500},
			Utilization: utilization, DiskOperationsPerSecond: 10, DiskBytesPerSecond: 120_000, ServedCacheBytes: 1_000_000,
		})
	}
	result.Evaluate()

	findings := result.Cluster.Findings
	parts := findings.DiskTime
	require.InDeltaSlice(t, []float64{8, 2, 2, 3, 1, 4}, []float64{parts.PlayedMS, parts.UnplayedMS, parts.UndeliveredMS, parts.PositioningMS, parts.HiccupMS, parts.IdleMS}, 1e-6)
	require.InDeltaSlice(t, []float64{0.8, 1, 0.8, 0.9}, []float64{parts.MedianUtilization, parts.P90Utilization, findings.MeanAdmissionUsage, findings.MaxAdmissionUsage}, 1e-6)
}
