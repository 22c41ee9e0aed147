package api

// Resource is what limits playback when starts are refused or viewers stall.
type Resource string

// The resources.
const (
	// ResourceDisks is the disk time of the whole fleet, including what admission keeps free.
	ResourceDisks Resource = "disks"
	// ResourceDiskQueues means that the disks have the time, but too many reads are waiting now.
	ResourceDiskQueues Resource = "disk_queues"
	// ResourceServers is the disk time of the storage nodes that hold a video, beside others with spare time.
	ResourceServers Resource = "servers"
	// ResourcePausedViewers is the disk time that is reserved for viewers who may resume.
	ResourcePausedViewers Resource = "paused_viewers"
	// ResourceReplicas is the disk time that an overloaded cluster spends on missing read replicas.
	ResourceReplicas Resource = "replicas"
	// ResourceGatewayCPU is a gateway's processors or its memory for reads.
	ResourceGatewayCPU Resource = "gateway_cpu"
	// ResourceDescriptors is a gateway's limit on open files.
	ResourceDescriptors Resource = "descriptors"
	// ResourceMetadata is the catalog, from which a start reads its video's record.
	ResourceMetadata Resource = "metadata"
	// ResourceNetwork means that segments are late although neither disks nor processors are saturated.
	ResourceNetwork Resource = "network"
)

// Describe returns a clause that says what is short.
func (r Resource) Describe() string {
	switch r {
	case ResourceDisks:
		return "the disks are at their limit"
	case ResourceDiskQueues:
		return "the disks' queues are full"
	case ResourceServers:
		return "some storage nodes are at their limit"
	case ResourcePausedViewers:
		return "the spare disk time is reserved for viewers who have paused or left"
	case ResourceReplicas:
		return "the disks are overloaded, and are building read replicas that will admit more viewers"
	case ResourceGatewayCPU:
		return "a gateway lacks CPU time or memory"
	case ResourceDescriptors:
		return "a gateway is near its limit on open files"
	case ResourceMetadata:
		return "the catalog does not answer"
	case ResourceNetwork:
		return "segments are late although disks and gateways have spare time, so check the network"
	default:
		return string(r)
	}
}
