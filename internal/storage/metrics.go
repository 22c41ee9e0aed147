package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/sovira/vodstore/internal/storage/diskqueue"
)

const metricPrefix = "vodstore_storage_"

type metrics struct {
	readBytes, writtenBytes, scrubbedBytes         prometheus.Counter
	flashReadBytes, flashWrittenBytes, flashErrors prometheus.Counter
	failedReads, writes                            *prometheus.CounterVec
	scrubCompletedAt                               prometheus.Gauge
}

func (m *metrics) countWrite(source string, committed bool) {
	result := "failed"
	if committed {
		result = "committed"
	}
	m.writes.WithLabelValues(source, result).Inc()
}

func readCounter(counter prometheus.Counter) uint64 {
	var metric dto.Metric
	_ = counter.Write(&metric) // It cannot fail for a counter.
	return uint64(metric.GetCounter().GetValue())
}

func (s *server) registerMetrics() {
	factory := promauto.With(s.Metrics)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name, Help: help}
	}
	s.metrics = metrics{
		readBytes:         factory.NewCounter(counter("read_bytes_total", "Bytes of blocks and manifests read for peers.")),
		writtenBytes:      factory.NewCounter(counter("written_bytes_total", "Bytes of blocks written.")),
		scrubbedBytes:     factory.NewCounter(counter("scrubbed_bytes_total", "Bytes that the scrub has read.")),
		flashReadBytes:    factory.NewCounter(counter("flash_read_bytes_total", "Bytes served from flash.")),
		flashWrittenBytes: factory.NewCounter(counter("flash_written_bytes_total", "Bytes of ranges written to flash.")),
		flashErrors:       factory.NewCounter(counter("flash_errors_total", "Failed reads from flash, and failures of a flash directory.")),
		failedReads:       factory.NewCounterVec(counter("failed_reads_total", "Reads answered without data."), []string{"status"}),
		writes:            factory.NewCounterVec(counter("writes_total", "Writes of copies."), []string{"source", "result"}),
		scrubCompletedAt:  factory.NewGauge(prometheus.GaugeOpts(counter("scrub_completed_timestamp_seconds", "End of the latest full scrub pass."))),
	}
	s.Metrics.MustRegister(prometheus.CollectorFunc(s.collectState))
}

// collectState reports what the store and the queue measure themselves.
func (s *server) collectState(output chan<- prometheus.Metric) {
	if !s.Ready.Load() {
		return
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	var labels prometheus.Labels
	report := func(valueType prometheus.ValueType, name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, value)
	}
	store, queue := s.store.GetStatus(), s.queue.GetStatistics()
	report(counter, "fragment_reads_total", "Fragment reads by peers that reached the disk layer.", float64(s.fragmentReads.Load()))
	windows := s.windows.GetStatistics()
	report(gauge, "window_bytes", "Bytes that were read ahead and not yet requested.", float64(windows.HeldBytes))
	report(counter, "truncated_windows_total", "Windows that were shortened for lack of memory.", float64(windows.TruncatedCount))
	report(gauge, "copies", "Fragment files.", float64(store.CopyCount))
	report(gauge, "damaged_copies", "Fragment files that failed a checksum or a read.", float64(store.DamagedCount))
	report(gauge, "stored_bytes", "Size of all fragment files, without read replicas.", float64(store.StoredBytes))
	report(gauge, "replica_bytes", "Size of the read replicas on writable disks.", float64(store.ReplicaBytes))
	report(counter, "evicted_replicas_total", "Read replicas that were deleted to make room for other copies.", float64(store.EvictedReplicaCount))
	report(gauge, "open_files", "Fragment files that are cached open.", float64(store.OpenFileCount))
	flashBytes, _ := s.sumFlashBytes()
	report(gauge, "flash_cache_bytes", "Size of the ranges on flash.", float64(flashBytes))
	report(gauge, "memory_cache_bytes", "Size of the ranges cached in memory.", float64(s.windows.Cache.GetUsedBytes()))
	report(gauge, "assigned_memory_bytes", "The part of them that the controller has assigned.", float64(s.memoryTier.getAssignment().residentBytes.Load()))
	report(counter, "memory_cache_read_bytes_total", "Bytes served from the ranges in memory.", float64(windows.CacheReadBytes))
	report(gauge, "channels", "Disk operations that can run at once.", float64(queue.Model.Positioning.Channels))
	report(gauge, "service_time_seconds", "Measured mean time for which an operation occupies a channel.", queue.Model.ComputeService().Mean())
	report(counter, "disk_read_bytes_total", "Bytes that disk operations have read, for any purpose.", float64(queue.ReadBytes))
	report(gauge, "utilization", "Fraction of channel time spent on foreground operations.", queue.Utilization)
	report(gauge, "longest_operation_seconds", "Age of the oldest running disk operation.", queue.LongestRunning.Seconds())
	for class, waiting := range queue.Waiting {
		labels = prometheus.Labels{"class": diskqueue.Class(class).String()}
		report(gauge, "waiting_operations", "Disk operations in the queue.", float64(waiting))
		report(counter, "operations_total", "Completed disk operations.", float64(queue.Operations[class]))
		report(counter, "channel_seconds_total", "Channel time of completed disk operations.", queue.BusyTime[class].Seconds())
	}
	acceptsCopies := s.checkAcceptsCopies(0) == nil
	for _, disk := range store.Disks {
		labels = prometheus.Labels{"directory": disk.Path}
		writable, available, freeBytes := 0.0, 1.0, 0.0
		if disk.State.IsUnavailable() {
			available = 0
		}
		if disk.Error == nil {
			writable = 1
		}
		if disk.Error == nil && acceptsCopies {
			freeBytes = float64(disk.FreeBytes)
		}
		report(gauge, "disk_available", "1 unless the disk is hung or has failed.", available)
		report(gauge, "disk_writable", "1 if the disk accepts new copies.", writable)
		report(gauge, "disk_free_bytes", "Space above the reserve that is unused or holds read replicas; 0 unless the disk and its node accept copies.", freeBytes)
		report(gauge, "disk_arena_bytes", "Space on the outer cylinders that is reserved for read replicas.", float64(disk.ArenaBytes))
		report(gauge, "disk_total_bytes", "Size of the file system.", float64(disk.TotalBytes))
	}
}
