package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// windowOvercommit is a window's size over the memory that it holds on average. It exceeds 2 because
	// a player that fills its buffer consumes a window sooner than it plays it (journal/overload.md).
	windowOvercommit = 2.5
	// fallbackFactor is the disk time of a read from 8 fragments over that from a read replica.
	fallbackFactor = 1.8
	// readAheadFactor is the objects that windows read for each requested one.
	readAheadFactor = 1.25
)

// readProfile is a moving sum of the gateways' reports on how they read.
type readProfile struct {
	model.ReadProfile
	delivered model.Traffic
	// uncountedHitRatio is the part of computeFlashHitRatio that the latest forecast takes as lost already.
	uncountedHitRatio float64
}

func (r *readProfile) addReports(reports []model.Demand, elapsed float64) {
	previous := *r
	*r = readProfile{}
	decay := math.Exp(-elapsed / slowTimeConstantSeconds)
	r.Add(previous.ReadProfile, decay)
	r.delivered.Add(previous.delivered, float32(decay))
	for i := range reports {
		r.Add(reports[i].Reads, 1)
		for index := range reports[i].Videos {
			r.delivered.Add(reports[i].Videos[index].Delivered, 1)
		}
	}
}

// computeWindowBytes returns the memory that one miss per second holds in unshared windows with a mean
// duration of windowSeconds. Nodes give a window with blocks of b bytes s*sqrt(b) bytes, for one factor s.
// With w the sum of sqrt(b) over a miss's blocks, it takes w/s operations, and holds s*w/windowOvercommit
// bytes while it plays.
func (r *readProfile) computeWindowBytes(windowSeconds float64) float64 {
	weight := r.WindowWeight / (float64(r.delivered.Misses) + 1)
	sizeFactor := weight * windowSeconds / video.SegmentSeconds / r.countCopiesPerMiss()
	return video.SegmentSeconds * sizeFactor * weight / windowOvercommit
}

// countCopiesPerMiss returns the mean number of copies from which an object is read.
func (r *readProfile) countCopiesPerMiss() float64 {
	return video.DataFragments - (video.DataFragments-1)*min(1, float64(r.DiskReplicas.Misses/(r.delivered.Misses+1)))
}

// computeFlashHitRatio returns that of flash and assigned memory among the reads that miss the other caches, once
// viewers have dispersed. Those tiers prefer the beginnings of videos, whose reads end after a surge. Steady arrivals
// give the first eighth of the videos up to maxEarlyRatio of the reads of the rest. The more it has beyond that, the less it counts.
func (r *readProfile) computeFlashHitRatio() float64 {
	const priorMisses, maxEarlyRatio = 500, 0.5
	earlyHits, earlyMisses := max(0, r.FlashReplicaObjects-r.LaterFlashObjects), max(0, float64(r.delivered.Misses)-r.LaterMisses)
	laterCount := r.LaterFlashObjects + r.LaterMisses
	earlyWeight := math.Pow(min(1, maxEarlyRatio*laterCount/(earlyHits+earlyMisses+1)), 2)
	if earlyHits == 0 { // Flash holds fragments, whose early hits are not counted.
		earlyWeight = 0
	}
	return (r.LaterFlashObjects + earlyWeight*earlyHits) / (laterCount + earlyWeight*(earlyHits+earlyMisses) + priorMisses)
}

// computeFallbackGrowth returns the load that losing a share of the read replicas would add, for each unit of that
// share and as a fraction of the present load. Reads that have another replica cost no more.
func (r *readProfile) computeFallbackGrowth(unit readUnit) float64 {
	replicaLoad, totalLoad := unit.countReads(r.DiskReplicas), unit.countReads(r.delivered)
	addedLoad := (fallbackFactor - 1) * max(0, replicaLoad-unit.countReads(r.DiskAlternatives))
	missCost := (totalLoad + addedLoad) / (float64(r.delivered.Misses) + 1)
	hitCount := r.FlashReplicaObjects
	if r.uncountedHitRatio > 0 {
		countedRatio := r.computeFlashHitRatio() - r.uncountedHitRatio
		hitCount = min(hitCount, float64(r.delivered.Misses)*countedRatio/(1-countedRatio))
	}
	return (addedLoad + hitCount*min(missCost, r.estimateLostHitCost(unit))) / (totalLoad + 1)
}

// estimateLostHitCost returns the reads for one object of a lost cache, or infinity without measurements. Caches prefer
// small objects, such as audio, and popular ones, which have another replica, so that is less than a miss costs.
func (r *readProfile) estimateLostHitCost(unit readUnit) float64 {
	hits, misses := r.FlashReplicas, r.DiskReplicas
	if hits.Bytes < 1 || misses.Bytes < 1 {
		return math.Inf(1)
	}
	// The cheapest window's length falls with the square root of the object size.
	sizeRatio := float64(hits.Bytes / hits.Misses / (misses.Bytes / misses.Misses))
	scaled := model.Traffic{Operations: misses.Operations * float32(math.Sqrt(sizeRatio)), Bytes: misses.Bytes * float32(sizeRatio)}
	fragmentShare := max(0, 1-float64(r.FlashAlternatives.Bytes/hits.Bytes))
	return readAheadFactor * (1 + (fallbackFactor-1)*fragmentShare) * unit.countReads(scaled) / float64(misses.Misses)
}
