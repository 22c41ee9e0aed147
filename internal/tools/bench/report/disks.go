package report

import (
	"fmt"
	"io"

	"github.com/sovira/vodstore/internal/format/video"
)

// playedCounterNames are the gateway counters that the report divides by the played segments.
var playedCounterNames = []string{"storage_calls", "forwarded_requests", "catalog_lookups", "manifest_reads", "starts", "demand_entries"}

func (r *Report) evaluateDisks() {
	findings, run := &r.Cluster.Findings, &r.Windows[0]
	var operationRate, byteRate, utilization float64
	for _, server := range r.Cluster.Servers {
		operationRate, byteRate, utilization = operationRate+server.DiskOperationsPerSecond, byteRate+server.DiskBytesPerSecond, utilization+server.Utilization
		findings.MaxUtilization = max(findings.MaxUtilization, server.Utilization)
	}
	findings.MeanUtilization = divide(utilization, float64(len(r.Cluster.Servers)))
	playedRate := run.Summary.PlayingViewers / video.SegmentSeconds
	findings.OperationsPerPlayed, findings.DiskBytesPerPlayed = divide(operationRate, playedRate), divide(byteRate, playedRate)
	findings.DiskMSPerPlayed = divide(1000*findings.MeanUtilization*float64(r.DiskCount), playedRate)
	findings.DiskBytesPerDelivered = divide(byteRate*run.EndSeconds, float64(r.sumTimeline(0, run.EndSeconds).Bytes))
	findings.CountsPerPlayed = map[string]float64{}
	for _, name := range playedCounterNames {
		if count, isExported := r.Cluster.GatewayCounters["gateway_"+name]; isExported {
			findings.CountsPerPlayed[name] = divide(count, playedRate*run.EndSeconds)
		}
	}
}

func (r *Report) writeDisks(output io.Writer) {
	summary := &r.Windows[0].Summary
	fmt.Fprintf(output, "Viewers:    %.1f playing per disk, %.3f of the bandwidth limit; %.2f segments delivered per played one\n", summary.ViewersPerDisk, summary.Efficiency, summary.DeliveredPerPlayed)
	if r.Cluster == nil {
		return
	}
	findings := &r.Cluster.Findings
	fmt.Fprintf(output, "Disks:      %.2f operations, %.1f ms and %.0f bytes per played segment; %.2f bytes read per delivered byte\n",
		findings.OperationsPerPlayed, findings.DiskMSPerPlayed, findings.DiskBytesPerPlayed, findings.DiskBytesPerDelivered)
	fmt.Fprint(output, "Calls:      per played segment:")
	for _, name := range playedCounterNames {
		if count, isExported := findings.CountsPerPlayed[name]; isExported {
			fmt.Fprintf(output, " %s=%.3g", name, count)
		}
	}
	fmt.Fprintln(output)
}
