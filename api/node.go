package api

import "time"

// NodeState is what a node is doing.
type NodeState string

// The node states. A draining, drained or retired node serves reads and refuses new copies.
const (
	NodeUp       NodeState = "up"
	NodeDown     NodeState = "down"
	NodeStarting NodeState = "starting"
	NodeDraining NodeState = "draining"
	NodeDrained  NodeState = "drained"
	// NodeRetired is a storage node that has returned after it was removed or declared lost. It keeps all its files until it is drained.
	NodeRetired NodeState = "retired"
)

// Node is one process of the cluster.
type Node struct {
	Name    string    `json:"name"`
	Role    string    `json:"role"` // metadata, storage, gateway or controller
	State   NodeState `json:"state"`
	Leader  bool      `json:"leader"`
	Address string    `json:"address,omitempty"`
	// Detail explains the state: why the node is down, or what its drain is waiting for.
	Detail string `json:"detail,omitempty"`
	// Down means that the node does not answer, also while its State is draining, drained or retired. Its
	// counters, service model and disks are then the last that the leading controller has received.
	Down bool `json:"down"`
	// DownSince is the node's last answer, or the leader's election if that is later.
	DownSince time.Time `json:"down_since,omitzero"`

	// The following fields apply to storage nodes only.
	Zone string `json:"zone,omitempty"`
	// MaintenanceUntil is set while the node is in maintenance.
	MaintenanceUntil time.Time `json:"maintenance_until,omitzero"`
	// FragmentReads counts the reads that reached the disk layer since the process started.
	FragmentReads uint64 `json:"fragment_reads"`
	// DiskOperations and DiskReadBytes count what has held a disk since then, for any purpose.
	DiskOperations uint64 `json:"disk_operations"`
	DiskReadBytes  uint64 `json:"disk_read_bytes"`
	// ServedBytes counts the blocks and manifests sent since then. ServedFlashBytes of them came from flash, and
	// ServedCacheBytes from the memory cache, which excludes read-ahead.
	ServedBytes      uint64  `json:"served_bytes"`
	ServedFlashBytes uint64  `json:"served_flash_bytes"`
	ServedCacheBytes uint64  `json:"served_cache_bytes"`
	ReadsPerSecond   float64 `json:"reads_per_second"`
	// BackgroundRate counts the operations of uploads, moves, repairs and scrubs.
	BackgroundRate float64      `json:"background_operations_per_second"`
	Utilization    float64      `json:"utilization"` // busy fraction of the channels, 0 to 1
	QueueLength    int          `json:"queue_length"`
	CopyCount      int64        `json:"copy_count"`
	ServiceModel   ServiceModel `json:"service_model"`
	// Quantiles are the measured service times to which ServiceModel is fitted.
	Quantiles []Quantile `json:"service_quantiles,omitempty"`
	Disks     []Disk     `json:"disks,omitempty"`
	Injection *Injection `json:"injection,omitempty"`
}

// MaintenanceRequest starts or extends the maintenance of a storage node or a zone.
type MaintenanceRequest struct {
	DurationSeconds float64 `json:"duration_seconds"`
}

// Maintenance says that the fragments of Nodes are not rebuilt before Until while they are down.
type Maintenance struct {
	Nodes []string  `json:"nodes"`
	Until time.Time `json:"until"`
}

// NodeList is every node of the cluster.
type NodeList struct {
	Nodes []Node `json:"nodes"`
}

// ServiceModel says that an operation holds one of Channels for ShiftMS + Exp(mean ExpMeanMS),
// plus HiccupMS with HiccupProbability, plus its bytes / BytesPerSecond.
type ServiceModel struct {
	Channels          int     `json:"channels"`
	ShiftMS           float64 `json:"shift_ms"`
	ExpMeanMS         float64 `json:"exp_mean_ms"`
	HiccupProbability float64 `json:"hiccup_probability"`
	HiccupMS          float64 `json:"hiccup_ms"`
	// BytesPerSecond is 0 if the time does not depend on the size.
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
}

// Quantile says that a service time is at most Milliseconds with Probability.
type Quantile struct {
	Probability  float64 `json:"probability"`
	Milliseconds float64 `json:"ms"`
}

// DiskState is the health of a data directory.
type DiskState string

// The disk states. A full or read-only disk serves its copies. Those of a hung disk are rebuilt after
// the repair delay, and those of a failed disk at once.
const (
	DiskHealthy  DiskState = "healthy"
	DiskFull     DiskState = "full"
	DiskReadOnly DiskState = "read-only"
	DiskHung     DiskState = "hung"
	DiskFailed   DiskState = "failed"
	// A draining disk moves its copies to its node's other disks, and is drained once it has none.
	DiskDraining DiskState = "draining"
	DiskDrained  DiskState = "drained"
)

// IsUnavailable reports whether the disk's copies cannot be read.
func (s DiskState) IsUnavailable() bool { return s == DiskHung || s == DiskFailed }

// Disk is one data directory of a storage node.
type Disk struct {
	Path      string    `json:"path"`
	State     DiskState `json:"state,omitempty"`
	UsedBytes int64     `json:"used_bytes"`
	FreeBytes int64     `json:"free_bytes"`
	Writable  bool      `json:"writable"`
	// Detail is the reason why the disk is not writable.
	Detail string `json:"detail,omitempty"`
}
