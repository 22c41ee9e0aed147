package api

// MaxViewCounts is the largest number of videos in one ViewCounts.
const MaxViewCounts = 100_000

// ViewCounts is popularity that another system has measured. It replaces the counts of its videos.
type ViewCounts struct {
	// PeriodSeconds is the time in which the views occurred.
	PeriodSeconds float64      `json:"period_seconds"`
	Views         []VideoViews `json:"views,omitempty"`
	// BitrateShares, unless empty, replaces the assumed choice of renditions until traffic shows it.
	BitrateShares []BitrateShare `json:"bitrate_shares,omitempty"`
}

// VideoViews is the number of starts of one video, which need not exist yet.
type VideoViews struct {
	ID    string  `json:"id"`
	Views float64 `json:"views"`
}

// BitrateShare is the relative watch time at one bitrate, in bit/s. It counts for each video's closest rendition.
type BitrateShare struct {
	Bitrate float64 `json:"bitrate"`
	Share   float64 `json:"share"`
}

// ReplicaStatus describes the read replicas.
type ReplicaStatus struct {
	Count       int64 `json:"count"`
	Bytes       int64 `json:"bytes"`
	BudgetBytes int64 `json:"budget_bytes"`
	// FlashBytes of the replicas are assigned to flash. Of those, FlashPendingBytes are being copied there,
	// and FlashDeferredBytes wait for the daily write limit or for another attempt.
	FlashBytes         int64 `json:"flash_bytes"`
	FlashPendingBytes  int64 `json:"flash_pending_bytes"`
	FlashDeferredBytes int64 `json:"flash_deferred_bytes"`
	// MemoryBytes of the replicas are assigned to the storage nodes' memory and resident. MemoryPendingBytes are being read into it.
	MemoryBytes        int64 `json:"memory_bytes"`
	MemoryPendingBytes int64 `json:"memory_pending_bytes"`
	// Progress counts replicas, except that Pending counts the videos that wait for a change.
	Progress Progress `json:"progress"`
	// Converged means that the replicas, the memory and the flash match the ranking except for FlashDeferredBytes, and that loaded view counts are saved.
	Converged bool `json:"converged"`
	// Detail says why no replicas are being created, if that is so.
	Detail string `json:"detail,omitempty"`
}
