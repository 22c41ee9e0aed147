package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/sovira/vodstore/internal/format/video"
	"github.com/sovira/vodstore/internal/model"
	"github.com/sovira/vodstore/internal/model/cluster"
)

// Config holds the operator's settings.
type Config struct {
	TailWeight float64 `default:"0.5" help:"Weight of the stall tail bound against the mean stall bound, from 0 to 1."`
	// ExtraCopyFraction of the stored bytes limits the copies for crowds.
	ExtraCopyFraction float64 `kong:"-"`
	// AdmissionReserve keeps P4 through a lasting rise of each viewer's cost by 1/(1-AdmissionReserve).
	// journal/bugs/viewers_change_behavior.md has the measurements behind the default.
	AdmissionReserve float64 `default:"0.2" help:"Fraction of the capacity that admission keeps free, for repeated pauses of servers and for viewers who begin to seek or switch renditions more often."`
}

// DefaultConfig equals the defaults of the flags.
var DefaultConfig = Config{TailWeight: 0.5, ExtraCopyFraction: 0.05, AdmissionReserve: 0.2}

// Validate returns an error if a setting is out of range.
func (c Config) Validate() error {
	if !(c.TailWeight >= 0 && c.TailWeight <= 1) {
		return fmt.Errorf("invalid --tail-weight %v: expected 0 to 1", c.TailWeight)
	}
	if !(c.ExtraCopyFraction >= 0 && c.ExtraCopyFraction <= 10) {
		return fmt.Errorf("invalid --extra-copy-fraction %v: expected 0 to 10", c.ExtraCopyFraction)
	}
	if !(c.AdmissionReserve >= 0 && c.AdmissionReserve <= 0.9) {
		return fmt.Errorf("invalid --admission-reserve %v: expected 0 to 0.9", c.AdmissionReserve)
	}
	return nil
}

// Server is the controller's view of one storage node.
type Server struct {
	Node   cluster.Node
	Up     bool         // it answered a recent poll
	Status ServerStatus // from the last answered poll
}

// ServerStatus is a storage node's own measurement of itself.
type ServerStatus struct {
	Service model.Service
	// Model divides Service into positioning and transfer.
	Model model.Disk
	// DiskCount is the number of queues. A copy is read through one of them.
	DiskCount int
	// Utilization is the recent fraction of channel time spent on foreground operations.
	Utilization float64
	// BacklogSeconds is the waiting foreground work of the mean disk.
	BacklogSeconds float64
	// BackgroundRate is the other operations per second, and UploadRate those of them that are uploads.
	BackgroundRate, UploadRate float64
	StoredBytes, FreeBytes     int64
	// MemoryBytes is for windows and cache together. CacheBytes is the flash and the memory that windows leave free.
	MemoryBytes, FlashBytes, CacheBytes int64
	// UnusedRatio is the blocks that windows read in vain, for each requested one.
	UnusedRatio float64
}

// Premiere is an announced peak with the current version of its video.
type Premiere struct {
	video.Premiere
	Version video.Version
}

// Input is what the controller learned since the previous step.
type Input struct {
	Now       time.Time
	Servers   []Server       // all registered storage nodes, in any order
	Demand    []model.Demand // the reports received since the previous step
	Premieres []Premiere     // all announced peaks; the planner ignores those that are over
	// IsLoadingPlacements means that an earlier Output.Missing is still being answered. The step then lists none.
	IsLoadingPlacements bool
	// AreReplicasMoving means that read replicas are moving to new nodes.
	AreReplicasMoving bool `cbor:"-"`
	// UsefulCopyFraction is the fraction of the possible copies that missing read replicas would use,
	// of those that pay back within the last Statistics.PaybackSeconds.
	UsefulCopyFraction float64 `cbor:"-"`
	// AreRepairsPending leaves the spare disk time to them.
	AreRepairsPending bool `cbor:"-"`
	// IsShadow means that the step only keeps a standby's state current. It proposes nothing.
	IsShadow bool
}

// Output is the result of one step.
type Output struct {
	Plan *model.Plan
	// Missing lists active versions whose placements the planner lacks, the most read first. The
	// controller answers each with SetPlacement or Forget; otherwise it is listed again later.
	Missing []video.Reference
	// Proposals are in order of priority and already limited by the I/O budget, so they may all
	// run concurrently. The controller must call Complete once for each, also if it skips it.
	Proposals []Proposal
}

// ProposalKind is the change that a Proposal makes.
type ProposalKind int

// The kinds of proposals.
const (
	MoveHome    ProposalKind = iota // Copy replaces Placement.Homes[Copy.Fragment]
	AddExtra                        // Copy becomes an extra copy
	RemoveExtra                     // the extra copy Copy is retired
)

// Proposal is one change of a placement.
type Proposal struct {
	Kind      ProposalKind
	Placement *video.Placement
	Copy      video.Copy // a new copy has its ID assigned
	Urgent    bool       // for control.PullRequest
}

// Apply returns the placement that results from the proposal. Simulations use it in place of the
// controller.
func (p Proposal) Apply(placement *video.Placement) *video.Placement {
	next := &video.Placement{Record: placement.Record, Extras: slices.Clone(placement.Extras)}
	next.Generation++
	switch p.Kind {
	case MoveHome:
		next.Homes[p.Copy.Fragment] = p.Copy
	case AddExtra:
		next.Extras = append(next.Extras, p.Copy)
	case RemoveExtra:
		next.Extras = slices.DeleteFunc(next.Extras, func(extra video.Copy) bool { return extra == p.Copy })
	}
	return next
}

// VideoReport describes how one video is read under the current plan.
type VideoReport struct {
	ReadRate float64 // objects read from storage per second
	// Copies are in the order of Placement.ListCopies.
	Copies []CopyReport
	Bounds model.Bounds
}

// CopyReport is one copy with the probability that a read of an object in its range uses it.
type CopyReport struct {
	Copy        video.Copy
	Probability float64
	// RangeShare is the fraction of the video's reads that are in the copy's range.
	RangeShare  float64
	Utilization float64
}

// Statistics summarize the last step.
type Statistics struct {
	ActiveVideos int
	// PeakUtilization is the highest utilization of a server under the best possible scheduling.
	PeakUtilization float64
	// AdmissionUsage is the load over the load at which starts begin to be refused.
	AdmissionUsage float64
	// PaybackSeconds is the time in which a read replica must save its cost to get disk time before new starts. It is 0 without an overload.
	PaybackSeconds float64
	ExtraCopies    int
	ExtraBytes     int64
	Shedding       model.SheddingStatus
}
