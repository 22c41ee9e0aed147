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
	Scenario    string   `arg:"" help:"Scenario file."`
	Policy      string   `help:"Override the scenario's policy."`
	Load        *float64 `help:"Override the scenario's load, as a fraction of the roofline."`
	Set         []string `sep:"none" placeholder:"YAML" help:"Override keys of the file, as in --set 'viewers: 500000'. Repeatable."`
	CDNHitRatio float64  `name:"cdn-hit-ratio" help:"Fraction of the bytes that a CDN serves, for a fleet with bytes_per_second."`
	JSON        bool     `help:"Print JSON instead of text."`

	ExtraCopyFraction *float64 `help:"Override the scenario's limit on extra copies and read replicas."`
	TailWeight        *float64 `help:"The controller's --tail-weight, if it is not the default."`
	AdmissionReserve  *float64 `help:"Override the scenario's admission reserve."`
}

// loadInputs reads the file and applies the flags.
func (c *planCommand) loadInputs() (*scenario.Scenario, planner.Config, error) {
	s, err := scenario.Load(c.Scenario, c.Set...)
	if err != nil {
		return nil, planner.Config{}, err
	}
	s.Cluster.Policy, s.Load = cmp.Or(c.Policy, s.Cluster.Policy), *cmp.Or(c.Load, &s.Load)
	s.Cluster.ExtraCopyFraction = *cmp.Or(c.ExtraCopyFraction, &s.Cluster.ExtraCopyFraction)
	config := s.GetPlannerConfig()
	config.TailWeight, config.AdmissionReserve = *cmp.Or(c.TailWeight, &config.TailWeight), *cmp.Or(c.AdmissionReserve, &config.AdmissionReserve)
	return s, config, cmp.Or(config.Validate(), s.Validate())
}

func (c *planCommand) Run() error {
	s, config, err := c.loadInputs()
	if err != nil {
		return err
	}
	var result interface{ WriteText(io.Writer) error }
	if s.HasPhysicalDisks() || c.CDNHitRatio != 0 {
		result, err = prediction.SizeCluster(s, c.CDNHitRatio, config.AdmissionReserve)
	} else {
		result, err = prediction.Predict(s, config)
	}
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(result)
	}
	return result.WriteText(os.Stdout)
}
