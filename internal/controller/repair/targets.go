package repair

import (
	"slices"

	"github.com/sovira/vodstore/internal/controller/mover"
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model/optimizer"
)

const (
	// minTargetWeight keeps a node eligible for repairs when the planner would not upload to it.
	minTargetWeight = 1e-9
	// maxDisplacedHomes bounds the extra copies that each scan holds in memory during a long zone outage.
	maxDisplacedHomes = 1_000_000
)

// plannedReplacement is a replacement with a restriction on its target.
type plannedReplacement struct {
	replacement
	accepts  func(video.NodeID) bool // nil accepts every node
	diskPath string
}

// listReplacements adds to the necessary replacements an optional one, if the version is complete.
func (v *versionState) listReplacements(needs *assessment, move homeMove, zoneLimit int) (planned []plannedReplacement) {
	for _, necessary := range needs.replacements {
		planned = append(planned, plannedReplacement{replacement: necessary})
	}
	if !needs.isComplete() {
		return planned
	}
	if homeCount, fragment := findFullestZone(&v.Homes, v.view); homeCount > zoneLimit {
		move = homeMove{fragment: fragment}
	} else if move.node == 0 {
		return nil
	}
	return []plannedReplacement{{replacement{move.fragment, mover.PurposeRebalance}, func(id video.NodeID) bool {
		return (move.node == 0 || id == move.node) && (id != v.Homes[move.fragment].Node || move.diskPath != "") &&
			fitsZone(&v.Homes, video.Copy{Node: id, Fragment: move.fragment}, v.view, zoneLimit)
	}, move.diskPath}}
}

// assignTargets chooses a node for up to maxJobs replacements that can get one. A home that is bad
// on a healthy node may be replaced in place, which is the only choice in a cluster of 12 nodes.
func (r *Repairer) assignTargets(version *versionState, planned []plannedReplacement, maxJobs int, class *classState) []mover.Job {
	placement, view := version.Placement, version.view
	var chosen []optimizer.Candidate
	fragmentByNode := map[video.NodeID]uint8{}
	for _, home := range placement.Homes {
		fragmentByNode[home.Node] = home.Fragment
		if !slices.ContainsFunc(planned, func(next plannedReplacement) bool { return next.fragment == home.Fragment }) {
			chosen = append(chosen, optimizer.Candidate{Node: home.Node, Zone: view.Get(home.Node).Zone})
		}
	}
	// Replacements that cannot be made in place choose first, since spare nodes may be scarce, and among them repairs.
	getRank := func(next plannedReplacement) int {
		if view.Get(placement.Homes[next.fragment].Node).CanStore(placement.FragmentBytes) {
			return 2
		} else if next.purpose != mover.PurposeRepair {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(planned, func(a, b plannedReplacement) int { return getRank(a) - getRank(b) })

	class.mutex.Lock()
	defer class.mutex.Unlock()
	var jobs []mover.Job
	for _, next := range planned {
		if len(jobs) == maxJobs {
			break
		}
		candidates := make([]optimizer.Candidate, 0, len(view.Registered))
		for _, server := range view.Registered {
			fragment, isHolder := fragmentByNode[server.ID]
			if !server.CanStore(placement.FragmentBytes) || isHolder && fragment != next.fragment || next.accepts != nil && !next.accepts(server.ID) {
				continue
			}
			weight := max(r.config.GetUploadWeight(server.ID), minTargetWeight)
			if target := class.targets[server.ID]; target != nil {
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
		if class.targets[id] == nil {
			class.targets[id] = &targetState{slots: make(chan struct{}, getPullLimit(view.Get(id)))}
		}
		class.targets[id].assignedCount++
		jobs = append(jobs, mover.Job{
			Purpose: next.purpose, Placement: placement, UnreferencedCopies: version.unreferenced,
			Target: video.Copy{Node: id, Fragment: next.fragment, ID: video.NewCopyID()}, PreferredDisk: next.diskPath,
		})
	}
	version.pairTargetsByZone(jobs)
	r.markDisplacedHomes(version, jobs)
	return jobs
}

// pairTargetsByZone exchanges the jobs' nodes so that no zone both gains and loses homes. Each job commits
// by itself, and in any order a zone then has no more homes than it has at the start or at the end.
func (v *versionState) pairTargetsByZone(jobs []mover.Job) {
	getSourceZone := func(job mover.Job) string { return v.view.Get(v.Homes[job.Target.Fragment].Node).Zone }
	getTargetZone := func(job mover.Job) string { return v.view.Get(job.Target.Node).Zone }
	changesZone := func(job mover.Job) bool { return getSourceZone(job) != getTargetZone(job) }
	for index := range jobs {
		entering := slices.IndexFunc(jobs, func(other mover.Job) bool {
			return changesZone(other) && getTargetZone(other) == getSourceZone(jobs[index])
		})
		if entering >= 0 && changesZone(jobs[index]) {
			jobs[index].Target.Node, jobs[entering].Target.Node = jobs[entering].Target.Node, jobs[index].Target.Node
		}
	}
}

// markDisplacedHomes makes each job that breaks the zone rule keep the home that it replaces.
func (r *Repairer) markDisplacedHomes(version *versionState, jobs []mover.Job) {
	homes := version.Homes
	for index, job := range jobs {
		homes[job.Target.Fragment] = job.Target
		jobs[index].DisplacesHome = version.canBecomeHome(&homes, version.Homes[job.Target.Fragment]) && r.displacedCount.Add(1) <= maxDisplacedHomes
	}
}
