package replicas

import (
	"cmp"
	"slices"

	"github.com/sovira/vodstore/internal/controller/health"
	"github.com/sovira/vodstore/internal/format/video"
)

// roundingMargin lets sums of equal loads compare as equal.
const roundingMargin = 1 + 1e-6

// move replaces a replica by an equal one on the node target.
type move struct {
	reference video.Reference
	stored    video.Copy
	target    video.NodeID
	// isExpansion means that target is new or has been emptied. Such a move needs no allowance.
	isExpansion bool
}

func (m move) getUrgency() int {
	if m.isExpansion {
		return 1
	}
	return 0
}

// moveCandidate is a replica on a node above its share.
type moveCandidate struct {
	move
	moved replicaUsage
	// excluded are the nodes with an alternative to it.
	excluded []video.NodeID
}

// movePlanner selects the moves of one scan.
type movePlanner struct {
	view       *health.View
	capacities capacityTable
	// used is the usage after the planned moves, and imbalances describe that before them.
	used       usageTable
	imbalances [resourceCount]imbalance
	// candidates has the densest replicas. Those under minDensity have been dropped.
	candidates []moveCandidate
	minDensity float64
	// receivedBytes sums the moves by their target.
	receivedBytes map[video.NodeID]int64
	// wasFilling is the previous planner's findFillingNodes. Those nodes remain underloaded until they have their share.
	wasFilling map[video.NodeID]bool
	// attemptCount rotates the targets.
	attemptCount int
}

// newMovePlanner takes ownership of used.
func newMovePlanner(view *health.View, capacities capacityTable, used usageTable, wasFilling map[video.NodeID]bool) *movePlanner {
	p := &movePlanner{view: view, capacities: capacities, receivedBytes: map[video.NodeID]int64{}, wasFilling: wasFilling}
	p.setUsage(used)
	return p
}

// setUsage takes ownership of used, and keeps the candidates.
func (p *movePlanner) setUsage(used usageTable) {
	p.used = used
	for kind := range resourceCount {
		p.imbalances[kind] = p.capacities.findImbalance(p.view, &p.used, kind, p.wasFilling)
	}
}

// findFillingNodes returns the underloaded nodes for which planMoves has found a move.
func (p *movePlanner) findFillingNodes() map[video.NodeID]bool {
	isFilling := map[video.NodeID]bool{}
	for _, found := range p.imbalances {
		for _, node := range found.underloaded {
			isFilling[node] = p.receivedBytes[node] > 0
		}
	}
	return isFilling
}

func (p *movePlanner) countUnbalancedNodes() (count int) {
	for _, found := range p.imbalances {
		count += len(found.underloaded) + len(found.isOverloaded)
	}
	return count
}

// listTargets returns the nodes that may relieve source. One of the two must have been out of balance.
func (p *movePlanner) listTargets(source video.NodeID, kind resource) []video.NodeID {
	switch found := &p.imbalances[kind]; {
	case p.used.nodes[source].getAmount(kind) <= roundingMargin*found.meanLevel*p.capacities[source].resources[kind].getUpperBound() || !p.view.Get(source).IsUp():
		return nil
	case found.isOverloaded[source]:
		return found.belowShare
	default:
		return found.underloaded
	}
}

// considerReplica remembers a replica that might move. One with less than half of its node's mean load for each byte is not worth copying.
func (p *movePlanner) considerReplica(placement *video.Placement, stored video.Copy, moved replicaUsage) {
	if len(p.listTargets(stored.Node, moved.resource)) == 0 || moved.density < p.minDensity {
		return
	}
	if source := p.used.nodes[stored.Node]; moved.resource == diskTime && 2*moved.diskLoad*float64(source.bytes-source.cacheBytes) < source.diskLoad*float64(moved.bytes) {
		return
	}
	next := moveCandidate{move: move{reference: getTaskReference(&placement.Record), stored: stored}, moved: moved}
	for _, extra := range placement.Extras {
		if extra != stored && isAlternative(extra, stored) {
			next.excluded = append(next.excluded, extra.Node)
		}
	}
	if p.candidates = append(p.candidates, next); len(p.candidates) == maxPassMoves+maxPassMoves/2 {
		p.keepDensest()
		p.minDensity = p.candidates[maxPassMoves-1].moved.density
	}
}

func (p *movePlanner) keepDensest() {
	slices.SortFunc(p.candidates, func(a, b moveCandidate) int { return cmp.Compare(b.moved.density, a.moved.density) })
	p.candidates = p.candidates[:min(len(p.candidates), maxPassMoves)]
}

// findNewNodes returns those whose fragments fill under half as much of their disks as the fleet's do. A node's
// replicas would not tell: during a first fill, some nodes lack most of their share by chance.
func findNewNodes(view *health.View) map[video.NodeID]bool {
	var storedBytes, spaceBytes float64
	for _, server := range view.Registered {
		storedBytes, spaceBytes = storedBytes+float64(server.Status.StoredBytes), spaceBytes+float64(server.Status.StoredBytes+server.Status.FreeBytes)
	}
	isNew := map[video.NodeID]bool{}
	for _, server := range view.Registered {
		isNew[server.ID] = 2*float64(server.Status.StoredBytes)*spaceBytes < storedBytes*float64(server.Status.StoredBytes+server.Status.FreeBytes)
	}
	return isNew
}

// planMoves returns the expansions first, and among equals those with the most load for each copied byte.
func (p *movePlanner) planMoves() (moves []move) {
	p.keepDensest()
	moveIndexes, isNew := map[video.Reference][]int{}, findNewNodes(p.view)
	for _, next := range p.candidates {
		for _, index := range moveIndexes[next.reference] {
			if isAlternative(moves[index].stored, next.stored) {
				next.excluded = append(next.excluded, moves[index].target)
			}
		}
		if next.target = p.chooseTarget(next); next.target != 0 {
			p.used.addUsage(next.stored.Node, next.moved, -1)
			p.used.addUsage(next.target, next.moved, 1)
			p.receivedBytes[next.target] += next.moved.bytes
			next.isExpansion = isNew[next.target]
			moves, moveIndexes[next.reference] = append(moves, next.move), append(moveIndexes[next.reference], len(moves))
		}
	}
	p.candidates = nil
	// The others may have to wait for the allowance.
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(b.getUrgency(), a.getUrgency()) })
	return moves
}

// chooseTarget returns the least loaded of choiceCount targets, or 0 if no move improves the balance. A target stays
// within its share, except for the hottest replicas of an overloaded node, which may exceed what any one node lacks.
func (p *movePlanner) chooseTarget(next moveCandidate) (best video.NodeID) {
	kind, source := next.moved.resource, next.stored.Node
	targets, found := p.listTargets(source, kind), &p.imbalances[kind]
	bestLevel := roundingMargin * found.meanLevel
	if found.isOverloaded[source] {
		bestLevel *= imbalanceFactor
	}
	for range min(len(targets), choiceCount) {
		target := targets[p.attemptCount%len(targets)]
		p.attemptCount++
		level := (p.used.nodes[target].getAmount(kind) + next.moved.getAmount(kind)) / p.capacities[target].resources[kind].getLowerBound()
		losesCache := next.moved.cacheBytes > 0 && p.capacities[target].resources[cacheSpace].current == 0 && p.capacities[source].resources[cacheSpace].current > 0
		if level <= bestLevel && !losesCache && p.capacities.improvesBalance(&p.used, source, target, next.moved) &&
			!slices.Contains(next.excluded, target) && acceptsReplica(p.view.Get(target), p.receivedBytes[target]+next.moved.bytes) {
			best, bestLevel = target, level
		}
	}
	return best
}
