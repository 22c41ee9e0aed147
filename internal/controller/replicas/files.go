package replicas

import (
	"cmp"
	"math"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/replica"
)

// A file is rewritten to add ranges only if they raise its gain by minAddedGain.
const minAddedGain = 0.1

// listFiles returns the replicas that the version should have. They have no node, and their IDs tell only their kinds.
func (r *ranking) listFiles(placement *video.Placement, ranges []replica.Range, views float64) (files []video.Copy) {
	var selected [alternateIndex + 1][]replica.Range
	r.visitCandidates(placement, ranges, views, func(next candidate) {
		if next.score >= r.threshold {
			selected[next.copyIndex] = append(selected[next.copyIndex], next.Range)
		}
	})
	for copyIndex, copyRanges := range slices.Backward(selected[:]) { // Additions are made in reverse order, so the alternates are last.
		for _, objects := range replica.GroupIntoFiles(copyRanges, placement.Runs, placement.Duration) {
			file := video.Copy{Fragment: video.ReplicaFragment, Range: objects.GetBounds(), Objects: objects}
			if copyIndex == alternateIndex {
				file.ID = video.NewAlternateID()
			}
			files = append(files, file)
		}
	}
	return files
}

// addition is a result of listFiles. It supersedes replaced, unless that is the zero Copy.
type addition struct {
	target, replaced video.Copy
	// priority is the disk time that it would have saved the counted views, over that of its creation. sortAdditions sets it.
	priority float64
}

func (a addition) countAddedBytes(placement *video.Placement) int64 {
	if !a.replaced.IsReplica() {
		return placement.EstimateCopyBytes(a.target)
	}
	return placement.EstimateCopyBytes(a.target) - placement.EstimateCopyBytes(a.replaced)
}

// changes is what one version needs.
type changes struct {
	additions []addition
	removals  []video.Copy
}

func (c changes) countAddedBytes(placement *video.Placement) (byteCount int64) {
	for _, next := range c.additions {
		byteCount += next.countAddedBytes(placement)
	}
	for _, removed := range c.removals {
		byteCount -= placement.EstimateCopyBytes(removed)
	}
	return byteCount
}

// planChanges compares the version's replicas with the ranking.
func (r *ranking) planChanges(placement *video.Placement, ranges []replica.Range, views float64) (planned changes) {
	files := r.listFiles(placement, ranges, views)
	var unmatched []video.Copy
	for _, extra := range placement.Extras {
		switch index := slices.IndexFunc(files, func(file video.Copy) bool {
			return file.Objects == extra.Objects && file.IsAlternate() == extra.IsAlternate()
		}); {
		case !extra.IsReplica():
		case index >= 0:
			files = slices.Delete(files, index, index+1)
		default:
			unmatched = append(unmatched, extra)
		}
	}
	for _, file := range files {
		next := addition{target: file}
		var sharedGain float64
		for _, held := range unmatched {
			if gain := sumSharedGains(held, next.target, ranges); gain > sharedGain && held.IsAlternate() == file.IsAlternate() {
				next.replaced, sharedGain = held, gain
			}
		}
		unmatched = slices.DeleteFunc(unmatched, func(held video.Copy) bool { return held == next.replaced })
		if !isSubset(next.replaced, next.target) || sumSharedGains(next.target, next.target, ranges) >= (1+minAddedGain)*sharedGain {
			planned.additions = append(planned.additions, next)
		}
	}
	slices.Reverse(planned.additions) // A run leaves the head only once it has its own file.
	planned.removals = append(planned.removals, unmatched...)
	return planned
}

// sortAdditions orders the additions of planChanges by descending priority.
func (r *ranking) sortAdditions(version assessedVersion, additions []addition) {
	withEarlier, lowestPriority := video.Placement{Extras: slices.Clone(version.Extras)}, math.Inf(1)
	for index := range additions {
		next := &additions[index]
		var gain float64
		for _, part := range version.ranges {
			if containsRange(next.target, part.Objects) && !containsRange(next.replaced, part.Objects) {
				gain += float64(part.Bytes) * getReplicaGain(part, next.target.IsAlternate(), countReplicas(&withEarlier, part.Objects).primary)
			}
		}
		next.priority = version.views * gain / replica.EstimateCopySeconds(r.model.Disk, 1, version.EstimateCopyBytes(next.target))
		if lowestPriority = min(lowestPriority, next.priority); !isSubset(next.replaced, next.target) {
			next.priority = lowestPriority // The ranges that it drops may be in an earlier addition.
		}
		withEarlier.Extras = append(withEarlier.Extras, next.target)
	}
	slices.SortStableFunc(additions, func(a, b addition) int { return cmp.Compare(b.priority, a.priority) })
}

// omitSavings returns the changes that are worth making while the budget has room. A replica under the threshold
// is still useful, and the threshold may be wrong, so only one whose ranges have another of its kind is removed.
func (c changes) omitSavings(version assessedVersion) (kept changes) {
	if version.views == 0 { // It has been replaced.
		return c
	}
	if c.countAddedBytes(version.Placement) >= 0 {
		kept.additions = c.additions
	}
	remaining := slices.DeleteFunc(slices.Clone(version.Extras), func(extra video.Copy) bool {
		return slices.Contains(c.removals, extra) || slices.ContainsFunc(kept.additions, func(next addition) bool { return next.replaced == extra })
	})
	for _, next := range kept.additions {
		remaining = append(remaining, next.target)
	}
	for _, removed := range c.removals {
		isLost := func(part replica.Range) bool {
			return containsRange(removed, part.Objects) && !slices.ContainsFunc(remaining, func(other video.Copy) bool {
				return other.IsAlternate() == removed.IsAlternate() && containsRange(other, part.Objects)
			})
		}
		if !slices.ContainsFunc(version.ranges, isLost) {
			kept.removals = append(kept.removals, removed)
		}
	}
	return kept
}

func isSubset(part, whole video.Copy) bool {
	for covered := range part.Objects.Ranges() {
		if !containsRange(whole, covered) {
			return false
		}
	}
	return true
}

func sumSharedGains(first, second video.Copy, ranges []replica.Range) (gain float64) {
	for _, part := range ranges {
		if containsRange(first, part.Objects) && containsRange(second, part.Objects) {
			gain += part.Gain * float64(part.Bytes)
		}
	}
	return gain
}
