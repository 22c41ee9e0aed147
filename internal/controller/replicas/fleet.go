package replicas

import (
	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// minSeekSeconds separates the positioning time of a disk, without its hiccups, from that of flash.
	minSeekSeconds = 0.0007
	// Idle disks allow tasksPerIdleDisk concurrent tasks each. From busyUtilization up, disksPerBusyTask disks share one.
	tasksPerIdleDisk, disksPerBusyTask, busyUtilization = 2, 128, 0.85
	// While the space is being filled, disksPerViewedTask disks share a task for a video with views, however busy they are.
	disksPerViewedTask = 8
	// A move has one operation in progress, and waits for the catalog in between.
	movesPerDisk, maxConcurrentMoves = 2, 4096
	maxConcurrentTasks               = 512
)

// fleetSummary describes the storage nodes. The counts and the means are of those that are up.
type fleetSummary struct {
	nodeCount, diskCount int
	lostNodeCount        int
	// spaceBytes and replicaBytes are the results of sumSpaceBytes.
	spaceBytes, replicaBytes float64
	hasNodeWithoutEviction   bool
	// cacheBytes sums getCacheBytes over the cachingNodeCount nodes where it is positive.
	flashBytes, cacheBytes int64
	cachingNodeCount       int
	// diskBytesPerSecond is the saved typical disk's, which seldom changes, or 0.
	diskBytesPerSecond float64
	utilization        float64
	// hasRoom means that some node accepts replicas.
	hasRoom bool
	// disk averages the nodes that ask for windows, and prefersWindows means that most nodes do.
	disk           model.Disk
	prefersWindows bool
}

func countDisks(server *health.Server) int { return max(len(server.Status.Queues), 1) }

// getCacheBytes returns the size of the node's assignment to memory and flash.
func (f *fleetSummary) getCacheBytes(server *health.Server) int64 {
	return replica.ComputeCacheBytes(server.Status.FlashBytes, server.Status.MemoryBytes, float64(countDisks(server))*f.diskBytesPerSecond)
}

func summarizeFleet(view *health.View, savedDisk model.Disk) (fleet fleetSummary) {
	if savedDisk.SecondsPerByte > 0 {
		fleet.diskBytesPerSecond = 1 / savedDisk.SecondsPerByte
	}
	var slowDisks []model.Disk
	fleet.spaceBytes, fleet.replicaBytes = sumSpaceBytes(view)
	for _, server := range view.Registered {
		if cacheBytes := fleet.getCacheBytes(server); cacheBytes > 0 && server.Level != health.Lost {
			fleet.flashBytes, fleet.cacheBytes, fleet.cachingNodeCount = fleet.flashBytes+server.Status.FlashBytes, fleet.cacheBytes+cacheBytes, fleet.cachingNodeCount+1
		}
		fleet.hasNodeWithoutEviction = fleet.hasNodeWithoutEviction || server.FormatLevel < evictionFormatLevel
		if server.Level == health.Lost || server.IsLeaving() {
			fleet.lostNodeCount++
		}
		if !server.IsUp() {
			continue
		}
		fleet.nodeCount, fleet.diskCount = fleet.nodeCount+1, fleet.diskCount+countDisks(server)
		fleet.hasRoom = fleet.hasRoom || acceptsReplica(server, 0)
		fleet.utilization += server.Status.Utilization / float64(view.UpCount)
		if server.Status.PrefersWindows {
			slowDisks = append(slowDisks, server.Status.Model)
		}
	}
	fleet.disk, fleet.prefersWindows = model.AverageDisks(slowDisks), 2*len(slowDisks) > fleet.nodeCount
	return fleet
}

func (f *fleetSummary) isSeeking() bool {
	return f.prefersWindows && f.disk.Positioning.Shift+f.disk.Positioning.ExpMean >= minSeekSeconds
}

// getIdleFraction falls from 1 on idle disks to 0 at busyUtilization. Repairs take all idle time.
func (f *fleetSummary) getIdleFraction(isRepairing bool) float64 {
	if isRepairing {
		return 0
	}
	return max(0, 1-f.utilization/busyUtilization)
}

// getTaskLimit is never 0, because a fleet that is saturated for lack of replicas needs them most.
func (f *fleetSummary) getTaskLimit(idleFraction float64) float64 {
	return min((1.0/disksPerBusyTask+tasksPerIdleDisk*idleFraction*idleFraction*idleFraction)*float64(max(f.diskCount, 1)), maxConcurrentTasks)
}

func (f *fleetSummary) getViewedTaskLimit() int {
	return min(max(f.diskCount/disksPerViewedTask, 1), maxConcurrentTasks)
}

func (f *fleetSummary) getMoveLimit() int { return min(movesPerDisk*f.diskCount, maxConcurrentMoves) }

// isReadable reports whether the homes can supply a replica. If not, existing ones may hold the only instance of an object.
func isReadable(placement *video.Placement, view *health.View) bool {
	availableCount := 0
	for _, home := range placement.Homes {
		if view.GetCopyLevel(placement.Version, home) >= health.Unknown {
			availableCount++
		}
	}
	return availableCount >= video.DataFragments
}
