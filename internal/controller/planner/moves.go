package planner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// A fragment moves only if its video must use servers above minimumMoveUtilization, and the
	// target is less utilized than those by the fraction minimumMoveGap, both now and on average.
	minimumMoveUtilization = 0.5
	minimumMoveGap         = 0.1
	// moveCooldown is the least time between two moves of one fragment.
	moveCooldown = 10 * time.Minute
	// paybackSeconds is the time in which a move must save as many operations as it costs.
	paybackSeconds = 1200
	// serversPerMove is the number of servers for each concurrent move.
	serversPerMove = 4
	maxMoveTrials  = 512
	// A target that is less utilized by minimumExpansionGap, as after an expansion, gets further moves
	// within the spare time of the busy servers (journal/doubled-fleet.md).
	minimumExpansionGap = 0.5
)

// moveSearch chooses the moves of one step.
type moveSearch struct {
	*Planner
	balance *optimizer.Balance
	// utilizations is the higher of the current and the average utilization of each server.
	utilizations []float64
	// targets holds the servers without a pending move, the least utilized first.
	targets []video.NodeID
	// isSource marks the servers from which a pending move reads.
	isSource map[video.NodeID]bool
}

// proposeMoves moves fragments of videos that are confined to busy servers onto idle ones, in the
// order of gain per byte. The gain is the decrease of sum(load^2/capacity). Moves to nearly idle
// servers may exceed the budget while fewer than spareSlots moves are pending.
func (p *Planner) proposeMoves(balance *optimizer.Balance, spareSlots int) []Proposal {
	search := moveSearch{Planner: p, balance: balance, utilizations: make([]float64, len(p.fleet.nodes)), isSource: map[video.NodeID]bool{}}
	slots, busyTargets := max(p.fleet.upCount/serversPerMove, 1), map[video.NodeID]bool{}
	for proposal := range p.pending.all {
		if proposal.Kind == MoveHome {
			busyTargets[proposal.Copy.Node], search.isSource[proposal.Placement.GetHome(proposal.Copy).Node] = true, true
			slots, spareSlots = slots-1, spareSlots-1
		}
	}
	for index, average := range p.fleet.utilizations {
		node := video.NodeID(index)
		search.utilizations[node] = max(average, balance.GetUtilization(node))
		if !busyTargets[node] && p.canReceive(node, 0) {
			search.targets = append(search.targets, node)
		}
	}
	slices.SortFunc(search.targets, func(a, b video.NodeID) int { return cmp.Compare(search.utilizations[a], search.utilizations[b]) })

	var proposals []Proposal
	for _, flowIndex := range search.rankFlows() {
		exceedsBudget := slots <= 0 || p.copyCredit <= 0
		if exceedsBudget && spareSlots <= 0 {
			break
		}
		state := p.videos.states[balance.Flows[flowIndex].Owner]
		if len(p.pending.byVersion[state.reference.Version]) > 0 {
			continue
		}
		target, found := search.findMove(flowIndex, state, exceedsBudget)
		if !found {
			continue
		}
		history, source := state.getHistory(), state.placement.GetHome(target).Node
		history.movedAt[target.Fragment], history.vacated[target.Fragment], search.isSource[source] = p.now, source, true
		search.targets = slices.DeleteFunc(search.targets, func(node video.NodeID) bool { return node == target.Node })
		if slots, spareSlots = slots-1, spareSlots-1; !exceedsBudget {
			p.copyCredit -= state.countCopyOperations(video.ObjectRange{})
		}
		proposals = append(proposals, Proposal{Kind: MoveHome, Placement: state.placement, Copy: target, Urgent: p.policy.Feedback})
	}
	p.pending.add(proposals...)
	return proposals
}

// getLastingRate returns the part of a video's rate that fragments serve, and that is not a short-lived drift.
// Read replicas hold the most read bytes, so the rate falls faster than the share of the others.
func getLastingRate(state *videoState) float64 {
	return min(state.present.load, state.slowRate) * (1 - state.replicatedShare) * (1 - state.replicatedShare)
}

