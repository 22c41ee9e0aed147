package controller

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/metadata/catalog"
	"github.com/sovira/vodstore/internal/metadata/registry"
)

const (
	metricPrefix         = "vodstore_controller_"
	catalogCheckInterval = 5 * time.Second
)

// metrics outlive a term. The gauges are read from the current leader at each scrape.
type metrics struct {
	copies, copiedBytes           *prometheus.CounterVec
	deletedCopies, scannedRecords prometheus.Counter
	planSeconds, scanSeconds      prometheus.Histogram
	catalogClosed                 prometheus.Gauge
	getLeader                     func() *leader
}

func newMetrics(registry prometheus.Registerer, getLeader func() *leader) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		copies: factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "copies_total", Help: "Attempts to create a copy."},
			[]string{"purpose", "result"}),
		copiedBytes: factory.NewCounterVec(prometheus.CounterOpts{Name: metricPrefix + "copied_bytes_total", Help: "Bytes of the committed copies."},
			[]string{"purpose"}),
		deletedCopies:  factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "deleted_copies_total", Help: "Retired copies that were deleted."}),
		scannedRecords: factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "scanned_records_total", Help: "Records that scans for repairs and audits have assessed."}),
		planSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "plan_seconds", Help: "Duration of one step of the planner.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8),
		}),
		scanSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "survey_seconds", Help: "Duration of one scan of the catalog.", Buckets: prometheus.ExponentialBuckets(0.01, 4, 8),
		}),
		catalogClosed: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "catalog_closed", Help: "1 while the catalog refuses starts and uploads, because it is empty or until the end of a rebuild.",
		}),
		getLeader: getLeader,
	}
	registry.MustRegister(m)
	return m
}

// updateCatalogMetric keeps the previous value while the catalog does not answer.
func (p *Process) updateCatalogMetric(ctx context.Context) {
	if err := p.catalog.CheckComplete(ctx); err == nil || errors.Is(err, registry.ErrRebuilding) || errors.Is(err, catalog.ErrShardLost) || errors.Is(err, registry.ErrTooFewNodes) {
		p.metrics.catalogClosed.Set(convertToGauge(err != nil))
	}
}

func (m *metrics) recordScan(recordCount int, duration time.Duration) {
	m.scannedRecords.Add(float64(recordCount))
	m.scanSeconds.Observe(duration.Seconds())
}

// RecordCopy is part of mover.Observer.
func (m *metrics) RecordCopy(purpose mover.Purpose, byteCount int64, err error) {
	if err != nil {
		m.copies.WithLabelValues(string(purpose), "failed").Inc()
		return
	}
	m.copies.WithLabelValues(string(purpose), "committed").Inc()
	m.copiedBytes.WithLabelValues(string(purpose)).Add(float64(byteCount))
}

// Describe sends nothing, because a standby exports fewer gauges than the leader.
func (m *metrics) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(output chan<- prometheus.Metric) {
	send := func(name, help string, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	l := m.getLeader()
	send("leader", "1 on the leading controller, while it can write to the catalog.", convertToGauge(l != nil && !l.catalog.IsDisconnected()), nil)
	if l == nil {
		return
	}
	status, statistics := l.getStatus(), l.planning.planner.GetStatistics()
	// A stale count of 0 is unknown. A higher one stays, so that its alert does.
	sendVideoCount := func(name, help string, count int, labels prometheus.Labels) {
		if count > 0 || !status.Durability.Stale {
			send(name, help, float64(count), labels)
		}
	}
	send("epoch", "Epoch of the current term.", float64(l.catalog.Fence.Epoch), nil)
	for state, count := range map[string]int{"up": status.Storage.UpCount, "down": status.Storage.NodeCount - status.Storage.UpCount} {
		send("storage_nodes", "Registered storage nodes.", float64(count), prometheus.Labels{"state": state})
	}
	send("draining_nodes", "Storage nodes that are being drained.", float64(status.Storage.DrainingCount), nil)
	send("maintenance_nodes", "Storage nodes in maintenance.", float64(status.Storage.MaintenanceCount), nil)
	send("unavailable_disks", "Hung and failed disks of the storage nodes that are up.", float64(status.Storage.UnavailableDisks), nil)
	sendVideoCount("zone_excess_videos", "Video versions with more than 4 fragments in one zone.", status.Durability.ZoneExcessVideos, nil)
	send("unaudited_nodes", "Storage nodes whose files are being compared with the catalog.", float64(status.Durability.UnauditedNodes), nil)
	for missingCount := 1; missingCount <= video.TotalFragments; missingCount++ {
		sendVideoCount("degraded_videos", "Video versions that lack fragments.", status.Durability.ByMissingFragments[missingCount],
			prometheus.Labels{"missing_fragments": strconv.Itoa(missingCount)})
	}
	sendVideoCount("unreadable_videos", "Video versions with fewer than 8 available fragments.", status.Durability.UnreadableVideos, nil)
	for kind, progress := range map[string]api.Progress{"repair": status.Repairs, "move": status.Moves, "replica": status.Replicas.Progress} {
		labels := prometheus.Labels{"kind": kind}
		send("pending_copies", "Copies that wait to be created.", float64(progress.Pending), labels)
		send("running_copies", "Copies that are being created.", float64(progress.Running), labels)
		send("remaining_seconds", "Estimated time until the pending copies are done.", progress.RemainingSeconds, labels)
	}
	send("replicas", "Read replicas.", float64(status.Replicas.Count), nil)
	send("replica_bytes", "Bytes of the read replicas.", float64(status.Replicas.Bytes), nil)
	send("replica_budget_bytes", "Bytes that read replicas may take.", float64(status.Replicas.BudgetBytes), nil)
	send("replica_flash_bytes", "Bytes of the read replicas that are assigned to flash.", float64(status.Replicas.FlashBytes), nil)
	send("replica_flash_deferred_bytes", "Assigned bytes that are not on flash because of its write limit or an error.", float64(status.Replicas.FlashDeferredBytes), nil)
	send("retired_copies", "Retired copies that wait to be deleted.", float64(status.Garbage.PendingCopies), nil)
	send("unknown_copies", "Files of versions that the catalog does not know.", float64(status.Garbage.UnknownCopies), nil)
	send("deletion_suspended", "1 from a restore until the inventories are reconciled.", convertToGauge(status.Garbage.DeletionSuspended), nil)
	if trash, isKnown := l.collector.GetTrashTotals(); isKnown {
		send("trash_versions", "Versions of deleted videos that can still be restored.", float64(trash.VersionCount), nil)
		send("trash_bytes", "Space that those versions hold.", float64(trash.StoredBytes), nil)
	}
	send("active_videos", "Video versions that the planner tracks.", float64(statistics.ActiveVideos), nil)
	send("extra_copies", "Extra copies of hot videos.", float64(statistics.ExtraCopies), nil)
	send("extra_copy_bytes", "Bytes of the extra copies.", float64(statistics.ExtraBytes), nil)
	send("admission_usage_ratio", "Admitted load over the load at which the disks' limit begins to refuse starts.", statistics.AdmissionUsage, nil)
	l.sendSheddingGauges(send)
}

func convertToGauge(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
