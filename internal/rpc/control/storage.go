package control

import (
	"time"

	"github.com/sovira/vodstore/api"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// The procedures of a storage node, besides GetInventory. They fail with CodeUnavailable until the
// node is ready, and with CodeFailedPrecondition for a stale fence or another node's ID.
const (
	PollStorage  Procedure[StoragePoll, StorageStatus]      = "/vodstore.v1.Storage/Poll"
	PullCopy     Procedure[PullRequest, Empty]              = "/vodstore.v1.Storage/PullCopy"
	DeleteCopies Procedure[DeleteRequest, Empty]            = "/vodstore.v1.Storage/DeleteCopies"
	VerifyCopy   Procedure[VerifyRequest, VerifyCopyResult] = "/vodstore.v1.Storage/VerifyCopy"
)

// StoragePoll asks for a node's status and delivers its settings. The controller sends it every
// second; a gateway sends it with a zero Fence, which the node ignores.
type StoragePoll struct {
	Fence cluster.Fence
	Node  cluster.Node // applied if its Revision is newer than the node's own
	// ClusterTime is in Unix seconds, or 0 if it is unknown.
	ClusterTime int64
	// RegistryRevision is that of the last change of a registration or a premiere that the controller knows, or 0.
	RegistryRevision int64 `cbor:",omitempty"`
}

// StorageStatus is a storage node's own measurement of itself.
type StorageStatus struct {
	// InventoryID changes at each start and whenever a disk fails or returns, which calls for an audit.
	InventoryID uint64
	// Service is the time of a whole playback operation, and Model its parts. Both average Queues,
	// which has one entry for each disk. Reads from memory are left out of all three.
	Service model.Service
	Model   model.Disk
	Queues  []model.DiskLoad
	// ServiceTimeQuantiles are the measured positioning times in seconds at 0.5%, 1.5%, ... 99.5%.
	ServiceTimeQuantiles []float32
	// ForegroundRate and BackgroundRate are recent arrivals in operations per second.
	ForegroundRate, BackgroundRate float64
	// UploadRate is the part of BackgroundRate that is writes of uploads.
	UploadRate float64
	// MemoryReadRate is the playback reads per second that needed no operation.
	MemoryReadRate float64
	// CacheBytes is the capacity of the flash, and of the part of MemoryBytes that windows leave free.
	CacheBytes, MemoryBytes int64
	// UnusedRatio is the blocks that windows have recently read in vain, for each requested one.
	UnusedRatio float64
	// FlashBytes is the capacity of the usable flash. Of the latest CacheAssignment, the node has yet to
	// process FlashPendingBytes, and could not copy FlashDeferredBytes.
	FlashBytes, FlashPendingBytes, FlashDeferredBytes int64
	// AssignedMemoryBytes of that assignment are in memory, and MemoryPendingBytes are yet to be read into it.
	AssignedMemoryBytes, MemoryPendingBytes int64
	// PrefersWindows is set while the node's disks are slow to position, so that read replicas save disk time.
	PrefersWindows bool
	// DiskOperations and DiskReadBytes count what has held a disk since the process started.
	DiskOperations, DiskReadBytes uint64
	// ServedBytes, ServedFlashBytes and ServedCacheBytes are those of api.Node.
	ServedBytes, ServedFlashBytes, ServedCacheBytes uint64
	// BackgroundUtilization is the recent fraction of channel time spent on all but foreground operations.
	BackgroundUtilization float64
	// Utilization is the recent fraction of channel time spent on foreground operations.
	Utilization   float64
	QueueLength   int
	FragmentReads uint64
	CopyCount     int
	ReplicaCount  int   // the part of CopyCount; v0.8.0 reports 0
	StoredBytes   int64 // without read replicas
	FreeBytes     int64 // on writable disks; 0 when the node cannot accept copies
	Disks         []DiskStatus
	// Damaged lists copies that failed a checksum or a read, until they are deleted.
	Damaged []StoredCopy
}

// DiskStatus describes one data directory.
type DiskStatus struct {
	Path                  string
	TotalBytes, FreeBytes int64
	Error                 string // why the disk is not writable; empty if it is
	State                 api.DiskState
	UnavailableFor        time.Duration // since the disk hung or failed
	CopyCount             int
	StoredBytes           int64 // without ReplicaBytes
	// ReplicaBytes is the part of FreeBytes that read replicas hold until other copies need it.
	ReplicaBytes int64
}

// StoredCopy is one entry of a node's inventory.
type StoredCopy struct {
	Key     video.CopyKey
	VideoID string // set in StorageStatus.Damaged and by VerifyCopy; empty if the header is unreadable
}

// PullRequest makes the node create Target: from another copy of the same fragment if one is
// readable, and otherwise by decoding 8 other fragments. It returns once the copy is durable.
type PullRequest struct {
	Fence     cluster.Fence
	Placement video.Placement
	Sources   []cluster.Node // the nodes of Placement
	Target    video.Copy
	// PreferredDisk is the path of the disk that receives Target if it can.
	PreferredDisk string
	// Urgent copies compete with playback reads instead of using spare capacity.
	Urgent bool
	// BytesPerSecond, unless 0, limits the rate of the copy.
	BytesPerSecond float64 `cbor:",omitzero"`
	// Endangered copies get the spare capacity before other copies do.
	Endangered bool
	// IsRestoration ranks the copy of a repair or a drain between those and all others.
	IsRestoration bool `cbor:",omitzero"`
	// PatternMarkers are stored with the marker of the record, which may be the only one that a rebuild finds.
	PatternMarkers []video.Marker
	// UnrecordedSince, unless zero, means that the version is ambiguous. The copy gets that modification time, and no marker.
	UnrecordedSince time.Time `cbor:",omitzero"`
}

// DeleteRequest names retired copies. The node also cancels and refuses writes of these keys.
type DeleteRequest struct {
	Fence cluster.Fence
	Node  video.NodeID // if nonzero, any other node that has taken over the address refuses
	Keys  []video.CopyKey
}

// VerifyRequest makes the node check every checksum of one copy.
type VerifyRequest struct {
	Key video.CopyKey
	// PresenceOnly checks the header, the size and earlier findings, and reads no block.
	PresenceOnly bool
	// IndexOnly sets Missing, and Problem for known damage, from the node's index in memory.
	IndexOnly bool
}

// VerifyCopyResult describes a verified copy. Problem is empty if the copy is intact.
type VerifyCopyResult struct {
	StoredCopy
	Missing bool
	Problem string
}