// getLevel returns the utilization at which a flow's last fragment is read, now and on average.
func (s *moveSearch) getLevel(flowIndex int) float64 {
	var averages optimizer.PerFragment
	for fragment, node := range s.balance.Flows[flowIndex].Homes {
		averages[fragment] = s.fleet.utilizations[node]
	}
	slices.Sort(averages[:])
	return min(s.balance.Levels[flowIndex], averages[video.DataFragments])
}

// rankFlows returns the indexes of the flows with the highest possible gain per byte.
func (s *moveSearch) rankFlows() []int {
	if len(s.targets) == 0 {
		return nil
	}
	lowest := s.utilizations[s.targets[0]]
	var indexes []int
	gains := make([]float64, len(s.balance.Flows))
	for index, level := range s.balance.Levels {
		state := s.videos.states[s.balance.Flows[index].Owner]
		if level >= minimumMoveUtilization && lowest <= level*(1-minimumMoveGap) && len(state.placement.Extras) == 0 {
			gains[index] = getLastingRate(state) * (level - lowest) / float64(state.placement.FragmentBytes+1)
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(gains[b], gains[a]) })
	return indexes[:min(len(indexes), maxMoveTrials)]
}

// findMove returns the best new home for the least read fragment of a video.
func (s *moveSearch) findMove(flowIndex int, state *videoState, exceedsBudget bool) (target video.Copy, found bool) {
	flow, reads := &s.balance.Flows[flowIndex], s.balance.GetReads(flowIndex)
	history := cmp.Or(state.history, &videoHistory{})
	level, rate, minimumGap := s.getLevel(flowIndex), getLastingRate(state), minimumMoveGap
	if exceedsBudget {
		minimumGap = minimumExpansionGap
	}
	fragment, zoneCounts := -1, map[string]int{}
	for candidate, node := range flow.Homes {
		if !s.fleet.nodes[node].Up {
			return target, false // A pause is temporary, and a loss is for repair to handle.
		}
		zoneCounts[s.fleet.nodes[node].Node.Zone]++
		if s.now.Sub(history.movedAt[candidate]) < moveCooldown || s.isSource[node] {
			continue
		}
		if fragment < 0 || cmp.Or(cmp.Compare(reads[candidate], reads[fragment]),
			cmp.Compare(s.fleet.capacities[node], s.fleet.capacities[flow.Homes[fragment]])) < 0 {
			fragment = candidate
		}
	}
	if fragment < 0 || level < minimumMoveUtilization {
		return target, false
	}
	// A move never makes the fullest zone fuller.
	zoneCounts[""] = 1
	zoneLimit := min(slices.Max(slices.Collect(maps.Values(zoneCounts))), optimizer.MaxPerZone)
	zoneCounts[s.fleet.nodes[flow.Homes[fragment]].Node.Zone]--
	lostReads := rate * reads[fragment] / flow.Rate
	bestGain := state.countCopyOperations(video.ObjectRange{}) / paybackSeconds
	for _, node := range s.targets {
		gap := level - s.utilizations[node]
		if gap < minimumGap*level {
			break
		}
		zone := s.fleet.nodes[node].Node.Zone
		if slices.Contains(flow.Homes[:], node) || slices.Contains(history.vacated[:], node) ||
			(zone != "" && zoneCounts[zone] >= zoneLimit) || !s.fleet.canStore(node, state.placement.FragmentBytes) {
			continue
		}
		// The fragment's present reads must fit on the target before the other servers gain.
		capacity := s.fleet.capacities[node]
		offloaded := min(rate, gap*capacity)
		if gain := (offloaded - lostReads) * (gap - offloaded/capacity/2) / level; gain > bestGain {
			bestGain, found = gain, true
			target = video.Copy{Node: node, Fragment: uint8(fragment), ID: video.NewCopyID()}
		}
	}
	return target, found
}
