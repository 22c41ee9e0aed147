package api

import "time"

// Status is the leading controller's summary of the cluster.
type Status struct {
	Time       time.Time `json:"time"`
	Controller string    `json:"controller"`
	Policy     string    `json:"policy"`

	Health     Health           `json:"health"`
	Storage    StorageStatus    `json:"storage"`
	Playback   PlaybackStatus   `json:"playback"`
	Shedding   SheddingStatus   `json:"shedding"`
	Durability DurabilityStatus `json:"durability"`
	Repairs    Progress         `json:"repairs"`
	// Moves covers drains, rebalancing, the optimizer's moves and extra copies.
	Moves    Progress      `json:"moves"`
	Replicas ReplicaStatus `json:"replicas"`
	Garbage  GarbageStatus `json:"garbage"`
	// Rebuild is set from a loss of the catalog until it answers again.
	Rebuild *RebuildStatus `json:"rebuild,omitempty"`
	// Warnings names the conditions that need an operator, such as a drain that cannot finish.
	Warnings []string `json:"warnings,omitempty"`
}

// StorageStatus sums up the storage nodes.
type StorageStatus struct {
	NodeCount       int     `json:"node_count"`
	UpCount         int     `json:"up_count"`
	DrainingCount   int     `json:"draining_count"`
	UsedBytes       int64   `json:"used_bytes"`
	FreeBytes       int64   `json:"free_bytes"`
	MeanUtilization float64 `json:"mean_utilization"`
	MaxUtilization  float64 `json:"max_utilization"`

	MaintenanceCount int `json:"maintenance_count"`
	// UnavailableDisks counts the hung and failed disks of the nodes that are up. Warnings names them.
	UnavailableDisks int `json:"unavailable_disks"`
}

// PlaybackStatus sums up the last few seconds of all gateways.
type PlaybackStatus struct {
	Viewers           int     `json:"viewers"`
	StartsPerSecond   float64 `json:"starts_per_second"`
	RefusalsPerSecond float64 `json:"refusals_per_second"`
	SegmentsPerSecond float64 `json:"segments_per_second"`
	StartupP50Seconds float64 `json:"startup_p50_seconds"`
	StartupP99Seconds float64 `json:"startup_p99_seconds"`
	// StallRatio is the stalled fraction of the watch time, estimated from the segments that missed their deadlines.
	StallRatio float64 `json:"stall_ratio"`
	// AdmissionUsage is the admitted load over the load at which the disks' limit begins to refuse starts.
	AdmissionUsage float64 `json:"admission_usage"`
	// LimitingResource is the most frequent cause of refused starts and stalls, or empty without any.
	LimitingResource Resource `json:"limiting_resource,omitempty"`
	// LimitingNodes names the gateways or storage nodes that lack it, unless the whole fleet does.
	LimitingNodes []string `json:"limiting_nodes,omitempty"`
}

// DurabilityStatus counts video versions by their available home fragments.
type DurabilityStatus struct {
	DegradedVideos   int `json:"degraded_videos"`   // fewer than 12
	UnreadableVideos int `json:"unreadable_videos"` // fewer than 8
	// UnreadableVideoIDs names up to 100 of them, in ID order.
	UnreadableVideoIDs []string `json:"unreadable_video_ids,omitempty"`
	// ZoneExcessVideos counts the versions with more than 4 fragments in one zone, whose loss they would not survive.
	ZoneExcessVideos int `json:"zone_excess_videos"`
	// ByMissingFragments[n] counts the versions that lack n fragments, for n from 1 to 12.
	ByMissingFragments map[int]int `json:"by_missing_fragments,omitempty"`
	// UnauditedNodes counts the running storage nodes whose files are being compared with the catalog.
	UnauditedNodes int `json:"unaudited_nodes"`
	// Stale means that a node or a disk has left or returned since the versions were counted, or that
	// the leader does not know yet whether a node is up, or which files it has. It lasts until a scan of the catalog succeeds.
	Stale bool `json:"stale,omitempty"`
}

// GarbageStatus describes the deletion of retired copies.
type GarbageStatus struct {
	PendingCopies int   `json:"pending_copies"`
	DeletedCopies int64 `json:"deleted_copies"` // since the election
	// UnknownCopies counts the files of versions that the catalog does not know. They are kept.
	UnknownCopies int `json:"unknown_copies"`
	// DeletionSuspended is true from a restore until the inventories are reconciled.
	DeletionSuspended bool `json:"deletion_suspended"`
}

// RebuildStatus is the progress of recovering the catalog from the storage nodes.
type RebuildStatus struct {
	// Running is false while the rebuild waits for storage nodes.
	Running         bool    `json:"running"`
	AppliedFraction float64 `json:"applied_fraction"`
	// AwaitedNodes cannot be read, and have not been declared lost.
	AwaitedNodes []string `json:"awaited_nodes,omitempty"`
}

// Progress describes one kind of fragment copying. Completed and Failed count since the election.
type Progress struct {
	Pending        int     `json:"pending"`
	Running        int     `json:"running"`
	Completed      int64   `json:"completed"`
	Failed         int64   `json:"failed"`
	BytesPerSecond float64 `json:"bytes_per_second"`
	// RemainingSeconds is 0 when nothing is pending or no rate has been measured yet.
	RemainingSeconds float64 `json:"remaining_seconds"`
}
