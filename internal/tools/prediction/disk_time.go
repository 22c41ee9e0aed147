package prediction

import (
	"math"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/erasure"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/fragment/selection"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/bench/workload"
)

// These describe a cluster near its capacity (journal/capacity-prediction.md).
const (
	// savedSeekFraction of the seek time is saved by seek order. Traces show 0.1 with clips, and 0.3 in the library.
	savedSeekFraction = 0.25
	// usableFraction of the disk time is left by hedges, truncated windows, imbalance and a paused server.
	usableFraction = 0.95
	// manifestOperations read a cold video's manifest.
	manifestOperations = 1
	leaveProbability   = 0.04
	// idleSeconds is how long a node holds the rest of an abandoned window.
	idleSeconds = 6
	// manifestSeconds is how long a start keeps its video's manifest in memory.
	manifestSeconds = 200
	// The end of a run affects no window that begins forecastSegmentCount segments earlier.
	forecastSegmentCount = 32
	// maxArenaFraction of a disk, from the outside, can hold replicas.
	maxArenaFraction = 0.5
	// maxViewersPerDisk bounds the result for a catalog that fits in the caches.
	maxViewersPerDisk = 20_000.0
)

// usage is what reads cost, in total or for one second of one viewer.
type usage struct {
	operationCount, diskBytes float64
	// heldByteSeconds is the integral of the memory that windows occupy.
	heldByteSeconds float64
	// Of the delivered bytes, cachedBytes come from memory or flash, replicaBytes from replicas on disks, and fragmentBytes from fragments.
	cachedBytes, replicaBytes, fragmentBytes float64
}

func (u *usage) addScaled(other usage, factor float64) {
	u.operationCount += factor * other.operationCount
	u.diskBytes += factor * other.diskBytes
	u.heldByteSeconds += factor * other.heldByteSeconds
	u.cachedBytes += factor * other.cachedBytes
	u.replicaBytes += factor * other.replicaBytes
	u.fragmentBytes += factor * other.fragmentBytes
}

// readModel cuts the runs of an audience into windows, by the gateways' rule.
type readModel struct {
	sample   *audienceSample
	demand   *libraryDemand
	replicas map[*workload.Video][]rankedRange
	// admissionReserve is the fraction of the disk time that the controller keeps free.
	admissionReserve float64
	// offsets caches the block offsets of a run by its segment size.
	offsets map[int][]int64
}

func (m *readModel) getOffsets(segmentBytes, segmentCount int) []int64 {
	offsets := m.offsets[segmentBytes]
	for len(offsets) <= segmentCount {
		offsets = append(offsets, int64(len(offsets)*erasure.BlockSize(segmentBytes)))
	}
	m.offsets[segmentBytes] = offsets
	return offsets[:segmentCount+1]
}

// findReplica returns the replica with a segment, or nil, and the number of segments that a window from there may have.
func (m *readModel) findReplica(source *workload.Video, rendition, segment int) (found *rankedRange, remainingCount int) {
	object, ranges := rendition*source.SegmentCount+segment, m.replicas[source]
	index := slices.IndexFunc(ranges, func(stored rankedRange) bool { return stored.Objects.Contains(object) })
	if index < 0 {
		return nil, source.SegmentCount - segment
	}
	found, end := &ranges[index], ranges[index].Objects.End()
	for _, next := range ranges[index+1:] {
		if found.IsLeading && next.IsLeading && int(next.Objects.First) == end {
			end = next.Objects.End()
		}
	}
	return found, min(end-object, source.SegmentCount-segment)
}

