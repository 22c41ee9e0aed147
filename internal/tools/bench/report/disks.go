package report

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

// playedCounters maps each count that the report gives for a played segment to the gateway counters that it sums.
var playedCounters = map[string][]string{
	"storage_calls":    {"fetch_primary_reads", "fetch_hedges", "fetch_replacement_reads", "fetch_block_reports", "fetch_cancellations", "fetch_heartbeats"},
	"hedges":           {"fetch_hedges"},
	"avoided_replicas": {"fetch_avoided_replicas"},
	"gateway_calls":    {"gateway_forwarded_requests", "gateway_forwarding_heartbeats"},
	"catalog_lookups":  {"gateway_catalog_lookups"},
	"manifest_reads":   {"gateway_manifest_reads"},
	"starts":           {"gateway_starts"},
	"demand_entries":   {"gateway_demand_entries"},
}

// Replicas describes the read replicas at the end of a trial.
type Replicas struct {
	// Fraction is their bytes over those of the fragments. LibraryFraction weights each video by the
	// number of the library's videos that it stands for.
	Fraction        float64 `json:"fraction"`
	LibraryFraction float64 `json:"library_fraction"`
	// LibraryFlashBytes is the unscaled content of a mean server's flash, with the same weights. It is 0 on a remote cluster.
	LibraryFlashBytes float64 `json:"library_flash_bytes"`
}

// HitRatios says where playback's bytes came from.
type HitRatios struct {
	// Gateway is the share of the requested objects that gateways did not have to read.
	Gateway float64 `json:"gateway"`
	// Replica is a share of the objects that they did read.
	Replica float64 `json:"replica"`
	// Memory and Flash are shares of the bytes that storage nodes sent.
	Memory float64 `json:"memory"`
	Flash  float64 `json:"flash"`
}

func (c *Cluster) computeHitRatios() HitRatios {
	var servedBytes, cacheBytes, flashBytes float64
	for _, server := range c.Servers {
		servedBytes += float64(server.ServedBytes)
		cacheBytes += float64(server.ServedCacheBytes)
		flashBytes += float64(server.ServedFlashBytes)
	}
	counters := c.GatewayCounters
	hitCount := counters["gateway_cache_hits"] + counters["gateway_cache_coalesced"]
	return HitRatios{
		Gateway: divide(hitCount, hitCount+counters["gateway_cache_misses"]), Replica: divide(counters["fetch_replica_objects"], counters["fetch_objects"]),
		Memory: divide(cacheBytes, servedBytes), Flash: divide(flashBytes, servedBytes),
	}
}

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
	findings.CountsPerPlayed, findings.HitRatios = map[string]float64{}, r.Cluster.computeHitRatios()
	r.evaluateDiskTime()
	for name, counterNames := range playedCounters {
		for _, counterName := range counterNames {
			if count, isExported := r.Cluster.GatewayCounters[counterName]; isExported {
				findings.CountsPerPlayed[name] += divide(count, playedRate*run.EndSeconds)
			}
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
	findings.writeDiskTime(output)
	fmt.Fprint(output, "Calls:      per played segment:")
	for _, name := range slices.Sorted(maps.Keys(findings.CountsPerPlayed)) {
		fmt.Fprintf(output, " %s=%.3g", name, findings.CountsPerPlayed[name])
	}
	hits := findings.HitRatios
	fmt.Fprintf(output, "\nHits:       gateways %.1f%% of the objects, replicas %.1f%% of the others; node memory %.1f%% and flash %.1f%% of the bytes\n",
		100*hits.Gateway, 100*hits.Replica, 100*hits.Memory, 100*hits.Flash)
	if replicas := r.Cluster.Replicas; replicas != nil {
		fmt.Fprintf(output, "Replicas:   %.2f%% of the library's stored bytes, and %.2f%% of the sample's\n", 100*replicas.LibraryFraction, 100*replicas.Fraction)
		if replicas.LibraryFlashBytes > 0 {
			fmt.Fprintf(output, "Flash:      %.0f GB on each server of the library\n", replicas.LibraryFlashBytes/1e9)
		}
	}
}
