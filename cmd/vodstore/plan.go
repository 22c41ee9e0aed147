//go:build linux

package main

import (
	"cmp"
	"encoding/json"
	"io"
	"os"

	"github.com/sovira/vodstore/internal/controller/planner"
	"github.com/sovira/vodstore/internal/tools/bench/scenario"
	"github.com/sovira/vodstore/internal/tools/prediction"
)

type planCommand struct {
	Scenario    string         `arg:"" help:"Scenario file."`
	Policy      string         `help:"Override the scenario's policy."`
	Load        float64        `help:"Override the scenario's load, as a fraction of the roofline."`
	Set         []string       `sep:"none" placeholder:"YAML" help:"Override keys of the file, as in --set 'viewers: 500000'. Repeatable."`
	CDNHitRatio float64        `name:"cdn-hit-ratio" help:"Fraction of the bytes that a CDN serves, for a fleet with bytes_per_second."`
	JSON        bool           `help:"Print JSON instead of text."`
	Planner     planner.Config `embed:""`
}

func (c *planCommand) Run() error {
	s, err := scenario.Load(c.Scenario, c.Set...)
	if err != nil {
		return err
	}
	s.Cluster.Policy, s.Load = cmp.Or(c.Policy, s.Cluster.Policy), cmp.Or(c.Load, s.Load)
	if c.Planner.ExtraCopyFraction != planner.DefaultConfig.ExtraCopyFraction { // The flag overrides the file.
		s.Cluster.ExtraCopyFraction = c.Planner.ExtraCopyFraction
	}
	c.Planner.ExtraCopyFraction = s.Cluster.ExtraCopyFraction
	if err := cmp.Or(c.Planner.Validate(), s.Validate()); err != nil {
		return err
	}
	var result interface{ WriteText(io.Writer) error }
	if s.HasPhysicalDisks() || c.CDNHitRatio != 0 {
		result, err = prediction.SizeCluster(s, c.CDNHitRatio)
	} else {
		result, err = prediction.Predict(s, c.Planner)
	}
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	return result.WriteText(os.Stdout)
}
