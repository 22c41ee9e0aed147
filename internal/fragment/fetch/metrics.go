package fetch

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/internal/fragment/selection"
)

type metrics struct {
	objects, urgentObjects, unavailable  prometheus.Counter
	primaries, hedges, deniedHedges      prometheus.Counter
	replacements, cancellations, reports prometheus.Counter
	replicaObjects, avoidedReplicas      prometheus.Counter
	corruptCopies, missingCopies         prometheus.Counter
}

func newMetrics(reader *Reader) metrics {
	factory := promauto.With(reader.config.Metrics)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "vodstore_fetch_" + name + "_total", Help: help}
	}
	newCounter := func(name, help string) prometheus.Counter { return factory.NewCounter(describe(name, help)) }
	factory.NewCounterFunc(describe("heartbeats", "Heartbeats sent to storage nodes."), func() float64 { return float64(reader.client.Heartbeats.Load()) })
	factory.NewCounterFunc(describe("dials", "Connection attempts to storage nodes."), func() float64 { return float64(reader.client.Dials.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "vodstore_fetch_suspected_nodes", Help: "Storage nodes that are paused or unreachable."}, reader.countSuspectedNodes)
	return metrics{
		objects:         newCounter("objects", "Objects read and verified."),
		urgentObjects:   newCounter("urgent_objects", "Objects read with a deadline that was at most 1.5 s away."),
		replicaObjects:  newCounter("replica_objects", "Objects that a read replica delivered."),
		avoidedReplicas: newCounter("avoided_replicas", "Windows read from fragments although a read replica had reported."),
		unavailable:     newCounter("unavailable", "Reads that failed for lack of fragments."),
		primaries:       newCounter("primary_reads", "Fragment and manifest requests of the first selection."),
		hedges:          newCounter("hedges", "Additional requests for slow reads."),
		deniedHedges:    newCounter("denied_hedges", "Hedges that the budget did not allow."),
		replacements:    newCounter("replacement_reads", "Requests in place of a failed, corrupt or suspected copy."),
		reports:         newCounter("block_reports", "Requests for the cost of a read, which precede a window."),
		cancellations:   newCounter("cancellations", "Requests cancelled before their response."),
		corruptCopies:   newCounter("corrupt_copies", "Reports of a corrupt copy."),
		missingCopies:   newCounter("missing_copies", "Reports of a copy that its node does not have."),
	}
}

func (r *Reader) countSuspectedNodes() (count float64) {
	now := time.Now()
	for _, peer := range *r.peers.Load() {
		if peer == nil {
			continue
		}
		if state := peer.GetState(); state.GetHealth(now) != selection.Healthy {
			count++
		}
	}
	return count
}
