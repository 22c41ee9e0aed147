// Package planner is the controller's decision loop. From the servers' measurements and the
// gateways' demand it computes the plan, and proposes moves and extra copies. It does no I/O.
package planner

import (
	"github.com/sovira/vodstore/internal/control"
	"github.com/sovira/vodstore/internal/policy"
	"github.com/sovira/vodstore/internal/video"
)

// Planner holds the state between steps. It is safe for concurrent use.
type Planner struct{}

// New returns a Planner for one term of leadership.
func New(Config, policy.Policy) *Planner { return &Planner{} }

// Step computes a new plan. The controller calls it about once a second.
func (p *Planner) Step(Input) Output { return Output{Plan: &control.Plan{}} }

// SetPlacement supplies a placement: one listed in Output.Missing, one that any move, repair or
// extra copy changed, and after an election each one that has extra copies. It ignores older
// generations, and versions that have neither demand nor extra copies.
func (p *Planner) SetPlacement(*video.Placement) {}

// Forget drops a version that no longer exists.
func (p *Planner) Forget(video.Version) {}

// Complete reports the outcome of a proposal. After a success, call SetPlacement first.
func (p *Planner) Complete(Proposal, error) {}

// DescribeVideo returns the probabilities and bounds of any video, active or not.
func (p *Planner) DescribeVideo(*video.Placement) VideoReport { return VideoReport{} }

// GetStatistics returns the summary of the last step.
func (p *Planner) GetStatistics() Statistics { return Statistics{} }
