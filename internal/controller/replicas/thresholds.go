package replicas

import (
	"context"
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// rankedFraction of the budget is given out by a pass. The rest is for the uploads and the rising videos until the next one.
	rankedFraction = 0.99
	// Each shard is a random sample of the catalog. A ranking reads whole shards until it has seen minSampleSize versions.
	minSampleSize = 1_000_000
	// A version without runs is ranked with those of another, once minTemplateCount versions limit the weight of an outlier.
	minTemplateCount = 100
)

// catalogTotals describes a sample of the catalog.
type catalogTotals struct {
	scores, cacheScores         scoreHistogram
	versionCount, templateCount int
	load                        float64
	// rankedBytes is the stored size of the runs that are in the histograms.
	storedBytes, rankedBytes int64
	// The template is the last version that needed no runs.
	templateBytes  int64
	templateRanges []replica.Range
	// sample has some of the versions that needed no runs.
	sample versionSample
}

// addVersion ranks a version without runs as the template with its views. Popular videos get their runs
// first, and a threshold from those alone would fall with each pass, so their files would be rewritten often.
func (t *catalogTotals) addVersion(ranked *ranking, version assessedVersion) {
	t.versionCount++
	t.storedBytes += video.TotalFragments * version.FragmentBytes
	switch {
	case !needsRuns(version.Placement):
		t.templateCount++
		t.sample.offerVersion(version)
		t.templateBytes, t.templateRanges = version.FragmentBytes, append(t.templateRanges[:0], version.ranges...)
	case t.templateCount < minTemplateCount:
		return
	}
	t.rankedBytes += video.TotalFragments * t.templateBytes
	var headScores [alternateIndex + 1]float64
	ranked.visitCandidates(version.Placement, t.templateRanges, version.views, func(next candidate) {
		if next.IsLeading {
			headScores[next.copyIndex] = max(headScores[next.copyIndex], next.score)
		} else {
			next.Bytes += video.ReplicaHeaderBytes
		}
		if t.scores.addBytes(next.score, next.Bytes); next.copyIndex > 0 {
			return
		}
		if t.load += version.views * next.CacheGain * float64(next.Bytes); version.views >= minEvidenceViews {
			t.cacheScores.addBytes(version.views*next.CacheGain, next.Bytes)
		}
	})
	for _, score := range headScores {
		t.scores.addBytes(score, video.ReplicaHeaderBytes)
	}
}

// sampleCatalog returns the totals of the first shards, and the ratio of all shards to those.
func (o *Optimizer) sampleCatalog(ctx context.Context, ranked *ranking) (totals *catalogTotals, scale float64, err error) {
	totals, shardCount := &catalogTotals{}, 0
	for ; err == nil && shardCount < o.scanner.ShardCount() && totals.versionCount < o.minSampleSize; shardCount++ {
		err = o.scanShard(ctx, shardCount, ranked, func(version assessedVersion) { totals.addVersion(ranked, version) })
	}
	return totals, float64(o.scanner.ShardCount()) / float64(shardCount), err
}

// rankCatalog finds the thresholds. Scores depend a little on the totals of the previous ranking,
// so it scans again if those have changed much.
func (o *Optimizer) rankCatalog(ctx context.Context, previous ranking, fleet fleetSummary) (*ranking, error) {
	const maxScanCount, tolerance = 3, 0.2
	isClose := func(a, b float64) bool { return math.Abs(a-b) <= tolerance*b }
	next := previous
	next.model, next.maxCopyCount = o.popularity.buildModel(), min(max(fleet.stayingNodeCount/3, 1), maxCopyCount)
	for scanCount := 1; ; scanCount++ {
		totals, scale, err := o.sampleCatalog(ctx, &next)
		if err != nil {
			return nil, err
		}
		videoCount, diskLoad := max(int(scale*float64(totals.versionCount)), 1), scale*totals.load/fleet.estimateStayingDisks()
		// The versions outside the histograms keep their share of both budgets.
		storedBytes := scale * float64(totals.storedBytes)
		rankedShare := float64(totals.rankedBytes) / max(storedBytes, 1)
		cacheThreshold := totals.cacheScores.findThreshold(int64(rankedShare * float64(fleet.cacheBytes)))
		if scanCount < maxScanCount && !(isClose(float64(next.videoCount), float64(videoCount)) && isClose(next.diskLoad, diskLoad) && isClose(next.cacheThreshold, cacheThreshold)) {
			next.videoCount, next.diskLoad, next.cacheThreshold = videoCount, diskLoad, cacheThreshold
			continue
		}
		next.budgetBytes, next.cacheThreshold, next.isSampled = o.getBudgetBytes(storedBytes), cacheThreshold, scale > 1
		next.threshold = max(replica.ComputeMinScore(o.popularity.getDisk()), totals.scores.findThreshold(int64(rankedFraction*float64(next.budgetBytes)*rankedShare)))
		next.mix = next.measureMix(totals.sample.versions)
		return &next, nil
	}
}
