package report

import (
	"fmt"
	"io"
)

// writeShedding writes nothing for a cluster that could shed no load and has not tried to.
func (r *Report) writeShedding(output io.Writer) {
	if r.Cluster == nil {
		return
	}
	var sampleCount, deferredCount, limitedCount, adaptiveShare, reserve float64
	for _, sample := range r.Cluster.Samples {
		if status := &sample.Shedding; sample.Seconds >= 0 {
			sampleCount, adaptiveShare, reserve = sampleCount+1, adaptiveShare+status.AdaptiveShare, reserve+status.Reserve
			if status.DefersFilling {
				deferredCount++
			}
			if status.MaxBitrate > 0 {
				limitedCount++
			}
		}
	}
	if deferredCount+adaptiveShare > 0 {
		fmt.Fprintf(output, "Shedding:   buffers deferred for %.0f%% and bitrate limited for %.0f%% of the time; on average %.0f%% of the players proven adaptive, reserve %.2f\n",
			100*deferredCount/sampleCount, 100*limitedCount/sampleCount, 100*adaptiveShare/sampleCount, reserve/sampleCount)
	}
}
