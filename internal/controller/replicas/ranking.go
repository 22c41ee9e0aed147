package replicas

import (
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// An existing replica is displaced only by one of hysteresis times its score.
	hysteresis = 1.5
	// A range gets another replica for each maxDiskShare of one disk's load that it has, if at least
	// minEvidenceViews show that. On flash it may have flashLoadFactor times as much.
	maxDiskShare, flashLoadFactor = 0.25, 8
	minEvidenceViews              = 12
	maxCopyCount                  = 8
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
	// diskLoad is the load of all videos over the number of disks. A load is the disk seconds that
	// the counted views would need with replicas.
	diskLoad float64
	// maxCopyCount is the most replicas that one range can get.
	maxCopyCount int
	// A score is the disk seconds that the counted views would save for each byte. Candidates from
	// threshold up fit the budget, and those from flashThreshold up fit the fleet's flash.
	threshold, flashThreshold float64
}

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

func countReplicas(placement *video.Placement, objects video.ObjectRange) (count int) {
	for index := range placement.Extras {
		if containsRange(placement.Extras[index], objects) {
			count++
		}
	}
	return count
}

// visitCandidates visits the replicas that the version could use, existing or not.
func (r *ranking) visitCandidates(placement *video.Placement, ranges []replica.Range, views float64, visit func(candidate)) {
	var leadingLoads [video.MaxRunCount]float64
	for _, part := range ranges {
		if part.IsLeading {
			leadingLoads[part.RunIndex] += views * part.FlashGain * float64(part.Bytes)
		}
	}
	weight := views * (1 + tieBreakerRange*float64(placement.Version[2])/256)
	for _, part := range ranges {
		load, heldCount := views*part.FlashGain*float64(part.Bytes), countReplicas(placement, part.Objects)
		if part.IsLeading {
			load = leadingLoads[part.RunIndex]
		}
		if views*part.FlashGain >= r.flashThreshold {
			load /= flashLoadFactor
		}
		for copyIndex := range r.maxCopyCount {
			bonus := 1.0
			if copyIndex < heldCount {
				bonus = hysteresis
			}
			if copyIndex > 0 && (bonus*views < minEvidenceViews || bonus*load <= float64(copyIndex)*maxDiskShare*r.diskLoad) {
				break
			}
			// The nth replica serves 1/n of the reads, and only some of those would otherwise overflow to fragments.
			visit(candidate{Range: part, copyIndex: copyIndex, score: bonus * weight * part.Gain / float64((copyIndex+1)*(copyIndex+1))})
		}
	}
}

// usage is what one replica takes from its node.
type usage struct {
	bytes int64
	load  float64
	// flashScore is the load for each byte, or 0 without evidence for it.
	flashScore float64
}

// estimateUsage describes a replica of the placement, or one that is about to be added to it.
func estimateUsage(placement *video.Placement, ranges []replica.Range, views float64, stored video.Copy) usage {
	estimate, addedCount := usage{bytes: placement.EstimateCopyBytes(stored)}, 0
	if !slices.Contains(placement.Extras, stored) {
		addedCount = 1
	}
	for _, part := range ranges {
		if containsRange(stored, part.Objects) {
			estimate.load += views * part.FlashGain * float64(part.Bytes) / float64(countReplicas(placement, part.Objects)+addedCount)
		}
	}
	if views >= minEvidenceViews {
		estimate.flashScore = estimate.load / float64(estimate.bytes)
	}
	return estimate
}
