package report

import (
	"fmt"
	"io"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// DiskTime divides the disks' time, in milliseconds for each played segment. Transfers and hiccups follow from the
// nodes' counters and fitted models, and positioning is the rest of the busy time.
type DiskTime struct {
	// The transfer is that of played bytes, of bytes that players fetch and discard, and of bytes that no player requests.
	PlayedMS      float64 `json:"played_ms"`
	UnplayedMS    float64 `json:"unplayed_ms"`
	UndeliveredMS float64 `json:"undelivered_ms"`
	PositioningMS float64 `json:"positioning_ms"`
	HiccupMS      float64 `json:"hiccup_ms"`
	IdleMS        float64 `json:"idle_ms"`
	// MedianUtilization and P90Utilization are over the servers.
	MedianUtilization float64 `json:"median_utilization"`
	P90Utilization    float64 `json:"p90_utilization"`
}

// evaluateDiskTime requires the other findings of evaluateDisks.
func (r *Report) evaluateDiskTime() {
	findings, run := &r.Cluster.Findings, &r.Windows[0]
	var transferSeconds, hiccupSeconds, diskBytes, cachedBytes float64
	var utilizations []float64
	for _, server := range r.Cluster.Servers {
		transferSeconds += divide(server.DiskBytesPerSecond, server.Estimated.BytesPerSecond)
		hiccupSeconds += server.DiskOperationsPerSecond * server.Estimated.HiccupProbability * server.Estimated.HiccupMS / 1000
		diskBytes += server.DiskBytesPerSecond * run.EndSeconds
		cachedBytes += float64(server.ServedCacheBytes + server.ServedFlashBytes)
		utilizations = append(utilizations, server.Utilization)
	}
	if len(utilizations) == 0 {
		return
	}
	slices.Sort(utilizations)
	total, toMS := r.sumTimeline(0, run.EndSeconds), divide(1000, run.Summary.PlayingViewers/video.SegmentSeconds)
	deliveredShare := min(1, divide(max(0, float64(total.Bytes)*(1-findings.HitRatios.Gateway)-cachedBytes), diskBytes))
	transferMS, unplayedShare := toMS*transferSeconds, divide(total.UnplayedBytes, total.Bytes)
	findings.DiskTime = DiskTime{
		PlayedMS: transferMS * deliveredShare * (1 - unplayedShare), UnplayedMS: transferMS * deliveredShare * unplayedShare,
		UndeliveredMS: transferMS * (1 - deliveredShare), HiccupMS: toMS * hiccupSeconds,
		PositioningMS: findings.DiskMSPerPlayed - transferMS - toMS*hiccupSeconds, IdleMS: toMS*float64(r.DiskCount) - findings.DiskMSPerPlayed,
		MedianUtilization: utilizations[len(utilizations)/2], P90Utilization: utilizations[len(utilizations)*9/10],
	}
	var sampleCount float64
	for _, sample := range r.Cluster.Samples {
		if sample.Seconds >= 0 {
			sampleCount++
			findings.MeanAdmissionUsage += (sample.AdmissionUsage - findings.MeanAdmissionUsage) / sampleCount
			findings.MaxAdmissionUsage = max(findings.MaxAdmissionUsage, sample.AdmissionUsage)
		}
	}
}

func (f *Findings) writeDiskTime(output io.Writer) {
	parts := &f.DiskTime
	fmt.Fprintf(output, "Disk time:  ms per played segment: transfer %.1f played, %.1f unplayed, %.1f undelivered; positioning %.1f, hiccups %.1f, idle %.1f\n",
		parts.PlayedMS, parts.UnplayedMS, parts.UndeliveredMS, parts.PositioningMS, parts.HiccupMS, parts.IdleMS)
	fmt.Fprintf(output, "Busy:       median server %.2f, p90 %.2f, busiest %.2f; admission usage mean %.2f, max %.2f\n",
		parts.MedianUtilization, parts.P90Utilization, f.MaxUtilization, f.MeanAdmissionUsage, f.MaxAdmissionUsage)
}
