package planner

import (
	"math"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// pullsPerSource limits the concurrent copies of a fragment of one chunk. Each finished copy is
	// a source too, so their number multiplies with every round.
	pullsPerSource = 2
	// maxPullsPerTarget limits the concurrent extra copies that one server receives.
	maxPullsPerTarget = 3
	// sourceSeconds limits the blocks in transfer for one video to what its homes read in this time.
	sourceSeconds = 1
)

// targetChooser assigns servers and fragments to the new extra copies of one step.
type targetChooser struct {
	*Planner
	// copyCounts and pullCounts are each server's extra copies, and those still in transfer.
	copyCounts, pullCounts []int
	held                   map[*videoState][]video.Copy
	pulling                map[video.CopyID]bool
	pulledBlocks           map[video.Version]optimizer.PerFragment
}

func (p *Planner) newTargetChooser(copies []extraCopy) *targetChooser {
	chooser := &targetChooser{
		Planner: p, copyCounts: make([]int, len(p.fleet.nodes)), pullCounts: make([]int, len(p.fleet.nodes)),
		held: map[*videoState][]video.Copy{}, pulling: map[video.CopyID]bool{}, pulledBlocks: map[video.Version]optimizer.PerFragment{},
	}
	for _, extra := range copies {
		if extra.copy.Node != 0 {
			chooser.addCopy(extra.state, extra.copy)
		}
	}
	for proposal := range p.pending.all {
		if proposal.Kind == AddExtra {
			chooser.addPull(proposal.Placement.Version, proposal.Copy)
		}
	}
	return chooser
}

func (c *targetChooser) addCopy(state *videoState, extra video.Copy) {
	c.held[state] = append(c.held[state], extra)
	c.copyCounts[extra.Node]++
}

func (c *targetChooser) addPull(version video.Version, extra video.Copy) {
	c.pulling[extra.ID] = true
	c.pullCounts[extra.Node]++
	blocks := c.pulledBlocks[version]
	blocks[extra.Fragment] += float64(extra.Range.Count)
	c.pulledBlocks[version] = blocks
}

// assign completes a copy of which only the range is set, unless a limit on transfers is reached.
// It takes the fragment with the least capacity in the range and the fewest blocks in transfer,
// since all chunks would otherwise wait for the slowest home. It deals servers out in proportion
// to their capacities, so that adjacent chunks get different ones. Less utilized servers get more.
func (c *targetChooser) assign(extra *video.Copy, state *videoState, bytes int64) bool {
	placement := state.placement
	excluded, ownCounts := make([]bool, len(c.fleet.nodes)), make([]int, len(c.fleet.nodes))
	var capacities [video.TotalFragments]float64
	var freePulls [video.TotalFragments]int
	for fragment, home := range placement.Homes {
		excluded[home.Node] = true
		// All chunks share the home copy, so it counts for little.
		capacities[fragment], freePulls[fragment] = c.fleet.capacities[home.Node]/4, pullsPerSource
	}
	pulledBlocks := c.pulledBlocks[placement.Version]
	if state.missCost*sum(pulledBlocks[:]) >= sourceSeconds*c.fleet.sumHomeCapacity(placement) {
		return false
	}
	for _, move := range c.pending.listCopies(MoveHome, placement.Version) {
		excluded[move.Node] = true
	}
	first, end := getBounds(extra.Range, placement.ObjectCount)
	for _, other := range c.held[state] {
		ownCounts[other.Node]++
		if otherFirst, otherEnd := getBounds(other.Range, placement.ObjectCount); otherFirst < end && first < otherEnd {
			excluded[other.Node] = true
			capacities[other.Fragment] += c.fleet.capacities[other.Node]
			if c.pulling[other.ID] {
				freePulls[other.Fragment]--
			} else {
				freePulls[other.Fragment] += pullsPerSource
			}
		}
	}
	fragment, lowestRank := -1, math.Inf(1)
	for candidate, capacity := range capacities {
		// A fragment without a readable copy would be decoded, at 8 reads a block from busy servers.
		if rank := capacity + state.missCost*pulledBlocks[candidate]; capacity > 0 && freePulls[candidate] > 0 && rank < lowestRank {
			fragment, lowestRank = candidate, rank
		}
	}
	target, lowestScore := video.NodeID(0), math.Inf(1)
	for index, capacity := range c.fleet.capacities {
		node := video.NodeID(index)
		if excluded[node] || c.pullCounts[node] >= maxPullsPerTarget {
			continue
		}
		score := (float64(c.copyCounts[node]+ownCounts[node]) + 0.5 + c.random.Float64()) / capacity
		utilization := idleUtilization + c.fleet.utilizations[node]
		score *= utilization * utilization * utilization
		if score < lowestScore && c.canReceive(node, bytes) {
			target, lowestScore = node, score
		}
	}
	if fragment < 0 || target == 0 {
		return false
	}
	extra.Node, extra.Fragment, extra.ID = target, uint8(fragment), video.NewCopyID()
	c.addCopy(state, *extra)
	c.addPull(placement.Version, *extra)
	return true
}
