// Package policy names the combinations of placement and read mechanisms that a cluster can run.
package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Selection is the rule that chooses the fragments of a read.
type Selection int

// The selection rules.
const (
	SelectWeighted Selection = iota // draw 8 with probabilities from prices and feedback
	SelectData                      // the 8 data fragments
	SelectUniform                   // any 8 with equal probability
	SelectAll                       // all 12, cancelling the last 4
	SelectRanked                    // the 8 best by C3 score
)

// Policy is a set of enabled mechanisms. Only "full" is meant for production; the others exist
// for the comparisons in journal/mechanism-gains.md.
type Policy struct {
	Name           string
	Selection      Selection
	Prices         bool // read probabilities follow the optimizer's prices
	Placement      bool // the optimizer chooses the servers of an upload
	Moves          bool // the optimizer moves fragments
	ExtraCopies    bool
	Replicas       bool // disks that seek get uncoded copies of the most read ranges
	Feedback       bool // queue lengths correct the read probabilities
	Deadlines      bool // storage queues are earliest-deadline-first instead of FIFO
	Windows        bool // hard disks read several segments in one operation
	Hedging        bool
	PauseDetection bool
	Admission      bool
	Shedding       bool // admitted streams give up buffer and bitrate under overload
}

var policies = map[string]Policy{
	"static":       {Selection: SelectData},
	"uniform":      {Selection: SelectUniform},
	"read-all":     {Selection: SelectAll},
	"least-loaded": {Selection: SelectRanked, Hedging: true, PauseDetection: true},
	"model":        {Prices: true, Placement: true, Moves: true},
	"full": {
		Prices: true, Placement: true, Moves: true, ExtraCopies: true, Replicas: true,
		Feedback: true, Deadlines: true, Windows: true, Hedging: true, PauseDetection: true, Admission: true, Shedding: true,
	},
}

// Parse reads a policy name, optionally followed by mechanisms to add or remove, as in
// "model,hedging" or "full,no-feedback".
func Parse(text string) (Policy, error) {
	terms := strings.Split(text, ",")
	policy, found := policies[terms[0]]
	if !found {
		return Policy{}, fmt.Errorf("unknown policy %q: expected one of %v", terms[0], slices.Sorted(maps.Keys(policies)))
	}
	policy.Name = text
	mechanisms := map[string]*bool{
		"prices": &policy.Prices, "placement": &policy.Placement, "moves": &policy.Moves,
		"extra-copies": &policy.ExtraCopies, "feedback": &policy.Feedback, "deadlines": &policy.Deadlines,
		"windows": &policy.Windows, "hedging": &policy.Hedging, "pause-detection": &policy.PauseDetection, "admission": &policy.Admission,
		"replicas": &policy.Replicas, "shedding": &policy.Shedding,
	}
	for _, term := range terms[1:] {
		name, disabled := strings.CutPrefix(term, "no-")
		enabled, found := mechanisms[name]
		if !found {
			return Policy{}, fmt.Errorf("unknown mechanism %q in policy %q: expected one of %v", name, text, slices.Sorted(maps.Keys(mechanisms)))
		}
		*enabled = !disabled
	}
	return policy, nil
}

// UnmarshalText lets a Policy be a command-line flag.
func (p *Policy) UnmarshalText(text []byte) (err error) {
	*p, err = Parse(string(text))
	return err
}
