package replicas

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

// journal/unequal-disks.md has the measurements behind this file.
const (
	maxMixVersions = 1024
	// A node's shares of the speed and of the space count as equal within shareTolerance, which is the error of an idle disk's model.
	shareTolerance = 1.15
	// minClassWeight keeps every node eligible for both density classes.
	minClassWeight = 0.05
)

// densityClass divides the replicas by the disk time that one view of their video needs for each of their bytes.
// It ignores the views, so an error in those affects both classes alike.
type densityClass int

const (
	sparseClass densityClass = iota
	denseClass
	densityClassCount
)

// replicaMix describes the replicas that a ranking calls for. The zero value means that they are unknown.
type replicaMix struct {
	// A replica is dense above meanViewDensity. The dense ones have these shares of the bytes and of the load.
	meanViewDensity, denseByteShare, denseLoadShare float64
	// transferFraction is the part of the load that a typical disk spends on transfers.
	transferFraction float64
}

func (m replicaMix) classifyDensity(viewDensity float64) densityClass {
	if viewDensity > m.meanViewDensity {
		return denseClass
	}
	return sparseClass
}

// versionSample keeps up to maxMixVersions versions, evenly spaced among those that it is offered.
type versionSample struct {
	versions                  []assessedVersion
	offeredCount, strideShift int
}

func (s *versionSample) offerVersion(version assessedVersion) {
	if s.offeredCount++; s.offeredCount%(1<<s.strideShift) != 0 {
		return
	}
	version = version.replaceExtras(slices.Clone(version.Extras))
	version.ranges = slices.Clone(version.ranges)
	if s.versions = append(s.versions, version); len(s.versions) == maxMixVersions {
		for index := range maxMixVersions / 2 {
			s.versions[index] = s.versions[2*index+1]
		}
		s.versions, s.strideShift = s.versions[:maxMixVersions/2], s.strideShift+1
	}
}

// measureMix counts one view of each version.
func (r *ranking) measureMix(versions []assessedVersion) (mix replicaMix) {
	var replicas []replicaUsage
	var byteCount, load float64
	for _, version := range versions {
		planned := version.replaceExtras(r.listFiles(version.Placement, version.ranges, version.views))
		for _, file := range planned.Extras {
			used := planned.estimateUsage(r, file)
			used.diskLoad /= version.views
			replicas, byteCount, load = append(replicas, used), byteCount+float64(used.bytes), load+used.diskLoad
		}
	}
	if load == 0 {
		return mix
	}
	for _, used := range replicas {
		mix.meanViewDensity += used.viewDensity * float64(used.bytes) / byteCount
		mix.transferFraction += used.transferFraction * used.diskLoad / load
	}
	for _, used := range replicas {
		if mix.classifyDensity(used.viewDensity) == denseClass {
			mix.denseByteShare, mix.denseLoadShare = mix.denseByteShare+float64(used.bytes)/byteCount, mix.denseLoadShare+used.diskLoad/load
		}
	}
	return mix
}

// computeClassWeights returns the factors of a node's speed in each density class with which it gets its share of the
// load, and byteRatio times that share of the bytes. A ratio that no weights reach is replaced by the nearest one.
func (m replicaMix) computeClassWeights(byteRatio float64) [densityClassCount]float64 {
	const minDeterminant = 0.05
	determinant := m.denseLoadShare - m.denseByteShare
	if determinant < minDeterminant || math.Abs(math.Log(byteRatio)) < math.Log(shareTolerance) {
		return [densityClassCount]float64{1, 1}
	}
	sparseByteShare, sparseLoadShare := 1-m.denseByteShare, max(1-m.denseLoadShare, minDeterminant)
	byteRatio = min(max(byteRatio, m.denseByteShare/m.denseLoadShare), sparseByteShare/sparseLoadShare)
	return [densityClassCount]float64{
		sparseClass: max(minClassWeight, (byteRatio*m.denseLoadShare-m.denseByteShare)/determinant),
		denseClass:  max(minClassWeight, (sparseByteShare-byteRatio*sparseLoadShare)/determinant),
	}
}

// assignClassWeights gives the dense replicas to the nodes that have little space for their speed. Otherwise those
// would be full long before they have their share of the load. The table must not have been published.
func (t capacityTable) assignClassWeights(view *health.View, ranked *ranking) {
	const iterationCount = 20
	if ranked.budgetBytes == 0 {
		return
	}
	var totalSpeed float64
	spaceShares := map[video.NodeID]float64{}
	for _, server := range view.Registered {
		if speed := t[server.ID].getSpeed(); speed > 0 {
			spaceBytes, _ := sumNodeSpaceBytes(server)
			totalSpeed, spaceShares[server.ID] = totalSpeed+speed, spaceBytes/float64(ranked.budgetBytes)
		}
	}
	// The nodes with room to spare get maxByteRatio times their shares of the bytes, which makes up for the full ones.
	maxByteRatio, totalShare := 1.0, 1.0
	getByteRatio := func(node video.NodeID) float64 {
		return min(maxByteRatio, spaceShares[node]*totalSpeed/t[node].getSpeed())
	}
	for range iterationCount {
		maxByteRatio, totalShare = maxByteRatio/totalShare, 0
		for node := range spaceShares {
			totalShare += getByteRatio(node) * t[node].getSpeed() / totalSpeed
		}
		if totalShare == 0 {
			return
		}
	}
	for node := range spaceShares {
		entry := t[node]
		entry.classWeights = ranked.mix.computeClassWeights(getByteRatio(node) / totalShare)
		t[node] = entry
	}
}
