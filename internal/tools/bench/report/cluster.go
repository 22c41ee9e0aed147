package report

import "github.com/sovira/vodstore/api"

// Cluster holds what the cluster reported about itself during the measurement.
type Cluster struct {
	Findings          Findings `json:"findings"`
	SetupSeconds      float64  `json:"setup_seconds"`
	CacheBytes        int64    `json:"cache_bytes"`
	StorageCacheBytes int64    `json:"storage_cache_bytes"`
	// Replicas is nil unless the set-up has waited for read replicas.
	Replicas *Replicas `json:"replicas,omitempty"`
	// Samples has one row for each answered poll, warm-up included.
	Samples []Sample `json:"samples"`
	Servers []Server `json:"servers"`
	// GatewayCounters are the increases of the gateways' Prometheus counters.
	GatewayCounters map[string]float64 `json:"gateway_counters"`
	UploadedBytes   int64              `json:"uploaded_bytes"`
	Uploads         Histogram          `json:"background_upload_latency"`
	Downloads       Histogram          `json:"download_latency"`
	// PremiereMultiples is each premiere's steady demand over the read rate of its 12 home servers.
	PremiereMultiples map[string]float64 `json:"premiere_multiples,omitempty"`
	Events            []Event            `json:"events,omitempty"`
	// Problems are the faults and announcements that could not be applied, and unplanned exits.
	Problems  []string  `json:"problems,omitempty"`
	Processes []Process `json:"processes,omitempty"`
}

// Sample is the cluster's state at one time. The counts are cumulative.
type Sample struct {
	Seconds        float64 `json:"seconds"`
	FragmentReads  uint64  `json:"fragment_reads"`
	Moves          int64   `json:"moves"`
	Repairs        int64   `json:"repairs"`
	PendingCopies  int     `json:"pending_copies"`
	StoredBytes    int64   `json:"stored_bytes"`
	ReplicaBytes   int64   `json:"replica_bytes"`
	BackgroundRate float64 `json:"background_operations_per_second"`
	Utilization    float64 `json:"mean_utilization"`
	MaxQueueLength int     `json:"max_queue_length"`
	AdmissionUsage float64 `json:"admission_usage"`

	Shedding api.SheddingStatus `json:"shedding"`
}

// Server compares a storage node's injected service time with its own estimate.
type Server struct {
	Name                    string           `json:"name"`
	Injected                api.Injection    `json:"injected"`
	Estimated               api.ServiceModel `json:"estimated"`
	ReadsPerSecond          float64          `json:"reads_per_second"`
	DiskOperationsPerSecond float64          `json:"disk_operations_per_second"`
	DiskBytesPerSecond      float64          `json:"disk_read_bytes_per_second"`
	// ServedBytes, ServedFlashBytes and ServedCacheBytes are the increases of the node's counters.
	ServedBytes      uint64 `json:"served_bytes"`
	ServedFlashBytes uint64 `json:"served_flash_bytes"`
	ServedCacheBytes uint64 `json:"served_cache_bytes"`
	// Utilization is the mean of the busy fractions that the node reported.
	Utilization float64 `json:"utilization"`
}

// Event is an applied fault.
type Event struct {
	Seconds float64  `json:"seconds"`
	Action  string   `json:"action"`
	Nodes   []string `json:"nodes"`
}

// Process is the resource use of a local cluster's process, or of the load generator.
type Process struct {
	Name       string  `json:"name"`
	Role       string  `json:"role"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// ResidentMiB is sampled at equal intervals over the measurement; 0 means not running.
	ResidentMiB []int `json:"resident_mib"`
}
