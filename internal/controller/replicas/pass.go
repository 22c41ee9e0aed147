package replicas

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/controller/loop"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

const (
	// rankedFraction of the budget is given out by a pass. The rest is for the uploads and the rising videos until the next one.
	rankedFraction = 0.99
	// After n times sampleStep versions, the first scan ranks only 1 in n+1 of those with under maxSampledViews: 1.5 of 40 million.
	sampleStep, maxSampledViews = 1 << 18, 500
)

// assessedVersion is a placement with its estimates. ranges is valid only during a visit.
type assessedVersion struct {
	*video.Placement
	ranges []replica.Range
	views  float64
}

// scanCatalog calls visit for every version, concurrently for different shards.
func (o *Optimizer) scanCatalog(ctx context.Context, ranked *ranking, visit func(assessedVersion)) error {
	return loop.ForEachShard(o.config.Catalog.ShardCount(), func(shardIndex int) error {
		var ranges []replica.Range
		return o.config.Catalog.ScanPlacements(ctx, shardIndex, func(placement *video.Placement) error {
			ranges = ranked.listRanges(ranges, placement)
			visit(assessedVersion{placement, ranges, o.popularity.estimateViews(&placement.Record, ranked.videoCount)})
			return nil
		})
	})
}

// catalogTotals is the result of a pass's first scan.
type catalogTotals struct {
	scores, flashScores scoreHistogram
	versionCount        int
	load                float64
	// rankedBytes is the part of storedBytes whose candidates are known.
	storedBytes, rankedBytes int64
}

func (t *catalogTotals) addVersion(ranked *ranking, version assessedVersion) {
	t.versionCount++
	if t.storedBytes += video.TotalFragments * version.FragmentBytes; !needsRuns(version.Placement) {
		t.rankedBytes += video.TotalFragments * version.FragmentBytes
	}
	weight := int64(1 + t.versionCount/sampleStep)
	if version.views >= maxSampledViews {
		weight = 1
	} else if int64(binary.LittleEndian.Uint32(version.Version[4:]))%weight != 0 {
		return
	}
	var headScores [maxCopyCount]float64
	ranked.visitCandidates(version.Placement, version.ranges, version.views, func(next candidate) {
		if next.IsLeading {
			headScores[next.copyIndex] = max(headScores[next.copyIndex], next.score)
		} else {
			next.Bytes += video.ReplicaHeaderBytes
		}
		next.Bytes *= weight
		if t.scores.addBytes(next.score, next.Bytes); next.copyIndex > 0 {
			return
		}
		if t.load += version.views * next.FlashGain * float64(next.Bytes); version.views >= minEvidenceViews {
			t.flashScores.addBytes(version.views*next.FlashGain, next.Bytes)
		}
	})
	for _, score := range headScores {
		t.scores.addBytes(score, weight*video.ReplicaHeaderBytes)
	}
}

func needsRuns(placement *video.Placement) bool {
	return placement.Runs == nil && placement.ExpiresAt.IsZero()
}

// rankCatalog is a pass's first scan. Scores depend a little on the totals of the previous ranking,
// so it scans again if those have changed much.
func (o *Optimizer) rankCatalog(ctx context.Context, previous ranking, fleet fleetSummary) (*ranking, error) {
	const maxScanCount, tolerance = 3, 0.2
	isClose := func(a, b float64) bool { return math.Abs(a-b) <= tolerance*b }
	next := previous
	next.model, next.maxCopyCount = o.popularity.buildModel(), min(max(fleet.nodeCount/3, 1), maxCopyCount)
	for scanCount := 1; ; scanCount++ {
		var mutex sync.Mutex
		totals := &catalogTotals{}
		err := o.scanCatalog(ctx, &next, func(version assessedVersion) {
			mutex.Lock()
			defer mutex.Unlock()
			totals.addVersion(&next, version)
		})
		if err != nil {
			return nil, err
		}
		videoCount, diskLoad := max(totals.versionCount, 1), totals.load/float64(max(fleet.diskCount, 1))
		// Versions without runs keep their share of both budgets.
		rankedShare := float64(totals.rankedBytes) / float64(max(totals.storedBytes, 1))
		flashThreshold := totals.flashScores.findThreshold(int64(rankedShare * assignedFlashFraction * float64(fleet.flashBytes)))
		if scanCount < maxScanCount && !(isClose(float64(next.videoCount), float64(videoCount)) && isClose(next.diskLoad, diskLoad) && isClose(next.flashThreshold, flashThreshold)) {
			next.videoCount, next.diskLoad, next.flashThreshold = videoCount, diskLoad, flashThreshold
			continue
		}
		next.budgetBytes, next.flashThreshold = 0, flashThreshold
		if o.config.IsEnabled {
			next.budgetBytes = max(0, int64(o.config.BudgetFraction*float64(totals.storedBytes))-o.config.GetCrowdBytes())
		}
		next.threshold = totals.scores.findThreshold(int64(rankedFraction * float64(next.budgetBytes) * rankedShare))
		return &next, nil
	}
}

// comparison is the result of a pass's second scan.
type comparison struct {
	tasks      []task
	used       usageTable
	flashLists map[video.NodeID]*flashList
}

// compareCatalog is a pass's second scan. It finds the versions that differ from the ranking.
func (o *Optimizer) compareCatalog(ctx context.Context, ranked *ranking, view *health.View, canCreate bool) (*comparison, error) {
	var mutex sync.Mutex
	result := &comparison{flashLists: map[video.NodeID]*flashList{}}
	for _, server := range view.Registered {
		if server.Status.FlashBytes > 0 {
			result.flashLists[server.ID] = &flashList{capacityBytes: int64(assignedFlashFraction * float64(server.Status.FlashBytes))}
		}
	}
	isOnFullNode := func(stored video.Copy) bool { return isFull(view.Get(stored.Node)) }
	return result, o.scanCatalog(ctx, ranked, func(version assessedVersion) {
		planned := ranked.planChanges(version.Placement, version.ranges, version.views, isOnFullNode)
		next := newTask(&version.Record, version.views)
		if slices.ContainsFunc(planned.removals, isOnFullNode) {
			next.priority = math.Inf(1)
		} else if planned.countAddedBytes(version.Placement) < 0 {
			next.priority = -1 / (1 + version.views)
		}
		isNeeded := len(planned.removals) > 0 || canCreate && (len(planned.additions) > 0 || needsRuns(version.Placement))

		mutex.Lock()
		defer mutex.Unlock()
		if isNeeded && isReadable(version.Placement, view) {
			if result.tasks = append(result.tasks, next); len(result.tasks) == 2*maxPassTasks {
				result.tasks = keepBestTasks(result.tasks)
			}
		}
		for _, extra := range version.Extras {
			if extra.IsReplica() {
				estimate := estimateUsage(version.Placement, version.ranges, version.views, extra)
				result.used.addUsage(extra.Node, ranked.convertUsage(estimate), 1)
				o.offerToFlash(result.flashLists[extra.Node], extra.Node, extra.Key(version.Version), estimate)
			}
		}
	})
}

func (o *Optimizer) offerToFlash(list *flashList, node video.NodeID, key video.CopyKey, estimate usage) {
	if list == nil || estimate.flashScore == 0 {
		return
	}
	if o.flash.getAssignment(node).set.Contains(key) {
		estimate.flashScore *= hysteresis
	}
	list.addEntry(flashEntry{key, estimate.bytes, estimate.flashScore})
}
