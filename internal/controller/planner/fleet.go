package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// placementServiceFloor is the service time below which differences between servers are noise
	// from page caches and scheduling, and must not decide where data is stored.
	placementServiceFloor = 0.001
	// utilizationTimeConstantSeconds is the time constant, in seconds, of the utilization that placement uses.
	utilizationTimeConstantSeconds = 10
	// Those of the backlogs that admission uses.
	backlogTimeConstantSeconds, lastingBacklogTimeConstantSeconds = 2, 15
	// A server below drainedUtilization hides no overload, so its past backlog is soon forgotten.
	drainedUtilization = 0.75
	// idleUtilization is added to utilizations that are compared, so that nearly idle servers are equal.
	idleUtilization = 0.2
)

// fleet holds the storage nodes. All slices are indexed by video.NodeID.
type fleet struct {
	nodes      []Server
	servers    []optimizer.Server
	capacities []float64
	// utilizations is a moving average of the balanced utilization.
	utilizations []float64
	// backlogs and lastingBacklogs are averages of the seconds of waiting foreground work.
	backlogs, lastingBacklogs []float64
	totalCapacity             float64
	upCount, diskCount        int
	storedBytes               int64
	// typical is the service model of the median server.
	typical model.Service
	unit    readUnit
	// operationBytes is the size of the operation that unit refers to.
	operationBytes float64
	// unusedRatio is the mean of the servers' UnusedRatio, weighted by capacity.
	unusedRatio float64
}

func (f *fleet) update(servers []Server, elapsed float64) {
	if f.nodes == nil {
		elapsed = math.Inf(1) // The averages start at the first values.
	}
	count := max(len(f.nodes), 1)
	var measured []model.Service
	for _, server := range servers {
		count = max(count, int(server.Node.ID)+1)
		if server.Up && server.Status.Service.IsMeasured() {
			measured = append(measured, server.Status.Service)
		}
	}
	*f = fleet{
		nodes: make([]Server, count), servers: make([]optimizer.Server, count), capacities: make([]float64, count),
		utilizations:    append(f.utilizations, make([]float64, count-len(f.utilizations))...),
		backlogs:        append(f.backlogs, make([]float64, count-len(f.backlogs))...),
		lastingBacklogs: append(f.lastingBacklogs, make([]float64, count-len(f.lastingBacklogs))...),
		typical:         model.Service{Channels: 1, ExpMean: placementServiceFloor / 10},
	}
	if len(measured) > 0 {
		slices.SortFunc(measured, func(a, b model.Service) int { return cmp.Compare(a.Mean(), b.Mean()) })
		f.typical = measured[len(measured)/2]
	}
	operationBytes := computeMeanOperationBytes(servers)
	for _, server := range servers {
		service := server.Status.Service
		if !service.IsMeasured() {
			service = f.typical
			service.Channels = max(server.Status.Service.Channels, 1)
		}
		id := server.Node.ID
		f.nodes[id], f.servers[id] = server, optimizer.Server{Service: service, Up: server.Up}
		f.capacities[id] = f.servers[id].GetCapacity()
		// The capacities of all servers count operations of one size. Otherwise one that has had small ones would seem fast.
		if disk := &server.Status.Model; disk.SecondsPerByte > 0 && disk.MeanBytes > 0 {
			f.capacities[id] *= disk.ComputeTime(1, disk.MeanBytes) / disk.ComputeTime(1, operationBytes)
		}
		f.totalCapacity += f.capacities[id]
		f.unusedRatio += f.capacities[id] / max(f.totalCapacity, 1e-9) * (server.Status.UnusedRatio - f.unusedRatio)
		f.storedBytes += server.Status.StoredBytes
		if server.Up {
			f.upCount++
			f.diskCount += max(server.Status.DiskCount, 1)
			f.backlogs[id] += computeGain(elapsed, backlogTimeConstantSeconds) * (server.Status.BacklogSeconds - f.backlogs[id])
			timeConstant := float64(lastingBacklogTimeConstantSeconds)
			if server.Status.Utilization < drainedUtilization && f.backlogs[id] < f.lastingBacklogs[id] {
				timeConstant = backlogTimeConstantSeconds
			}
			f.lastingBacklogs[id] += computeGain(elapsed, timeConstant) * (f.backlogs[id] - f.lastingBacklogs[id])
		} else {
			f.backlogs[id] = 0
		}
	}
	f.unit, f.operationBytes = f.computeReadUnit(operationBytes), operationBytes
}

// computeMeanOperationBytes returns the size of the mean recent operation of the servers that are up.
func computeMeanOperationBytes(servers []Server) (meanBytes float64) {
	var totalRate float64
	for index := range servers {
		if status := &servers[index].Status; servers[index].Up && status.Service.IsMeasured() && status.Model.MeanBytes > 0 {
			totalRate += status.Service.Rate()
			meanBytes += status.Service.Rate() / totalRate * (status.Model.MeanBytes - meanBytes)
		}
	}
	return meanBytes
}

