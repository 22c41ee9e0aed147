package replicas

import (
	"cmp"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// minSeekSeconds separates the positioning time of a disk, without its hiccups, from that of flash.
	minSeekSeconds = 0.0007
	// A node is idle below minLoadedUtilization. Its model then rests on few operations, which a cache may have served.
	// It is ignored if it positions maxIdleSpeedup times as fast as the saved disk.
	minLoadedUtilization, maxIdleSpeedup = 0.05, 3
	// Idle disks allow tasksPerIdleDisk concurrent tasks each. From busyUtilization up, disksPerBusyTask disks share one.
	tasksPerIdleDisk, disksPerBusyTask, busyUtilization = 2, 128, 0.85
	// While the space is being filled, each disk has one task for every spareTimePerTask of its time below fullUtilization.
	// With fewer, disks idle while each copy waits for its busiest disk. With more, the best files finish later.
	fullUtilization, spareTimePerTask = 0.97, 0.07
	minFillingTasks, maxFillingTasks  = 0.125, 3
	maxConcurrentTasks                = 4096
)

// fleetSummary describes the storage nodes. The counts and the means are of those that are up.
type fleetSummary struct {
	nodeCount, diskCount int
	// stayingNodeCount includes those that are down, so that an outage or a restart changes no ranking.
	stayingNodeCount int
	// hasSpaceReports means that at least half of those have reported their disks.
	hasSpaceReports bool
	lostNodeCount   int
	// spaceBytes and replicaBytes are the results of sumSpaceBytes.
	spaceBytes, replicaBytes float64
	hasNodeWithoutEviction   bool
	// cacheBytes sums getCacheBytes over the cachingNodeCount nodes where it is positive.
	flashBytes, cacheBytes int64
	cachingNodeCount       int
	// savedDisk is the typical disk of the ranking, which seldom changes, or the zero value.
	savedDisk model.Disk
	// loadedSecondsPerByte is that of disk while playback measures it precisely, and otherwise 0.
	loadedSecondsPerByte float64
	utilization          float64
	// hasRoom means that some node accepts replicas.
	hasRoom bool
	// disk averages the credible models of the nodes that ask for windows, and prefersWindows means that most nodes do.
	disk           model.Disk
	prefersWindows bool
	// transferFraction is that of the last ranking's mix, or 0.
	transferFraction float64
}

func countDisks(server *health.Server) int { return max(len(server.Status.Queues), 1) }

// getCacheBytes returns the size of the node's assignment to memory and flash.
func (f *fleetSummary) getCacheBytes(server *health.Server) int64 {
	var bytesPerSecond float64
	if secondsPerByte := f.savedDisk.SecondsPerByte; secondsPerByte > 0 {
		bytesPerSecond = float64(countDisks(server)) / cmp.Or(f.loadedSecondsPerByte, secondsPerByte)
	}
	return replica.ComputeCacheBytes(server.Status.FlashBytes, server.Status.MemoryBytes, bytesPerSecond)
}

func isIdle(server *health.Server) bool { return server.Status.Utilization < minLoadedUtilization }

// getUsualPositioning leaves out the hiccups.
func getUsualPositioning(disk model.Disk) float64 {
	return disk.Positioning.Shift + disk.Positioning.ExpMean
}

func (f *fleetSummary) hasCredibleModel(server *health.Server) bool {
	return !isIdle(server) || maxIdleSpeedup*getUsualPositioning(server.Status.Model) >= getUsualPositioning(f.savedDisk)
}

func summarizeFleet(view *health.View, savedDisk model.Disk) (fleet fleetSummary) {
	fleet.savedDisk = savedDisk
	slowNodeCount, reportCount := 0, 0
	var slowDisks []model.Disk
	fleet.spaceBytes, fleet.replicaBytes = sumSpaceBytes(view)
	for _, server := range view.Registered {
		fleet.hasNodeWithoutEviction = fleet.hasNodeWithoutEviction || server.FormatLevel < evictionFormatLevel
		if server.Level == health.Lost || server.IsLeaving() {
			fleet.lostNodeCount++
		} else if fleet.stayingNodeCount++; len(server.Status.Disks) > 0 {
			reportCount++
		}
		if !server.IsUp() {
			continue
		}
		fleet.nodeCount, fleet.diskCount = fleet.nodeCount+1, fleet.diskCount+countDisks(server)
		fleet.hasRoom = fleet.hasRoom || acceptsReplica(server, 0)
		fleet.utilization += server.Status.Utilization / float64(view.UpCount)
		if server.Status.PrefersWindows {
			if slowNodeCount++; fleet.hasCredibleModel(server) {
				slowDisks = append(slowDisks, server.Status.Model)
			}
		}
	}
	fleet.disk, fleet.prefersWindows = model.AverageDisks(slowDisks), 2*slowNodeCount > fleet.nodeCount
	fleet.hasSpaceReports = 2*reportCount >= fleet.stayingNodeCount
	if fleet.utilization >= minLoadedUtilization {
		fleet.loadedSecondsPerByte = fleet.disk.SecondsPerByte
	}
	for _, server := range view.Registered {
		if cacheBytes := fleet.getCacheBytes(server); cacheBytes > 0 && server.Level != health.Lost {
			fleet.flashBytes, fleet.cacheBytes, fleet.cachingNodeCount = fleet.flashBytes+server.Status.FlashBytes, fleet.cacheBytes+cacheBytes, fleet.cachingNodeCount+1
		}
	}
	return fleet
}

// estimateStayingDisks takes the nodes that are down to have as many disks as the others.
func (f *fleetSummary) estimateStayingDisks() float64 {
	return float64(max(f.stayingNodeCount, 1)) * float64(max(f.diskCount, 1)) / float64(max(f.nodeCount, 1))
}

func (f *fleetSummary) isSeeking() bool {
	return f.prefersWindows && getUsualPositioning(f.disk) >= minSeekSeconds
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

// getFillingTaskLimit allows the tasks that use all the time that playback leaves.
func (f *fleetSummary) getFillingTaskLimit() float64 {
	tasksPerDisk := min(max((fullUtilization-f.utilization)/spareTimePerTask, minFillingTasks), maxFillingTasks)
	return max(1, min(tasksPerDisk*float64(f.diskCount), 2*maxPullsPerNode*float64(f.nodeCount), maxConcurrentTasks))
}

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
