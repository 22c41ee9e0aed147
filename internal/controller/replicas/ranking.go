package replicas

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// An existing replica is displaced only by one of hysteresis times its score.
	hysteresis = 1.5
	// A range gets another replica for each maxDiskShare of one disk's load that it has, if at least
	// minEvidenceViews show that. In a cache it may have cacheLoadFactor times as much.
	maxDiskShare, cacheLoadFactor = 0.25, 8
	minEvidenceViews              = 12
	maxCopyCount                  = 8
	// alternateIndex is the copyIndex of an alternate replica.
	alternateIndex = maxCopyCount
	// Each version's scores are raised by up to tieBreakerRange, so that a budget can divide equal videos.
	tieBreakerRange = 0.1
	// A scoreHistogram has binsPerLogUnit bins for each factor of e, around a score of 1.
	scoreBinCount, binsPerLogUnit = 1 << 16, 512
)

// scoreHistogram holds the bytes of the candidates by score, and so ranks any catalog in constant memory.
type scoreHistogram [scoreBinCount]int64

func (h *scoreHistogram) addBytes(score float64, byteCount int64) {
	if score > 0 {
		h[int(min(max(scoreBinCount/2+binsPerLogUnit*math.Log(score), 0), scoreBinCount-1))] += byteCount
	}
}

// findThreshold returns the lowest positive score such that the candidates that reach it fit in budgetBytes.
func (h *scoreHistogram) findThreshold(budgetBytes int64) float64 {
	bin := scoreBinCount
	for ; budgetBytes > 0 && bin > 1 && h[bin-1] <= budgetBytes; bin-- {
		budgetBytes -= h[bin-1]
	}
	return math.Exp(float64(bin-scoreBinCount/2) / binsPerLogUnit)
}

// ranking decides which replicas each version should have. It is immutable once a pass has published it.
type ranking struct {
	model       *replica.Model
	videoCount  int
	budgetBytes int64
	// isSampled means that it rests on a part of the catalog.
	isSampled bool
	// diskLoad is the load of all videos over the number of disks. A load is the disk seconds that
	// the counted views would need with replicas.
	diskLoad float64
	// maxCopyCount is the most replicas that one range can get.
	maxCopyCount int
	// A score is the disk seconds that the counted views would save for each byte. Candidates from
	// threshold up fit the budget, and those from cacheThreshold up fit the fleet's memory and flash.
	threshold, cacheThreshold float64
	mix                       replicaMix
}

func (r *ranking) getRankedBytes() int64 { return int64(rankedFraction * float64(r.budgetBytes)) }

// candidate is one replica of one range.
type candidate struct {
	replica.Range
	copyIndex int
	score     float64
}

// listRanges reuses the memory of ranges.
func (r *ranking) listRanges(ranges []replica.Range, placement *video.Placement) []replica.Range {
	return r.model.AppendRanges(ranges[:0], placement.Runs, placement.Duration)
}

func containsRange(stored video.Copy, objects video.ObjectRange) bool {
	return stored.IsReplica() && stored.Range.Contains(int(objects.First)) && stored.GetRangeEnd(int(objects.First)) >= objects.End()
}

// replicaCounts are the replicas of one range.
type replicaCounts struct{ primary, alternate int }

func (c *replicaCounts) addReplica(stored video.Copy) {
	if stored.IsAlternate() {
		c.alternate++
	} else {
		c.primary++
	}
}

func countReplicas(placement *video.Placement, objects video.ObjectRange) (counts replicaCounts) {
	for index := range placement.Extras {
		if containsRange(placement.Extras[index], objects) {
			counts.addReplica(placement.Extras[index])
		}
	}
	return counts
}

// getBonus returns the factor of a candidate's score.
func getBonus(exists bool) float64 {
	if exists {
		return hysteresis
	}
	return 1
}

// getReplicaGain returns the Gain of one more replica of a range that has primaryCount.
func getReplicaGain(part replica.Range, isAlternate bool, primaryCount int) float64 {
	if isAlternate {
		return part.GetAlternateGain()
	}
	// The nth replica serves 1/n of the reads, and only some of those would otherwise overflow to fragments.
	return part.Gain / float64((primaryCount+1)*(primaryCount+1))
}

// visitCandidates visits the replicas that the version could use, existing or not.
func (r *ranking) visitCandidates(placement *video.Placement, ranges []replica.Range, views float64, visit func(candidate)) {
	var leadingLoads [video.MaxRunCount]float64
	for _, part := range ranges {
		if part.IsLeading {
			leadingLoads[part.RunIndex] += views * part.CacheGain * float64(part.Bytes)
		}
	}
	weight := views * (1 + tieBreakerRange*float64(placement.Version[2])/256)
	for _, part := range ranges {
		load, held := views*part.CacheGain*float64(part.Bytes), countReplicas(placement, part.Objects)
		if part.IsLeading {
			load = leadingLoads[part.RunIndex]
		}
		if views*part.CacheGain >= r.cacheThreshold {
			load /= cacheLoadFactor
		}
		copyIndex := 0
		for ; copyIndex < r.maxCopyCount; copyIndex++ {
			bonus := getBonus(copyIndex < held.primary)
			if copyIndex > 0 && (bonus*views < minEvidenceViews || bonus*load <= float64(copyIndex)*maxDiskShare*r.diskLoad) {
				break
			}
			visit(candidate{Range: part, copyIndex: copyIndex, score: bonus * weight * getReplicaGain(part, false, copyIndex)})
		}
		if copyIndex == 1 && r.maxCopyCount > 1 {
			visit(candidate{Range: part, copyIndex: alternateIndex, score: getBonus(held.alternate > 0) * weight * part.GetAlternateGain()})
		}
	}
}