// computeReadUnit divides the time of the fleet's mean operation into positioning and transfer.
func (f *fleet) computeReadUnit(operationBytes float64) readUnit {
	var transferFraction float64
	for node, capacity := range f.capacities {
		weight, disk := capacity/max(f.totalCapacity, 1e-9), &f.nodes[node].Status.Model
		transferFraction += weight * disk.ComputeTime(0, operationBytes) / max(disk.ComputeTime(1, operationBytes), 1e-9)
	}
	return readUnit{perOperation: (1 - transferFraction) / video.DataFragments, perByte: transferFraction / max(operationBytes, 1) / video.DataFragments}
}

// sumCacheCapacities returns the bytes that hold only cache, and those that windows use too.
func (f *fleet) sumCacheCapacities() (cacheOnlyBytes, memoryBytes float64) {
	for node := range f.nodes {
		if server := &f.nodes[node]; server.Up && server.Status.MemoryBytes+server.Status.CacheBytes > 0 { // Otherwise it bypasses its flash.
			cacheOnlyBytes, memoryBytes = cacheOnlyBytes+float64(server.Status.FlashBytes), memoryBytes+float64(server.Status.MemoryBytes)
		}
	}
	return cacheOnlyBytes, memoryBytes
}

// containsPlacement reports whether all nodes of a placement are valid indexes.
func (f *fleet) containsPlacement(placement *video.Placement) bool {
	isUnknown := func(held video.Copy) bool { return int(held.Node) >= len(f.nodes) }
	return !slices.ContainsFunc(placement.Homes[:], isUnknown) && !slices.ContainsFunc(placement.Extras, isUnknown)
}

func (f *fleet) countDownHomes(placement *video.Placement) (count int) {
	for _, home := range placement.Homes {
		if !f.servers[home.Node].Up {
			count++
		}
	}
	return count
}

func (f *fleet) getMeanDiskCapacity() float64 { return f.totalCapacity / float64(max(f.diskCount, 1)) }

// getDiskCapacity returns the capacity that one copy on a server can use.
func (f *fleet) getDiskCapacity(node video.NodeID) float64 {
	return f.capacities[node] / float64(max(f.nodes[node].Status.DiskCount, 1))
}

// getPlacementSpeed returns a server's rate with placementServiceFloor applied.
func (f *fleet) getPlacementSpeed(node video.NodeID) float64 {
	service := f.servers[node].Service
	return float64(service.Channels) / max(service.Mean(), placementServiceFloor)
}

func (f *fleet) sumHomeCapacity(placement *video.Placement) (capacity float64) {
	for _, home := range placement.Homes {
		capacity += min(f.getDiskCapacity(home.Node), f.getPlacementSpeed(home.Node))
	}
	return capacity
}

// computeReservedUtilization returns the fraction of the fleet that playback cannot take from other
// work. It is not kept by server, because reads avoid the few servers that a copy is busy on.
func (f *fleet) computeReservedUtilization() float64 {
	var operations float64
	for node, capacity := range f.capacities {
		status := &f.nodes[node].Status
		operations += min(status.UploadRate, model.UploadShare*capacity) + min(status.BackgroundRate-status.UploadRate, model.BackgroundShare*capacity)
	}
	return operations / max(f.totalCapacity, 1)
}

// canStore reports whether a node accepts a new copy of the given size.
func (f *fleet) canStore(node video.NodeID, bytes int64) bool {
	server := &f.nodes[node]
	return server.Up && !server.Node.IsLeaving() && server.Status.FreeBytes > 2*bytes
}

func (f *fleet) smoothUtilizations(balance *optimizer.Balance, elapsed float64) {
	gain := computeGain(elapsed, utilizationTimeConstantSeconds)
	for node := range f.utilizations {
		f.utilizations[node] += gain * (balance.GetUtilization(video.NodeID(node)) - f.utilizations[node])
	}
}

func (f *fleet) getSpaceBytes(node int) float64 {
	return float64(f.nodes[node].Status.StoredBytes) + float64(f.nodes[node].Status.FreeBytes)
}

// computeUploadWeights returns weights that follow each node's size, and fall with free space below the fleet's mean. If
// optimized, they are also proportional to speed, and up to twice or half as large for load.
func (f *fleet) computeUploadWeights(optimized bool) []float64 {
	var freeSum, sizeSum, utilizationSum, count float64
	for node := range f.nodes {
		if f.canStore(video.NodeID(node), 0) {
			freeSum += float64(f.nodes[node].Status.FreeBytes)
			sizeSum += f.getSpaceBytes(node)
			utilizationSum += f.utilizations[node]
			count++
		}
	}
	weights := make([]float64, len(f.nodes))
	for node := range f.servers {
		if !f.canStore(video.NodeID(node), 0) {
			continue
		}
		// The size limits a new node's share of the new videos. With a limit of 1, small nodes would fill first.
		weights[node] = count * min(f.getSpaceBytes(node)/sizeSum, float64(f.nodes[node].Status.FreeBytes)/freeSum)
		if optimized {
			loadFactor := (utilizationSum/count + idleUtilization) / (f.utilizations[node] + idleUtilization)
			weights[node] *= f.getPlacementSpeed(video.NodeID(node)) * min(max(loadFactor, 0.5), 2)
		}
	}
	return weights
}
