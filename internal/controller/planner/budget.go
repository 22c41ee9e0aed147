package planner

import (
	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
)

const (
	// Copies may use a third of the spare operations, within these fractions of the fleet's, saved up
	// for at most copyBurstSeconds. Only those that a crowd is about to need are exempt. Within this
	// budget they compete with playback, because their sources are the servers without spare capacity.
	minCopyBudget, maxCopyBudget = 0.02, 0.1
	copyBurstSeconds             = 5
)

func (p *Planner) addCopyCredit(load, elapsed float64) {
	capacity := p.fleet.totalCapacity
	budget := min(max((capacity-load)/3, minCopyBudget*capacity), maxCopyBudget*capacity)
	p.copyCredit = min(p.copyCredit+budget*elapsed, budget*copyBurstSeconds)
}

// countSpareMoves returns the concurrent moves whose reads fit into the time that playback and uploads
// leave on the busy servers. Each takes model.ExpeditedShare of its source's disk.
func (p *Planner) countSpareMoves() int {
	if p.isCongested() {
		return 0
	}
	var spareDisks float64
	for node, capacity := range p.fleet.capacities {
		if status := &p.fleet.nodes[node].Status; capacity > 0 && p.fleet.utilizations[node] >= minimumMoveUtilization {
			spareDisks += (utilizationLimit - status.Utilization - status.UploadRate/capacity) * float64(max(status.DiskCount, 1))
		}
	}
	return int(max(0, spareDisks) / model.ExpeditedShare)
}

// countCopyOperations returns the disk time, in mean operations, of copying a range and reading the
// manifest. Reading a block costs what it does for a viewer, and so does writing it.
func (s *videoState) countCopyOperations(objects video.ObjectRange) float64 {
	first, end := getBounds(objects, s.placement.ObjectCount)
	return 2*s.missCost*float64(end-first) + 1
}

// computeCopyBytes estimates the size of a copy of a range, header included.
func computeCopyBytes(placement *video.Placement, objects video.ObjectRange) int64 {
	const headerBytes = 256
	first, end := getBounds(objects, placement.ObjectCount)
	return headerBytes + placement.FragmentBytes*int64(end-first)/int64(max(placement.ObjectCount, 1))
}

// measureExtraBytes returns the size of the existing, pending and undeleted extra copies, and its limit.
func (p *Planner) measureExtraBytes() (usedBytes, budget int64) {
	usedBytes = p.statistics.ExtraBytes + p.pending.countUndeletedBytes(p.now)
	for proposal := range p.pending.all {
		if proposal.Kind == AddExtra {
			usedBytes += computeCopyBytes(proposal.Placement, proposal.Copy.Range)
		}
	}
	return usedBytes, int64(p.config.ExtraCopyFraction * float64(p.fleet.storedBytes-usedBytes))
}
