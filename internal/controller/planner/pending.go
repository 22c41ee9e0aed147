package planner

import (
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
)

const (
	// failureDelay is the time for which a node is not a target after a copy to it failed.
	failureDelay = 5 * time.Second
	// deletionDelay is the time for which a removed extra copy is assumed to occupy its disk.
	deletionDelay = 15 * time.Second
)

// pendingProposals tracks the proposals that have not completed, and the effects of those that have.
type pendingProposals struct {
	byVersion map[video.Version][]Proposal
	failedAt  map[video.NodeID]time.Time
	removals  []removal
}

type removal struct {
	time  time.Time
	bytes int64
}

func (p *pendingProposals) add(proposals ...Proposal) {
	for _, proposal := range proposals {
		version := proposal.Placement.Version
		p.byVersion[version] = append(p.byVersion[version], proposal)
	}
}

// all iterates over the proposals of all versions, in no fixed order.
func (p *pendingProposals) all(yield func(Proposal) bool) {
	for _, proposals := range p.byVersion {
		for _, proposal := range proposals {
			if !yield(proposal) {
				return
			}
		}
	}
}

func (p *pendingProposals) complete(proposal Proposal, err error, now time.Time) {
	version := proposal.Placement.Version
	p.byVersion[version] = slices.DeleteFunc(p.byVersion[version], func(other Proposal) bool { return other.Copy.ID == proposal.Copy.ID })
	if len(p.byVersion[version]) == 0 {
		delete(p.byVersion, version)
	}
	switch {
	case proposal.Kind == RemoveExtra && err == nil:
		p.removals = append(p.removals, removal{now, computeCopyBytes(proposal.Placement, proposal.Copy.Range)})
	case proposal.Kind != RemoveExtra && err != nil:
		p.failedAt[proposal.Copy.Node] = now
	}
}

// listCopies returns the copies of the pending proposals of one kind for one version.
func (p *pendingProposals) listCopies(kind ProposalKind, version video.Version) []video.Copy {
	var copies []video.Copy
	for _, proposal := range p.byVersion[version] {
		if proposal.Kind == kind {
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