// readRun returns the cost of a run that misses the memory caches.
func (m *readModel) readRun(disk selection.BlockReport, source *workload.Video, requested run) (used usage) {
	segmentBytes, times := source.Renditions[requested.rendition].SegmentBytes, requested.requestSeconds
	for offset := 0; offset < len(times); {
		stored, remainingCount := m.findReplica(source, requested.rendition, requested.firstSegment+offset)
		next := selection.Run{IsReplica: stored != nil}
		if requested.switches != nil {
			next.Switches, remainingCount = requested.switches[offset], min(remainingCount, forecastSegmentCount)
		}
		next.Offsets = m.getOffsets(segmentBytes, remainingCount)
		length := selection.ComputeWindowLength(disk, next)
		deliveredBytes := float64(segmentBytes * min(length, len(times)-offset))
		first := offset
		switch offset += length; {
		case stored == nil:
			used.operationCount += video.DataFragments
			used.fragmentBytes += deliveredBytes
		case stored.isCached:
			used.cachedBytes += deliveredBytes
			continue
		default:
			used.operationCount++
			used.replicaBytes += deliveredBytes
		}
		used.diskBytes += float64(length * segmentBytes)
		for index := first; index < offset; index++ {
			releasedAt := times[len(times)-1] + idleSeconds
			if index < len(times) {
				releasedAt = times[index]
			}
			used.heldByteSeconds += float64(segmentBytes) * (releasedAt - times[first])
		}
	}
	return used
}

// computeUsage returns the cost of one second of one viewer. residence is that of the memory caches.
func (m *readModel) computeUsage(disk selection.BlockReport, residence float64) (total usage) {
	for _, session := range m.sample.sessions {
		source, weight := session.video, session.originShare/m.sample.watchSeconds
		coldShare := math.Exp(-manifestSeconds * m.sample.ArrivalRate * source.StartShare / source.Weight)
		// A start reaches the cluster even if a CDN has all its segments.
		total.addScaled(usage{operationCount: manifestOperations}, coldShare/m.sample.watchSeconds)
		for _, requested := range session.runs {
			used, missRatio := m.readRun(disk, source, requested), m.demand.getMissRatio(source, requested.rendition, residence)
			total.addScaled(used, weight*missRatio)
			total.cachedBytes += weight * (1 - missRatio) * float64(len(requested.requestSeconds)*source.Renditions[requested.rendition].SegmentBytes)
		}
	}
	return total
}

// applyZones returns the mean disk of reads of which replicaShare are on the outer cylinders, and the others further in.
func applyZones(disk model.Disk, s *scenario.Scenario, group scenario.ServerGroup, replicaShare float64) model.Disk {
	arenaFraction, ratio := min(maxArenaFraction, s.Cluster.Fill*s.Cluster.ExtraCopyFraction), group.InnerRateRatio
	getSlowdown := func(address float64) float64 { return (1 + ratio) / 2 / math.Sqrt(1-address*(1-ratio*ratio)) }
	disk.SecondsPerByte *= replicaShare*getSlowdown(arenaFraction/2) + (1-replicaShare)*getSlowdown((1+arenaFraction)/2)
	disk.Positioning.Shift -= replicaShare * (1 - math.Sqrt(arenaFraction)) * (1 - savedSeekFraction) * group.Seek.Seconds()
	return disk
}

// countViewers returns the viewers that the fleet's disks carry, and what all of them use in a second.
func (m *readModel) countViewers(s *scenario.Scenario, sizeFactor, residence float64) (viewers float64, total usage) {
	for _, group := range s.Fleet {
		disk := s.ComputeDisk(group)
		disk.Positioning.Shift -= savedSeekFraction * group.Seek.Seconds()
		used := m.computeUsage(selection.BlockReport{
			Positioning: time.Duration(disk.Positioning.Mean() * float64(time.Second)), SecondsPerByte: disk.SecondsPerByte,
			WindowLimits: selection.WindowLimits{SizeFactor: sizeFactor, LeaveProbability: leaveProbability},
		}, residence)
		if group.InnerRateRatio > 0 && s.Cluster.Fill > 0 {
			disk = applyZones(disk, s, group, used.replicaBytes/max(used.replicaBytes+used.fragmentBytes, 1))
		}
		seconds := disk.ComputeTime(used.operationCount, used.diskBytes)
		if group.LimitOperationsPerSecond > 0 {
			seconds = max(seconds, used.operationCount/group.LimitOperationsPerSecond)
		}
		if group.LimitBytesPerSecond > 0 {
			seconds = max(seconds, used.diskBytes/float64(s.ScaleBytes(group.LimitBytesPerSecond)))
		}
		groupViewers := usableFraction * m.sample.computeAdmittedShare(m.admissionReserve) * float64(group.Servers*group.Channels) / max(seconds, 1/maxViewersPerDisk)
		viewers += groupViewers
		total.addScaled(used, groupViewers)
	}
	return viewers, total
}
