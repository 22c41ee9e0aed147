package controller

import (
	"slices"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

// minTargetWeight keeps a node eligible for repairs when the planner would not upload to it.
const minTargetWeight = 1e-9

// plannedReplacement is a replacement with a restriction on its target.
type plannedReplacement struct {
	replacement
	accepts func(video.NodeID) bool // nil accepts every node
}

// listReplacements adds to the necessary replacements an optional one, if the version is complete.
func (l *leader) listReplacements(placement *video.Placement, next *task, needs *assessment, view *fleetView) []plannedReplacement {
	var planned []plannedReplacement
	for _, necessary := range needs.replacements {
		planned = append(planned, plannedReplacement{replacement: necessary})
	}
	if len(planned) > 0 || needs.missingCount > 0 {
		return planned
	}
	move := next.rebalancing
	if index := findZoneExcess(&placement.Homes, view); index >= 0 {
		move = video.Copy{Fragment: uint8(index)}
	} else if move.Node == 0 {
		return nil
	}
	return []plannedReplacement{{replacement{move.Fragment, purposeRebalance}, func(id video.NodeID) bool {
		return (move.Node == 0 || id == move.Node) && id != placement.Homes[move.Fragment].Node &&
			fitsZone(&placement.Homes, video.Copy{Node: id, Fragment: move.Fragment}, view)
	}}}
}

// assignTargets chooses a node for up to maxJobs replacements that can get one. A home that is bad
// on a healthy node may be replaced in place, which is the only choice in a cluster of 12 nodes.
func (l *leader) assignTargets(placement *video.Placement, planned []plannedReplacement, maxJobs int, strays []video.Copy, view *fleetView, state *laneState) []copyJob {
	var chosen []optimizer.Candidate
	fragmentByNode := map[video.NodeID]uint8{}
	for _, home := range placement.Homes {
		fragmentByNode[home.Node] = home.Fragment
		if !slices.ContainsFunc(planned, func(next plannedReplacement) bool { return next.fragment == home.Fragment }) {
			chosen = append(chosen, optimizer.Candidate{Node: home.Node, Zone: view.get(home.Node).Zone})
		}
	}
	// Replacements that cannot be made in place choose first, since spare nodes may be scarce.
	getRank := func(next plannedReplacement) int {
		if view.get(placement.Homes[next.fragment].Node).canStore(placement.FragmentBytes) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(planned, func(a, b plannedReplacement) int { return getRank(a) - getRank(b) })

	state.mutex.Lock()
	defer state.mutex.Unlock()
	var jobs []copyJob
	for _, next := range planned {
		if len(jobs) == maxJobs {
			break
		}
		candidates := make([]optimizer.Candidate, 0, len(view.registered))
		for _, server := range view.registered {
			fragment, isHolder := fragmentByNode[server.ID]
			if !server.canStore(placement.FragmentBytes) || isHolder && fragment != next.fragment || next.accepts != nil && !next.accepts(server.ID) {
				continue
			}
			weight := max(l.planning.getUploadWeight(server.ID), minTargetWeight)
			if target := state.targets[server.ID]; target != nil {
				weight /= float64((1 + target.assignedCount) * (1 + target.assignedCount))
			}
			candidates = append(candidates, optimizer.Candidate{Node: server.ID, Zone: server.Zone, Weight: weight})
		}
		selected, err := optimizer.ChooseServers(candidates, chosen, 1, nil)
		if err != nil {
			continue // The status names the shortage of nodes.
		}
		chosen = append(chosen, selected[0])
		id := selected[0].Node
		if state.targets[id] == nil {
			state.targets[id] = &targetState{slots: make(chan struct{}, pullsPerTarget)}
		}
		state.targets[id].assignedCount++
		jobs = append(jobs, copyJob{
			purpose: next.purpose, placement: placement, strays: strays,
			target: video.Copy{Node: id, Fragment: next.fragment, ID: video.NewCopyID()},
		})
	}
	return jobs
}
