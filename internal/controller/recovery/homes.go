package recovery

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
)

type homeSet = [video.TotalFragments]video.Copy

func countFragments(copies []video.Copy) int {
	var fragments uint
	for _, stored := range copies {
		fragments |= 1 << stored.Fragment
	}
	return bits.OnesCount(fragments)
}

// chooseHomes gives as many fragments as possible one of available, on distinct nodes, and prefers
// the earlier ones. The other fragments get one of fallbacks, or node 0, which is repaired like a lost node.
func chooseHomes(fallbacks, available []video.Copy) (homes homeSet) {
	for index := range homes {
		homes[index].Fragment = uint8(index)
	}
	for _, candidate := range available {
		if homes[candidate.Fragment].Node == 0 {
			assignHome(&homes, candidate.Fragment, available, new([video.TotalFragments]bool))
		}
	}
	for _, candidate := range fallbacks {
		if homes[candidate.Fragment].Node == 0 && findFragmentOnNode(&homes, candidate.Node) < 0 {
			homes[candidate.Fragment] = candidate
		}
	}
	return homes
}

// assignHome searches an augmenting path of the matching between fragments and nodes (Kuhn's algorithm).
func assignHome(homes *homeSet, fragment uint8, available []video.Copy, isVisited *[video.TotalFragments]bool) bool {
	isVisited[fragment] = true
	for _, displacesOther := range []bool{false, true} {
		for _, candidate := range available {
			if candidate.Fragment != fragment {
				continue
			}
			other := findFragmentOnNode(homes, candidate.Node)
			if other < 0 || displacesOther && !isVisited[other] && assignHome(homes, uint8(other), available, isVisited) {
				homes[fragment] = candidate
				return true
			}
		}
	}
	return false
}

func findFragmentOnNode(homes *homeSet, node video.NodeID) int {
	for index := range homes {
		if homes[index].Node == node {
			return index
		}
	}
	return -1
}

// recoverHomes returns the homes after the moves and repairs that placement lacks, and the number of
// them that may exist. It retires nothing: the audit retires a replaced home after it has verified the new one.
func (p *videoPlanner) recoverHomes(placement *video.Placement, version *versionEvidence, isRecorded bool) (homes homeSet, possibleCount int) {
	isNew := func(stored video.Copy) bool {
		return placement.Homes[stored.Fragment] != stored && !slices.ContainsFunc(placement.Extras, stored.IsSameFile) &&
			!slices.ContainsFunc(p.retiredCopies[placement.Version], stored.IsSameFile)
	}
	candidates := slices.DeleteFunc(slices.Clone(version.copies), func(stored markedCopy) bool { return !isNew(stored.Copy) })
	// A later record in a marker also names the copies on nodes that are unread.
	var recorded []markedCopy
	if later := version.record; later != nil && later.Generation > placement.Generation {
		for _, home := range later.Homes {
			if isNew(home) {
				recorded = append(recorded, markedCopy{Copy: home, generation: later.Generation})
			}
		}
	}
	if len(candidates)+len(recorded) == 0 && (isRecorded || len(version.copies) >= video.DataFragments) {
		return placement.Homes, len(version.copies)
	}
	for _, home := range placement.Homes {
		recorded = append(recorded, markedCopy{Copy: home, generation: placement.Generation})
	}
	var fallbacks []video.Copy
	for _, home := range recorded {
		presence := copyPresent
		if index := version.findCopy(home.Copy); index >= 0 {
			home.generation = max(home.generation, version.copies[index].generation)
		} else {
			presence = p.checkPresence(placement.Version, home.Copy) // The node may have missed the marker.
		}
		switch presence {
		case copyPresent: // It precedes an extra copy that was pulled in the same generation.
			candidates = slices.Insert(candidates, 0, home)
		case copyUnreachable:
			fallbacks = append(fallbacks, home.Copy)
		case copyAbsent, copyMissing:
		}
	}
	// The latest copy comes first, since a recorded home that still exists may have been replaced for being corrupt.
	slices.SortStableFunc(candidates, func(a, b markedCopy) int { return cmp.Compare(b.generation, a.generation) })
	available := (&versionEvidence{copies: candidates}).listCopies()
	return chooseHomes(slices.Concat(fallbacks, placement.Homes[:]), available), countFragments(slices.Concat(available, fallbacks))
}

// clearMissingHomes replaces by node 0 the homes whose files are gone, such as those that have moved to an unread
// node. It keeps them if too few others remain, because then only the return of their disks can make the version readable.
// It also sets merged.unmarkedHomes.
func (p *videoPlanner) clearMissingHomes(merged *mergedVersion, homes homeSet) homeSet {
	cleared, missingCount := homes, 0
	merged.unmarkedHomes = nil
	for index, home := range homes {
		if merged.findCopy(home) >= 0 {
			continue
		}
		if presence := p.checkPresence(merged.version, home); home.Node == 0 || presence == copyMissing {
			cleared[index] = video.Copy{Fragment: home.Fragment}
			missingCount++
		} else if presence == copyPresent {
			merged.unmarkedHomes = append(merged.unmarkedHomes, markedCopy{Copy: home})
		}
	}
	if missingCount > video.ParityFragments {
		return homes
	}
	return cleared
}

// listRemainingExtras returns the extra copies and read replicas of a stored version whose files are present. It keeps
// all unless 8 fragments are present, because the return of their disks may be needed. It must follow clearMissingHomes.
func (p *videoPlanner) listRemainingExtras(merged *mergedVersion, extras []video.Copy) []video.Copy {
	if len(extras) == 0 {
		return nil
	}
	present := versionEvidence{copies: slices.Concat(merged.copies, merged.unmarkedHomes)}
	if countFragments(present.listCopies()) < video.DataFragments {
		return extras
	}
	return slices.DeleteFunc(slices.Clone(extras), func(extra video.Copy) bool {
		return merged.findCopy(extra) < 0 && p.checkPresence(merged.version, extra) != copyPresent
	})
}
