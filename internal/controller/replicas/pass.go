package replicas

import (
	"context"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

// placementScanner is the part of the catalog that a pass reads. It reads one shard at a time, so that it
// takes one core, and no repair waits for one of the catalog's scan slots.
type placementScanner interface {
	ShardCount() int
	ScanPlacements(ctx context.Context, shardIndex int, visit func(*video.Placement) error) error
}

// assessedVersion is a placement with its estimates. ranges is valid only during a visit.
type assessedVersion struct {
	*video.Placement
	ranges []replica.Range
	views  float64
}

// assessVersion reuses the memory of ranges.
func (o *Optimizer) assessVersion(ranked *ranking, placement *video.Placement, ranges []replica.Range) assessedVersion {
	return assessedVersion{placement, ranked.listRanges(ranges, placement), o.popularity.estimateViews(&placement.Record, ranked.videoCount)}
}

// replaceExtras returns a copy, since the mover's observers share the placement.
func (v assessedVersion) replaceExtras(extras []video.Copy) assessedVersion {
	v.Placement = &video.Placement{Record: v.Record, Runs: v.Runs, Extras: extras}
	return v
}

func (v assessedVersion) omitReplica(omitted video.Copy) assessedVersion {
	return v.replaceExtras(slices.DeleteFunc(slices.Clone(v.Extras), omitted.IsSameFile))
}

// isPlayable is false for a replaced version and for a staged object.
func isPlayable(record *video.Record) bool {
	return record.ExpiresAt.IsZero() && !video.IsStagingID(record.ID)
}

func needsRuns(placement *video.Placement) bool {
	return placement.Runs == nil && isPlayable(&placement.Record)
}

func (o *Optimizer) scanShard(ctx context.Context, shardIndex int, ranked *ranking, visit func(assessedVersion)) error {
	var version assessedVersion
	return o.scanner.ScanPlacements(ctx, shardIndex, func(placement *video.Placement) error {
		version = o.assessVersion(ranked, placement, version.ranges)
		visit(version)
		return nil
	})
}

// taskFinder collects the versions that differ from a ranking.
type taskFinder struct {
	ranking *ranking
	view    *health.View
	// lacksRoom means that only full disks prevent additions.
	canCreate, lacksRoom bool
	// tasks holds the best of foundCount.
	tasks      []task
	foundCount int
	// savingCount of those only free bytes, which the others may need: they add up to addedBytes.
	savingCount int
	addedBytes  int64
	// roomBytes of the budget were free at the start. maxBlockedBytes are the most that a version adds which exceeds them, or fits on no node.
	roomBytes, maxBlockedBytes int64
	// copiedBytes is addedBytes before the removals are subtracted.
	copiedBytes int64
}

func (f *taskFinder) considerVersion(version assessedVersion) {
	planned := f.ranking.planChanges(version.Placement, version.ranges, version.views)
	canPlace := f.canCreate && f.canPlaceAddition(version.Placement, planned.additions)
	isNeeded := len(planned.removals) > 0 || canPlace || f.canCreate && needsRuns(version.Placement)
	// An addition that fits on no node needs the bytes of worse replicas.
	isLacking := (f.canCreate || f.lacksRoom) && len(planned.additions) > 0
	if !isNeeded && !isLacking || !isReadable(version.Placement, f.view) {
		return
	}
	addedBytes, copiedBytes := planned.countAddedBytes(version.Placement), changes{additions: planned.additions}.countAddedBytes(version.Placement)
	f.copiedBytes += max(0, copiedBytes)
	if isLacking && (!canPlace || addedBytes > f.roomBytes) {
		f.maxBlockedBytes = max(f.maxBlockedBytes, copiedBytes)
	}
	if f.addedBytes += max(0, addedBytes); !isNeeded {
		return
	}
	f.foundCount++
	next := newTask(&version.Record, version.views)
	if addedBytes >= 0 {
		if f.ranking.sortAdditions(version, planned.additions); len(planned.additions) > 0 {
			next.priority = planned.additions[0].priority
		}
	} else if next.priority = -1 / (1 + version.views); len(planned.omitSavings(version).removals) == 0 {
		next.isSaving = true
		f.savingCount++
	}
	if f.tasks = append(f.tasks, next); len(f.tasks) == 2*maxPassTasks {
		f.tasks = keepBestTasks(f.tasks)
	}
}

// limitRemovals returns the part of lackingBytes to remove before the next pass. A removal takes no time, and the
// addition that it makes room for waits for idle disks. Removing more than blocked additions need only lowers the capacity.
func (f *taskFinder) limitRemovals(lackingBytes int64) int64 {
	if f.maxBlockedBytes == 0 {
		return min(lackingBytes, 0)
	}
	return min(lackingBytes, max(f.maxBlockedBytes, int64((rankedFraction-filledFraction)*float64(f.ranking.budgetBytes))))
}

// areMostAdditionsReplacements reports whether over half of the bytes to copy need the room of existing replicas.
func (f *taskFinder) areMostAdditionsReplacements() bool { return f.copiedBytes > 2*f.roomBytes }

// dropSavings forgets the tasks that only free bytes.
func (f *taskFinder) dropSavings() {
	f.tasks = slices.DeleteFunc(f.tasks, func(next task) bool { return next.isSaving })
	f.foundCount, f.savingCount = f.foundCount-f.savingCount, 0
}

// canPlaceAddition reports whether some node accepts one of additions. The budget is a sum, so the last ones may fit on none.
func (f *taskFinder) canPlaceAddition(placement *video.Placement, additions []addition) bool {
	return slices.ContainsFunc(additions, func(next addition) bool {
		byteCount := placement.EstimateCopyBytes(next.target)
		return slices.ContainsFunc(f.view.Registered, func(server *health.Server) bool { return canReceive(server, placement, next.target, byteCount) })
	})
}

// comparison is the result of a scan of the whole catalog.
type comparison struct {
	taskFinder
	used        usageTable
	storedBytes int64
	cacheLists  map[video.NodeID]*cacheList
	// hasQueuedTasks means that the tasks of earlier shards are in the queue instead of in tasks.
	hasQueuedTasks bool
}

// compareCatalog gives every version to finder, and every replica to planner. Over a large catalog, it
// refills an empty queue after each shard.
func (o *Optimizer) compareCatalog(ctx context.Context, finder taskFinder, planner *movePlanner) (*comparison, error) {
	result, ranked := &comparison{taskFinder: finder, cacheLists: map[video.NodeID]*cacheList{}}, finder.ranking
	for _, server := range finder.view.Registered {
		if cacheBytes := o.fleet.Load().getCacheBytes(server); cacheBytes > 0 {
			result.cacheLists[server.ID] = &cacheList{capacityBytes: cacheBytes, previous: o.caches.getAssignment(server.ID)}
		}
	}
	visit := func(version assessedVersion) {
		result.considerVersion(version)
		result.storedBytes += video.TotalFragments * version.FragmentBytes
		for _, extra := range version.Extras {
			if !extra.IsReplica() {
				continue
			}
			list := result.cacheLists[extra.Node]
			used := version.visitUsage(ranked, extra, func(part storedRange) {
				// With a lower score, not even an assigned range reaches the lowest minScore of runPass.
				if list != nil && part.cacheScore*hysteresis >= ranked.cacheThreshold/cacheSlack {
					entry := cacheEntry{version.Version, extra.ID, part.start, uint32(min(part.end-part.start, math.MaxUint32)), float32(part.cacheScore)}
					list.offerRange(entry, cacheSlack*hysteresis*ranked.cacheThreshold)
				}
			})
			result.used.addUsage(extra.Node, used, 1)
			planner.considerReplica(version.Placement, extra, used)
		}
	}
	for shardIndex := range o.scanner.ShardCount() {
		if err := o.scanShard(ctx, shardIndex, ranked, visit); err != nil {
			return nil, err
		}
		if waitingCount, _ := o.queue.countTasks(); ranked.isSampled && waitingCount == 0 {
			o.queue.replacePassTasks(result.tasks)
			result.tasks, result.hasQueuedTasks = nil, true
		}
	}
	return result, nil
}
