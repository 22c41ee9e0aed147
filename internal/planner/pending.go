package planner

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/video"
)

const (
	// failureDelay is the time for which a node is not a target after a copy to it failed.
	failureDelay = 5 * time.Second
	// Copies may use a third of the spare operations, within these fractions of the fleet's, saved up
	// for at most copyBurstSeconds. Only those that a crowd is about to need are exempt. Within this
	// budget they compete with playback, because their sources are the servers without spare capacity.
	minCopyBudget, maxCopyBudget = 0.02, 0.1
	copyBurstSeconds             = 5
	// deletionDelay is the time for which a removed extra copy is assumed to occupy its disk.
	deletionDelay = 15 * time.Second
)

// videoHistory is the state that keeps a video's placement from oscillating.
type videoHistory struct {
	movedAt [video.TotalFragments]time.Time
	// vacated lists the servers that fragments were last moved from.
	vacated [video.TotalFragments]video.NodeID
	// neededAt is the last time at which each extra copy was needed.
	neededAt map[video.CopyID]time.Time
}

func (s *videoState) getHistory() *videoHistory {
	if s.history == nil {
		s.history = &videoHistory{}
	}
	return s.history
}

// pendingProposals tracks the proposals that have not completed, and the effects of those that have.
type pendingProposals struct {
	proposals []Proposal
	reliefs   []Proposal // those of proposals that are relief copies
	failedAt  map[video.NodeID]time.Time
	removals  []removal
}

type removal struct {
	time  time.Time
	bytes int64
}

func (p *pendingProposals) complete(proposal Proposal, err error, now time.Time) {
	isSame := func(other Proposal) bool { return other.Copy.ID == proposal.Copy.ID }
	p.proposals, p.reliefs = slices.DeleteFunc(p.proposals, isSame), slices.DeleteFunc(p.reliefs, isSame)
	switch {
	case proposal.Kind == RemoveExtra && err == nil:
		p.removals = append(p.removals, removal{now, computeCopyBytes(proposal.Placement, proposal.Copy.Range)})
	case proposal.Kind != RemoveExtra && err != nil:
		if p.failedAt == nil {
			p.failedAt = map[video.NodeID]time.Time{}
		}
		p.failedAt[proposal.Copy.Node] = now
	}
}

// listCopies returns the copies of the pending proposals of one kind for one version.
func (p *pendingProposals) listCopies(kind ProposalKind, version video.Version) []video.Copy {
	var copies []video.Copy
	for _, proposal := range p.proposals {
		if proposal.Kind == kind && proposal.Placement.Version == version {
			copies = append(copies, proposal.Copy)
		}
	}
	return copies
}

// countUndeletedBytes returns the size of the removed extra copies that may still be on disks.
func (p *pendingProposals) countUndeletedBytes(now time.Time) (bytes int64) {
	p.removals = slices.DeleteFunc(p.removals, func(r removal) bool { return now.Sub(r.time) > deletionDelay })
	for _, removed := range p.removals {
		bytes += removed.bytes
	}
	return bytes
}

// canReceive reports whether a node may be the target of a copy of the given size.
func (p *Planner) canReceive(node video.NodeID, bytes int64) bool {
	return p.fleet.canStore(node, bytes) && p.now.Sub(p.pending.failedAt[node]) > failureDelay
}

func (p *Planner) addCopyCredit(load, elapsed float64) {
	capacity := p.fleet.totalCapacity
	budget := min(max((capacity-load)/3, minCopyBudget*capacity), maxCopyBudget*capacity)
	p.copyCredit = min(p.copyCredit+budget*elapsed, budget*copyBurstSeconds)
}

// countCopyOperations returns the reads and writes of copying a range and reading the manifest.
func countCopyOperations(placement *video.Placement, objects video.ObjectRange) float64 {
	first, end := getBounds(objects, placement.ObjectCount)
	return float64(2*(end-first) + 1)
}

// computeCopyBytes estimates the size of a copy of a range, header included.
func computeCopyBytes(placement *video.Placement, objects video.ObjectRange) int64 {
	const headerBytes = 256
	first, end := getBounds(objects, placement.ObjectCount)
	return headerBytes + placement.FragmentBytes*int64(end-first)/int64(max(placement.ObjectCount, 1))
}
